"""The settings that hold a derate with no command: a roof's `WMax` and `VAMax`, or a battery's rates of model 702."""

import math
from collections.abc import Callable, Collection
from itertools import chain

from fairvolt.agent.controls import Controls, NotKept
from fairvolt.agent.inverter import Inverter, is_same_cap
from fairvolt.agent.lasting_write import write_lasting
from fairvolt.agent.points import BATTERY_CONTROL, CAPS, CHARGE_PERCENT, RATE_CAPS, STORAGE_RATINGS, Point
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.registers import InverterError, Refused, Registers, Values

_UNCONFIRMED = 3  # values in a cap's entry of the record: as found, as it was before the write, and as asked
_ROUNDING = 0.02  # of a cap: by so much an inverter may round it


class Caps:
    def __init__(self, registers: Registers, inverter: Inverter, controls: Controls, ratings: Ratings) -> None:
        self._registers, self._inverter, self._controls, self._ratings = registers, inverter, controls, ratings
        self.are_rates = BATTERY_CONTROL in controls.points
        self.recount_limit: Callable[[], None] = lambda: None  # set by whoever commands it
        self._pairs = (RATE_CAPS,) if self.are_rates else CAPS

    @property
    def points(self) -> tuple[Point, ...]:
        """Empty unless it shows both."""
        return next((pair for pair in self._pairs if self._inverter.stated.keys() >= set(pair)), ())

    @property
    def stated(self) -> list[Point]:
        return [point for point in chain(*self._pairs) if point in self._inverter.stated]

    @property
    def would_cap_a_battery(self) -> bool:
        """Which may have to carry its home in an outage, when its box is dead too."""
        charges = self._registers.implemented(CHARGE_PERCENT)
        if charges == {(713, "SoC"): 0}:  # which SunSpec prescribes for one that has none
            return any(self._registers.implemented(STORAGE_RATINGS).values())
        return bool(charges)

    def is_agents(self, point: Point) -> bool:
        return not is_same_cap(self._inverter.stated[point], self._inverter.installed[point])

    def zeroed(self, points: Collection[Point]) -> set[Point]:
        """Those caps that show 0. That is an owner's setting, or it hides an agent's for a while."""
        shown = self._registers.fetch(point for point in chain(*self._pairs) if point in points)
        return {point for point, value in shown.items() if value == 0}

    def put_back(self) -> None:
        for cap in self.installers().items():
            self.write(*cap)

    def for_rating(self, scale: float) -> Values:
        """Never above the installer's, nor 0, which stands for "not stated"."""
        caps = self.installers()
        kilos = [self._ratings.rate_cap_kw(scale)] * 2 if self.are_rates else self._ratings.caps(scale)
        for point, kilo in zip(self.points, kilos, strict=False):
            if 1000 * kilo < caps[point]:
                caps[point] = self.rounded(point, 1000 * kilo)
        return caps

    def installers(self) -> Values:
        return {point: self._inverter.installed[point] for point in self.points}

    def rounded(self, point: Point, value: float) -> float:
        return max(self._registers.rounded(point, value), self._registers.step(point) or 1)

    def write(self, point: Point, value: float) -> None:
        """A value that it makes up, or may yet show, is taken back, or it would pass for an installer's."""
        if point in self._inverter.zeroed:  # since the write of its other cap
            raise InverterError(f"its {point[1]} has just been set to 0")
        inverter, found = self._inverter, self._inverter.installed[point]
        if (before := inverter.stated[point]) == value:
            return
        store = self._store_under_limit if point[1] == "WMax" else None
        try:
            write_lasting(self._registers, self._controls, {point: found}, {point: value}, store)
        finally:
            inverter.caps_in_writing = {}
        shown = self._shown(point)
        if not (shown and is_same_cap(shown, value)):
            if shown != before or value != found:
                self._registers.store_slowly({point: before})
            raise NotKept(f"it does not keep what is written: {point[1]} reads {shown:g} after {value:g} was written")
        inverter.read_nameplate()

    def _store_under_limit(self, step: Values) -> bool:
        """A limit is a percentage of `WMax`, and no request writes both. The one that falls goes just before the other.

        A percentage rises only once the lower `WMax` shows, since an inverter may ignore that write.
        """
        registers, inverter, ((point, value),) = self._registers, self._inverter, step.items()
        if not self._controls.shows_own_limit():
            return registers.store_slowly(step)
        with registers.giving_way_to(None):
            if rises := value > inverter.stated[point]:
                inverter.caps_in_writing = {point[1]: value}
                self.recount_limit()
            try:
                is_answered = registers.store_slowly(step)
            except Refused:
                inverter.caps_in_writing = {}
                self.recount_limit()
                raise
            if is_answered and not rises and (shown := self._shown(point)) and is_same_cap(shown, value):
                inverter.stated = inverter.stated | {point: shown}
                self.recount_limit()
        return is_answered

    def confirmed(self, lasting: Values, rises_w: Collection[float]) -> Values:
        """The entries of those whose write has shown, so that a later value is known for an installer's."""
        entries = {point: lasting[point] for point in self.stated if len(lasting.get(point, ())) == _UNCONFIRMED}
        shown = self._inverter.stated
        kept = {at: [found, asked] for at, (found, _, asked) in entries.items() if is_same_cap(shown[at], asked)}
        raised = [at for at in self.stated if at in lasting and at[1] == "WMax"]
        raised = [at for at in raised if not any(is_same_cap(shown[at], noted) for noted in lasting[at][1:])]
        return kept | {at: [lasting[at][0], w] for at in raised for w in rises_w if is_same_cap(shown[at], w)}

    def forgotten(self, lasting: Values, first_shown: Values, scale: float) -> Values:
        """The entries of those that have shown since this start, and are just what its derate asks for.

        A restore of all boxes takes the note of a cap back, but not the cap. Its operator then repeats the change.
        A `WMax` counts only beside its `VAMax`, since alone it may be an installer's export limit.
        """
        ratings, entries = self._ratings, {}
        kilos = [ratings.rate_cap_kw(scale)] * 2 if self.are_rates else ratings.derated_caps(scale)
        for point, kilo in zip(self.points, kilos, strict=False):
            shown, found = self._inverter.stated[point], lasting.get(point, [0])[0]
            is_asked = kilo < math.inf and is_same_cap(shown, self.rounded(point, 1000 * kilo))
            is_unnoted = shown < found and not (is_same_cap(shown, found) or self.is_agents(point))
            if not (is_asked and is_unnoted and shown == first_shown.get(point)):
                break
            entries[point] = [found, shown]
        return entries

    def in_doubt(self, lasting: Values) -> list[Point]:
        """Those whose write was cut short, and that show what the inverter may have made of it."""
        doubted = []
        for point in self.stated:
            if len(entry := lasting.get(point, ())) == _UNCONFIRMED and not self.is_agents(point):
                found, _, asked = entry
                shown = self._inverter.stated[point]
                doubted += [point] * (asked - _ROUNDING * found < shown < found and not is_same_cap(shown, found))
        return doubted

    def is_made_of(self, point: Point, asked: float) -> bool:
        """Whether it comes to the value that it shows when it is asked that again. It is left at that value.

        An installer's value looks the same. It is moved a little first, since an inverter may also ignore a write.
        A trial that was cut short has left it moved.
        """
        shown = self._inverter.stated[point]
        try:
            for value in (self._moved(point, shown), asked):
                write_lasting(self._registers, self._controls, {point: shown}, {point: self.rounded(point, value)})
                if value != asked and is_same_cap(self._shown(point), shown):
                    return False
            made = self._shown(point)
            return is_same_cap(made, shown) or is_same_cap(self._moved(point, made), shown)
        except Refused as refusal:
            if not refusal.for_good:
                raise
            return False
        finally:
            if self._shown(point) != shown:
                self._registers.store_slowly({point: shown})

    def _moved(self, point: Point, value: float) -> float:
        return self.rounded(point, value + max(_ROUNDING * value, self._registers.step(point) or 1))

    def _shown(self, point: Point) -> float:
        return self._registers.fetch([point])[point] or 0
