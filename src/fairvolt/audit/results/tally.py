"""What one promise's rules have found: a count for each rule, and its first few breaches in full."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S, Array

EXAMPLES_PER_RULE = 5
NAMES_SHOWN = 8


@dataclass(frozen=True)
class Breach:
    rule: str
    t_s: float
    detail: str
    zone: str = ""
    group: str = ""  # its first device
    devices: tuple[str, ...] = ()
    buses: tuple[str, ...] = ()
    crossing_s: float | None = None
    out_of_reach: str | None = None  # why no design could have avoided it
    bus_count: int = 0  # these two in all, where the lists are cut short; else 0
    device_count: int = 0


@dataclass
class Tally:
    exercised: bool = False
    counts: Counter[str] = field(default_factory=Counter)
    out_of_reach: Counter[str] = field(default_factory=Counter)  # of those counts, by reason
    breaches: list[Breach] = field(default_factory=list)
    undecided: list[Breach] = field(default_factory=list)  # the first few cases that the audit could not decide

    @property
    def broken_in_reach(self) -> bool:
        return self.counts.total() > self.out_of_reach.total()

    def count(self, rule: str, times: int = 1, out_of_reach: str | None = None) -> None:
        self.counts[rule] += times
        if out_of_reach:
            self.out_of_reach[out_of_reach] += times

    def wants(self, rule: str, culprit: str, out_of_reach: str | None = None) -> bool:
        """Whether an example would be kept: a few for each rule, each of another group or device."""
        alike = [old for old in self.breaches if (old.rule, old.out_of_reach) == (rule, out_of_reach)]
        return len(alike) < EXAMPLES_PER_RULE and all(culprit != _culprit(old) for old in alike)

    def add(self, breach: Breach, times: int = 1) -> None:
        self.count(breach.rule, times, breach.out_of_reach)
        self.show(breach)

    def doubt(self, case: Breach) -> None:
        if len(self.undecided) < EXAMPLES_PER_RULE:
            self.undecided.append(case)

    def show(self, breach: Breach) -> None:
        if self.wants(breach.rule, _culprit(breach), breach.out_of_reach):
            self.breaches.append(breach)

    def flag(
        self,
        rule: str,
        wrong: Array,
        scenario: Scenario,
        first_tick: int,
        detail: Callable[[int, int], str],
        rows: Array | None = None,
    ) -> None:
        """Count the (ticks, devices) that are `wrong`. `rows` names the columns if they are not all devices."""
        if not (times := int(np.count_nonzero(wrong))):
            return
        self.count(rule, times)
        columns = np.flatnonzero(wrong.any(axis=0))
        ticks = wrong[:, columns].argmax(axis=0)
        earliest = ticks.argsort(kind="stable")[:EXAMPLES_PER_RULE]
        for tick, column in zip(ticks[earliest], columns[earliest], strict=True):
            row = column if rows is None else rows[column]
            name, zone = scenario.devices.name[row], scenario.zones[scenario.devices.zone[row]]
            if self.wants(rule, name):
                t_s = int(first_tick + tick) / TICKS_PER_S
                self.breaches.append(Breach(rule, t_s, detail(int(tick), int(column)), zone, devices=(name,)))


def names(column: Array, rows: Array) -> tuple[str, ...]:
    return tuple(column[rows[:NAMES_SHOWN]])


def _culprit(breach: Breach) -> str:
    return breach.group or next(iter(breach.devices + breach.buses), "")


def counted(count: int, one: str, many: str) -> str:
    return f"{count:,} {one if count == 1 else many}"
