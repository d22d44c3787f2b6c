"""A write of a cap or of a part of a curve, which no timer ends."""

from contextlib import suppress

from fairvolt.agent.controls import Controls
from fairvolt.agent.inverter import is_same_cap
from fairvolt.agent.registers import InverterError, Registers, Values
from fairvolt.logs import log


def write_lasting(registers: Registers, controls: Controls, found: Values, step: Values) -> bool:
    """Whether it shows.

    A frozen box's write may land after its replacement's release. Nobody else can tell it from an installer's.
    """
    writes = registers.setting_writes
    try:
        return registers.store_setting(step)
    finally:
        old = {point: found.get(point, value) for point, value in step.items()}
        if old != step and registers.setting_writes > writes and not registers.may_write():
            with suppress(InverterError), registers.giving_way_to(None):
                if controls.are_handed_back() and _shows(registers, step):
                    registers.undo(old)
                    log("took_back_late_write", level="warning", control=next(iter(step))[1])


def _shows(registers: Registers, step: Values) -> bool:
    """It may round a cap."""
    shown = registers.fetch(step)
    return all(
        is_same_cap(shown[point] or 0, value) if point[1].endswith("Max") else round(shown[point] or 0, 6) == value
        for point, value in step.items()
    )
