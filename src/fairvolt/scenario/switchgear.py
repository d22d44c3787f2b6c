"""Which line switches are closed as a run goes on, and which buses that leaves dead."""

from collections import deque
from collections.abc import Container, Iterator
from functools import cached_property

import numpy as np

from fairvolt.scenario import limits
from fairvolt.scenario.graphs import pieces
from fairvolt.scenario.imported import services
from fairvolt.scenario.model import SWITCHGEAR_KINDS, Event, Scenario
from fairvolt.scenario.problems import Problems, hint, quoted
from fairvolt.scenario.tree import tops, with_paths
from fairvolt.units import BATTERY, TICKS_PER_S, Array


class Switchgear:
    """Events that name a switch of another region are left out."""

    def __init__(self, scenario: Scenario) -> None:
        self._parent, self._switches = scenario.buses.parent, scenario.line_switches
        self.closed = self._switches.normally_closed.copy()
        self.rows_of: dict[str, list[int]] = {}
        for row, name in enumerate(self._switches.name.tolist()):
            self.rows_of.setdefault(name, []).append(row)
        self.reported = [event for event in switchgear_events(scenario) if event.fields["switch"] in self.rows_of]
        self.coming = deque(event for event in self.reported if not event.fields.get("stuck"))

    def operate(self, tick: float = np.inf) -> list[Event]:
        """Carries out the events of the next instant together, unless that is after `tick`. Returns them."""
        events: list[Event] = []
        while self.coming and self.coming[0].tick <= tick:
            event = self.coming.popleft()
            self.closed[self.rows_of[event.fields["switch"]]] = event.kind == "close"
            events.append(event)
            tick = event.tick
        return events

    def dead(self) -> Array:
        """For each bus, whether no source feeds it."""
        island = self._islands()
        return (island != island[0])[self._segment]

    def has_loop(self) -> bool:
        """A path from one source to another counts too."""
        island = self._islands()
        return len(self._conducting()) > len(island) - len(np.unique(island))

    def _islands(self) -> Array:
        ends = self._segment[self._switches.ends]
        return pieces(ends[self._conducting()], ends.max(initial=0) + 1)

    def _conducting(self) -> Array:
        """One switch for each wire that conducts. A branch may have several, in series."""
        switches = self._switches
        wire = np.where(switches.normally_closed, switches.branches(self._parent), -1 - np.arange(len(switches)))
        wires, first = np.unique(wire, return_index=True)
        return first[~np.isin(wires, wire[~self.closed])]

    @cached_property
    def _segment(self) -> Array:
        """A number for each bus, equal where no switch lies between. All sources are in segment 0."""
        parent = self._parent.copy()
        parent[self._switches.branches(parent)[self._switches.normally_closed]] = -1
        head = tops(parent)
        return np.unique(np.where(self._parent[head] < 0, -1, head), return_inverse=True)[1]


def switchgear_events(scenario: Scenario) -> list[Event]:
    return sorted((event for event in scenario.events if event.kind in SWITCHGEAR_KINDS), key=lambda event: event.tick)


def check_switchgear(scenario: Scenario, where: str) -> None:
    """Raises InputError unless every instant leaves the wires radial."""
    problems, switchgear = Problems(), Switchgear(scenario)
    for event in switchgear_events(scenario):
        if (name := event.fields["switch"]) not in switchgear.rows_of:
            advice = _where_switches_are(scenario) + hint(name, switchgear.rows_of)
            problems.add(f"{where}, {event.kind} at {event.at_s:g} s: {quoted(name)} is not {advice}")
    while not problems.count and (events := switchgear.operate()):
        opened, closed = ({e.fields["switch"] for e in events if e.kind == kind} for kind in SWITCHGEAR_KINDS)
        when = f"{where}, at {events[0].at_s:g} s"
        if both := opened & closed:
            problems.add(f"{when}: {quoted(min(both))} both opens and closes; events of one tick act together")
        elif switchgear.has_loop():
            problems.add(
                f"{when}: closing {', '.join(map(quoted, sorted(closed)[:8]))} makes a loop, or joins two sources; "
                "open another switch of that path at the same at_s"
            )
        elif bus := _partly_dead(scenario, switchgear):
            problems.add(f"{when}: {quoted(bus)} is dead while another phase of its bus is live; switch them together")
    problems.raise_any()


def _where_switches_are(scenario: Scenario) -> str:
    if scenario.circuit is None:
        return "in switches.csv"
    if "ties" not in scenario.circuit:
        return "known, since an earlier version kept no switches; import the feeder again"
    return "among the switches in import-notes.txt"


def _partly_dead(scenario: Scenario, switchgear: Switchgear) -> str:
    """Loads and windings between phases would feed such a phase, so it would be neither dead nor in service."""
    if scenario.circuit is None:
        return ""
    dead, place = switchgear.dead(), services(scenario.buses)
    return next(iter(scenario.buses.name[dead & np.isin(place, place[~dead])]), "")


def single_transfers(scenario: Scenario, among: Container[str]) -> Iterator[tuple[tuple[str, str], Array]]:
    """Each tie and switch of its loop that can swap states with no bus left dead, and which rows are then closed."""
    switches, parent, switchgear = scenario.line_switches, scenario.buses.parent, Switchgear(scenario)
    for tie in (name for name in dict.fromkeys(switches.name[~switches.normally_closed]) if name in among):
        ends = switches.ends[switchgear.rows_of[tie][0]]
        one, other = (with_paths(parent, np.arange(len(parent)) == end) for end in ends)
        for opened in switches.name[switches.normally_closed & (one ^ other)[switches.branches(parent)]]:
            switchgear.closed = switches.normally_closed ^ (switches.name == tie) ^ (switches.name == opened)
            if opened in among and not switchgear.has_loop() and not switchgear.dead().any():
                yield (tie, opened), switchgear.closed


def power_cuts(scenario: Scenario) -> list[Event]:
    """Outages as the crashes that they are to controllers. A battery keeps its own box running."""
    devices, switchgear, cuts = scenario.devices, Switchgear(scenario), []
    on_mains = (devices.kind != BATTERY) & scenario.in_table
    dead_since = np.full(len(devices), -1)

    def end_outages(back: Array, tick: float) -> None:
        for since in np.unique(dead_since[back & (dead_since >= 0)]).tolist():
            rows = np.flatnonzero(back & (dead_since == since))
            down_s = min((tick - since) / TICKS_PER_S + scenario.inverters.boot_s, limits.NEVER_S)
            fields = {"down_s": down_s, "disk": "kept"}
            cuts.append(Event(since / TICKS_PER_S, "crash", np.unique(devices.bus[rows]), rows, fields))
        dead_since[back] = -1

    while events := switchgear.operate():
        dead = switchgear.dead()[devices.bus] & on_mains
        end_outages(~dead, events[0].tick)
        dead_since[dead & (dead_since < 0)] = events[0].tick
    end_outages(on_mains, np.inf)
    return sorted(cuts, key=lambda event: event.tick)
