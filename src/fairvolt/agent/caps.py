"""A roof's caps: its settings `WMax` and `VAMax`. They hold a cut with no command, and so lift no export limit."""

from contextlib import suppress

from fairvolt.agent.controls import Controls, NotKept
from fairvolt.agent.inverter import Inverter, is_same_cap
from fairvolt.agent.points import CAPS, CHARGE_PERCENT, Point
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.registers import InverterError, Registers, Values
from fairvolt.logs import log


class Caps:
    def __init__(self, registers: Registers, inverter: Inverter, controls: Controls, ratings: Ratings) -> None:
        self._registers, self._inverter, self._controls, self._ratings = registers, inverter, controls, ratings

    @property
    def points(self) -> tuple[Point, ...]:
        """Empty unless it shows both."""
        return next((pair for pair in CAPS if self._inverter.stated.keys() >= set(pair)), ())

    @property
    def would_cap_a_battery(self) -> bool:
        """Which may have to carry its home in an outage, when its box is dead too."""
        return bool(self._registers.implemented(CHARGE_PERCENT))

    @property
    def are_agents(self) -> bool:
        return not all(is_same_cap(self._inverter.stated[point], found) for point, found in self.installers().items())

    def put_back(self) -> None:
        for cap in self.installers().items():
            self.write(*cap)

    def for_rating(self, scale: float) -> Values:
        """Never above the installer's, nor 0, which stands for "not stated"."""
        caps = self.installers()
        for point, kilo in zip(self.points, self._ratings.caps(scale), strict=False):
            if 1000 * kilo < caps[point]:
                caps[point] = self.rounded(point, 1000 * kilo)
        return caps

    def installers(self) -> Values:
        return {point: self._inverter.installed[point] for point in self.points}

    def rounded(self, point: Point, value: float) -> float:
        return max(self._registers.rounded(point, value), self._registers.step(point) or 1)

    def write(self, point: Point, value: float) -> None:
        """A value that the inverter makes up in its place is taken back, or it would pass for an installer's."""
        inverter = self._inverter
        if (before := inverter.stated[point]) == value:
            return
        self._store(point, value)
        shown = self._shown(point)
        if not (shown and is_same_cap(shown, value)):
            if shown != before:
                self._registers.store({point: before})
            raise NotKept(f"it does not keep what is written: {point[1]} reads {shown:g} after {value:g} was written")
        inverter.read_nameplate()

    def _store(self, point: Point, value: float) -> None:
        """A frozen box's cap may land after its replacement's release. Nobody else can tell it from an installer's."""
        registers, writes, found = self._registers, self._registers.writes, self._inverter.installed[point]
        try:
            registers.store({point: value})
        finally:
            with suppress(InverterError):
                is_late = value != found and registers.writes > writes and not registers.may_write()
                if is_late and self._controls.are_handed_back() and is_same_cap(self._shown(point), value):
                    registers.undo({point: found})
                    log("took_back_late_write", level="warning", control=point[1])

    def _shown(self, point: Point) -> float:
        return self._registers.fetch([point])[point] or 0
