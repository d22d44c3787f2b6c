"""At a release, a roof's `WMax` goes back by stairs, since no command is left to lead its output up."""

import contextlib
import math
from collections.abc import Callable

from fairvolt.agent.grid_tie import OffGrid
from fairvolt.agent.inverter import Inverter, Reading, is_same_cap
from fairvolt.agent.pace import Pace
from fairvolt.agent.power_cap import PowerCap, Roof
from fairvolt.agent.registers import InverterError
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.state import ReplicatedState
from fairvolt.agent.unit import Unit


def climb(
    settings: AgentSettings, state: ReplicatedState, pace: Pace, read: Callable[[Inverter], Reading], unit: Unit
) -> None:
    """Until its installer's value may be written at once. Each stair is in the record first, in case the box dies."""
    inverter, point, cap = unit.inverter, unit.caps.points[-1], PowerCap(settings)
    noted: list[float] = []
    while point in inverter.stated and unit.caps.is_agents(point):
        pace.wait(cap.stair_s)
        inverter.read_nameplate()
        found_w, shown_w, grain_w = (
            inverter.installed.get(point),
            inverter.stated.get(point),
            unit.registers.step(point),
        )
        if not (found_w and shown_w and (output := _output(read, inverter))):
            return
        stair_w = cap.next_w(Roof(found_w / 1000, found_w, shown_w, grain_w or 1, *output, math.inf, False, 0))
        if not cap.is_on_stairs:
            return
        if not any(is_same_cap(stair_w, each) for each in noted):
            lasting, noted = state.now.lasting | {point: [found_w, shown_w, stair_w]}, cap.rises_w
            state.save(to_restore=state.now.with_lasting(lasting), rises_w=noted)
            inverter.read_nameplate()  # its witnesses may have taken seconds
            if inverter.stated.get(point) != shown_w:
                return
        unit.caps.write(point, stair_w)


def _output(read: Callable[[Inverter], Reading], inverter: Inverter) -> tuple[float, float] | None:
    """Its kW and kVA, or the worst where it shows none. Off the grid it has no ramp to keep."""
    with contextlib.suppress(InverterError):
        try:
            reading = read(inverter)
        except OffGrid:
            return None
        return reading.p_kw, math.hypot(reading.p_kw, reading.q_kvar)
    return math.inf, math.inf
