"""A controller's latest measurement, as a lane."""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, Lane, array_of, cells, inlined
from fairvolt.signals import MEASUREMENT
from fairvolt.units import Array

Measurements = Annotated[Array, array_of(MEASUREMENT, read_only=True)]
U32s = Annotated[Array, array_of(np.uint32)]
U32 = Annotated[Any, cells(np.uint32)]
U16 = Annotated[Any, cells(np.uint16)]
I16 = Annotated[Any, cells(np.int16)]
Pair = Annotated[Any, cells(np.float32, 2)]


class Measured(Lane):
    """`signals.MEASUREMENT` says what each field means."""

    tick: U32
    v_pu: F32
    read_kw: F32  # the output as it was read
    p_kw: F32  # the same, but without a battery's own job
    q_kvar: F32
    sun_kw: F32
    cmd_kw: F32
    cmd_kvar: F32
    epoch: U32
    position: I16
    still_ticks: U16

    @inlined
    def take(self, record: Any) -> None:
        self.tick, self.epoch, self.v_pu, self.sun_kw = record.tick, record.epoch, record.v_pu, record.sun_kw
        self.read_kw = self.p_kw = record.p_kw
        self.q_kvar, self.cmd_kw, self.cmd_kvar = record.q_kvar, record.cmd_kw, record.cmd_kvar
        self.position, self.still_ticks = record.position, record.still_ticks

    @inlined
    def shown_curve(self) -> Any:
        """As `signals.shown_curves`."""
        return self.still_ticks
