"""All that one discovery finds out about an inverter."""

from typing import NamedTuple

from fairvolt.agent.control_state import Memory
from fairvolt.agent.controls import Controls
from fairvolt.agent.inverter import Inverter
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.registers import Registers
from fairvolt.agent.settings import AgentSettings


class Unit(NamedTuple):
    inverter: Inverter
    controls: Controls
    ratings: Ratings


def discover(settings: AgentSettings, registers: Registers, memory: Memory) -> Unit:
    access, kind = settings.inverter, int(settings.controller["kind"][0])
    inverter = Inverter(registers, access, kind)
    return Unit(inverter, Controls(registers, access.revert_s, kind, inverter, memory), Ratings(settings, inverter))
