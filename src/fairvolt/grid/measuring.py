"""What each inverter shows its controller."""

from typing import Annotated, NamedTuple

from fairvolt.array_types import Uint32s, Uint64s
from fairvolt.compiled import Doubles, Flags, Floats, array_of, inlined, kernel
from fairvolt.grid.terminals import Plates, SetPoints, Terminals
from fairvolt.signals import (
    BETWEEN_POLLS,
    DISCONNECTED,
    MEASUREMENT,
    ON_STANDBY,
    ON_STANDBY_SINCE_START,
    TAKES_NO_CURVE,
    curve_digest,
    rating_code,
)
from fairvolt.units import Array

_Measurements = Annotated[Array, array_of(MEASUREMENT)]
_digest, _rating = inlined(curve_digest), inlined(rating_code)


class Readings(NamedTuple):
    v_pu: Floats
    p_kw: Floats
    q_kvar: Floats
    sun_kw: Floats
    in_kwh: Doubles
    out_kwh: Doubles
    polled: Flags


def measure(
    measured: Array, tick: int, readings: Readings, terminals: Terminals, in_force: Plates, connected: Array
) -> None:
    own = terminals.ids, terminals.held, terminals.committed.epoch, terminals.curve, terminals.takes_curve
    _fill(measured, tick, readings, *own, terminals.restraints, terminals.orders_digest, in_force, connected)


@kernel
def _fill(
    measured: _Measurements,
    tick: int,
    readings: Readings,
    ids: Uint32s,
    held: SetPoints,
    latest_epoch: Uint32s,
    curve: Uint64s,
    takes_curve: Flags,
    restraints: Uint32s,
    orders_digest: Uint32s,
    in_force: Plates,
    connected: Flags,
) -> None:
    for row in range(len(measured)):
        shown = measured[row]
        shown["in_kwh"], shown["out_kwh"] = readings.in_kwh[row], readings.out_kwh[row]
        shown["device"], shown["tick"], shown["v_pu"] = ids[row], tick, readings.v_pu[row]
        shown["p_kw"], shown["q_kvar"], shown["sun_kw"] = readings.p_kw[row], readings.q_kvar[row], readings.sun_kw[row]
        shown["cmd_kw"], shown["cmd_kvar"] = held.set_point[0, row], held.set_point[1, row]
        shown["epoch"], shown["start"] = in_force.epoch[row], in_force.start[row]
        shown["version"], shown["rating"] = in_force.version[row], _rating(in_force.scale[row], in_force.enrolled[row])
        is_starting = held.epoch[row] != latest_epoch[row]
        if held.on_standby[row]:
            shown["position"] = ON_STANDBY_SINCE_START if is_starting else ON_STANDBY
        else:
            shown["position"] = 0 if connected[row] else DISCONNECTED
        if is_starting and shown["position"] != DISCONNECTED and not readings.polled[row]:
            shown["position"] += BETWEEN_POLLS
        shown["still_ticks"] = _digest(curve[row]) if takes_curve[row] else TAKES_NO_CURVE
        shown["orders_digest"], shown["restraints"] = orders_digest[row], restraints[row]
