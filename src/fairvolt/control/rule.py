"""What a control rule is. Each module in `rules` holds one, named `RULE`."""

from abc import ABC, abstractmethod
from dataclasses import dataclass, field
from functools import cache, cached_property
from typing import ClassVar

import numpy as np

from fairvolt.control.batch.rows import RowState, whole
from fairvolt.control.mesh.packing import Packing
from fairvolt.control.settings import NOBODY
from fairvolt.control.view import View as View
from fairvolt.units import Array

FRAME_VERSION = 16  # raised by one when fields are appended, and past `FRAME_VERSIONS` when any changes its meaning
FRAME_VERSIONS = range(16, 32)  # those that a receiver takes
FRAME_HEADER = [("version", "u1"), ("sender", "<u4"), ("to", "<u4"), ("zone", "<u2")]  # `to` NOBODY: broadcast


@dataclass(frozen=True)
class Lanes:
    """A lane is one controller's part in one zone: first a lane for each row, then one for each zone that it relays."""

    settings: Array  # its controller's, with `zone` the lane's
    neighbors: Array
    own: Array  # False for a relay


class Heard:
    """The frames of this tick, one for each delivery, in no order that a rule may rely on."""

    def __init__(self, lane: Array, frames: Array, index: Array | None = None) -> None:
        """With `index`, `lane[i]` has heard `frames[index[i]]`. So a frame need not be copied for each hearer."""
        self.lane, self.sent = np.ascontiguousarray(lane, np.intp), np.ascontiguousarray(frames)
        self.index = np.arange(len(lane)) if index is None else index

    @cached_property
    def frames(self) -> Array:
        return whole(self.sent).take(self.index).view(self.sent.dtype)


@dataclass(frozen=True)
class Decision:
    ratio: Array  # for each lane
    why: Array  # signals.Why
    senders: Array = field(default_factory=lambda: np.empty(0, np.intp))  # a lane for each frame
    frames: Array | None = None  # from `Rule.blank_frames`
    total_kvar: Array | None = None  # each lane's share of its group's reactive headroom; shares sum to the total
    # For `spares_next_phase`: the sun on each lane's `next_phase_roofs` or NaN, then the share of vars that each adds.
    sun: Array | None = None


class Rule(RowState, ABC):
    """Steps all lanes at once. A lane depends only on its own settings, its own view and the frames that it hears."""

    payload: ClassVar[list[tuple]] = []  # the fields of a frame after its header

    packing: ClassVar[Packing | None] = None  # without one, its frames go on the air whole

    # On a shared channel it takes frames from any radio in range, and each of its own outdates those before it.
    overhears: ClassVar[bool] = False

    remembers_links: ClassVar[bool] = True  # its state follows the order of a lane's links, so a new link voids it

    voided_by: ClassVar[tuple[str, ...]] = ("zone",)

    lets_go: ClassVar[bool] = False  # it leaves every inverter to its own curves

    hurries: ClassVar[bool] = False  # commands make up for a slow inverter's lag

    spares_next_phase: ClassVar[bool] = False  # a device holds back before it pulls another phase out of band

    spares_wires: ClassVar[bool] = False  # full lines and transformers are relieved, with the two methods for that

    shares_settings: ClassVar[bool] = False  # it never writes to them, which saves a copy of 0.5 kB a lane

    refits_in_place: ClassVar[bool] = False  # new settings for a few lanes need no new batch: see `new_settings`

    takes_limits: ClassVar[bool] = False  # its parts read bands and reserves only in `take_limits`; not inherited

    def __init__(self, lanes: Lanes) -> None:
        self.lanes = lanes
        self._frame_type, self._header = self.frame_type(), np.zeros(len(lanes.settings), FRAME_HEADER)
        self._header["version"], self._header["to"] = FRAME_VERSION, NOBODY
        self._header["sender"], self._header["zone"] = lanes.settings["id"], lanes.settings["zone"]
        self._header = whole(self._header)

    @classmethod
    @cache
    def frame_type(cls) -> np.dtype:
        return np.dtype(FRAME_HEADER + cls.payload)

    def blank_frames(self, senders: Array) -> Array:
        """Broadcast frames from these lanes, for the rule to fill in."""
        frames = np.zeros(len(senders), self._frame_type)
        np.ndarray(len(frames), self._header.dtype, frames, 0, frames.strides)[:] = self._header.take(senders)
        return frames

    @abstractmethod
    def step(self, view: View, heard: Heard) -> Decision: ...

    def note_rewired(self, lanes: Array) -> None:
        """They have just taken the settings for other wires. For a while they hear only those that have too."""

    def note_restored(self, lanes: Array) -> None:
        """A dead section has just returned to their zone. Most of its controllers have yet to boot."""

    def zone_time_s(self, lanes: Array) -> Array:
        """For `spares_wires`: a time that the lanes of a zone agree on."""
        raise NotImplementedError

    def common_ratio(self, lanes: Array) -> Array:
        """For `spares_wires`: their zone's, without their own droop."""
        raise NotImplementedError

    def sun_around(self, lanes: Array) -> Array:
        """For `spares_wires`: the sun of the roofs that they hear, or NaN."""
        raise NotImplementedError

    def power(self, view: View, decision: Decision) -> tuple[Array, Array]:
        """The kW and kvar wanted, before the safety guards."""
        return view.reach.power(decision.ratio)
