"""All that one discovery finds out about an inverter."""

from functools import partial
from typing import NamedTuple

from fairvolt.agent.caps import Caps
from fairvolt.agent.control_state import Memory
from fairvolt.agent.controls import Controls
from fairvolt.agent.inverter import Inverter
from fairvolt.agent.lasting_write import adopting, write_lasting
from fairvolt.agent.points import Point
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.registers import InverterError, Registers, Values
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.standby_curve import StandbyCurve
from fairvolt.agent.volt_var import VoltVar


class Unit(NamedTuple):
    inverter: Inverter
    controls: Controls
    ratings: Ratings
    caps: Caps
    curve: StandbyCurve | None
    registers: Registers

    @property
    def lasting_points(self) -> set[Point]:
        return {*self.caps.stated, *([self.curve.point] if self.curve else [])}


def discover(settings: AgentSettings, registers: Registers, memory: Memory) -> Unit:
    access, kind = settings.inverter, int(settings.controller["kind"][0])
    inverter = Inverter(registers, access, kind, memory.lasting)
    if settings.controller["metered_kva"][0] and inverter.unshown:  # a flow of 0 would pass for room
        raise InverterError(f"it meters a line or transformer, but does not show {inverter.unshown[0]}")
    controls, ratings = Controls(registers, access.revert_s, kind, inverter, memory), Ratings(settings, inverter)
    curve = StandbyCurve(settings, volt_var, inverter, ratings) if (volt_var := VoltVar.find(registers)) else None
    if curve:
        curve.volt_var.store = partial(_write_curve, registers, controls, curve, memory)
        curve.volt_var.adopting = partial(adopting, registers, controls, curve, memory.lasting)
    return Unit(inverter, controls, ratings, Caps(registers, inverter, controls, ratings), curve, registers)


def _write_curve(registers: Registers, controls: Controls, curve: StandbyCurve, memory: Memory, step: Values) -> bool:
    entry = memory.lasting().get(curve.point)
    return write_lasting(registers, controls, curve.volt_var.by_point(curve.found(entry)) if entry else {}, step)
