"""A write of a cap or of a part of a curve, which no timer ends."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from fairvolt.agent.controls import Controls
from fairvolt.agent.inverter import is_same_cap
from fairvolt.agent.registers import InverterError, Registers, Values
from fairvolt.agent.standby_curve import StandbyCurve
from fairvolt.logs import log


def write_lasting(
    registers: Registers, controls: Controls, found: Values, step: Values, store: Callable[[Values], bool] | None = None
) -> bool:
    """Whether it shows.

    A frozen box's write may land after its replacement's release. Nobody else can tell it from an installer's.
    """
    writes = registers.setting_writes
    try:
        return registers.store_setting(step, store)
    finally:
        old = {point: found.get(point, value) for point, value in step.items()}
        if old != step and registers.setting_writes > writes and not registers.may_write():
            with suppress(InverterError), registers.giving_way_to(None):
                if controls.are_handed_back() and _shows(registers, step):
                    registers.undo(old)
                    log("took_back_late_write", level="warning", control=next(iter(step))[1])


@contextmanager
def adopting(
    registers: Registers, controls: Controls, curve: StandbyCurve, lasting: Callable[[], Values]
) -> Iterator[None]:
    """Likewise for a request to adopt a curve, which only another adoption undoes."""
    writes, entry = registers.writes, lasting().get(curve.point)
    try:
        yield
    finally:
        if entry and registers.writes > writes and not registers.may_write():
            with suppress(InverterError), registers.giving_way_to(None), registers.undoing():
                if controls.are_handed_back():
                    curve.volt_var.take_back_adoption(curve.found(entry))
                    log("took_back_late_write", level="warning", control="AdptCrvReq")


def _shows(registers: Registers, step: Values) -> bool:
    """It may round a cap."""
    shown = registers.fetch(step)
    return all(
        is_same_cap(shown[point] or 0, value) if point[1].endswith("Max") else round(shown[point] or 0, 6) == value
        for point, value in step.items()
    )
