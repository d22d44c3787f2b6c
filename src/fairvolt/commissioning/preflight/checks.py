"""What cannot work in a scenario, and where, found from its wires, radio and weather without running it."""

import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from fairvolt.audit.groups.grouping import DEADLINE_TICKS, Grouping, Groups, Partition
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.physics.whatif import CORNERS, no_common_ratio
from fairvolt.commissioning.preflight.concern import (
    CAPACITY,
    CONFLICT,
    DOUBTFUL_UNIT,
    IDLE_EVENT,
    IDLE_MEMBER,
    ISLANDS,
    PARTED_ZONE,
    SETTING,
    SLOW_INVERTERS,
    SLOW_RADIO,
    TOPICS,
    UNSEEN,
    Concern,
)
from fairvolt.commissioning.preflight.lost_sun import lost_sun
from fairvolt.commissioning.preflight.weather import Strain, hardest_moments, with_own_curves
from fairvolt.grid import hardware
from fairvolt.record.bundles import bundled_regions
from fairvolt.scenario.earshot import has_radio
from fairvolt.scenario.members import stepper_rows
from fairvolt.scenario.model import SWITCHGEAR_KINDS, Event, Scenario
from fairvolt.scenario.plausibility import doubts
from fairvolt.scenario.problems import quoted
from fairvolt.scenario.supplies import PARTED
from fairvolt.units import BATTERY, KVAR_SHARE, SOLAR, STEPPER, TICK_S, Array
from fairvolt.workers import in_parallel

_VOLTAGE_DEADLINE_S = DEADLINE_TICKS * TICK_S
_FAIRNESS_DEADLINE_S = 30
_UNSEEN_BY_PU = 0.01  # a smaller gap between a bus and its group's worst reading is the work of the controllers' margin
_LAGS_TO_ARRIVE = 3
_MOST_GROUPS_TRIED_ALONE = 12
_MOST_RADIO_CHANGES = 3
_MOST_ZONES_NAMED = 3
_ONLY_ON = {"program": BATTERY, "solar": SOLAR}
_DEVICES_IN_A_STUDY = 12_000  # each of its zones costs a pass over all of them


def preflight(scenario: Scenario, jobs: int | None = 1) -> list[Concern]:
    """The worst concern of each topic in each zone, by topic and then worst first."""
    plant = Plant(scenario)
    found = [Concern(PARTED_ZONE if why == PARTED else DOUBTFUL_UNIT, about, why) for about, why in doubts(scenario)]
    found += [*_idle_events(scenario), *_idle_members(plant)]

    def study(part: Scenario) -> list[Concern]:
        return list(_Study(plant if part is scenario else Plant(part)).concerns())

    for concerns in in_parallel(study, bundled_regions(scenario, _DEVICES_IN_A_STUDY), jobs):
        found += concerns
    if scenario.circuit is not None:
        from fairvolt.commissioning.preflight.held import AtRest  # loads the compiled power flow

        found += AtRest(plant).concerns()
    found.sort(key=lambda concern: (TOPICS.index(concern.topic), -concern.severity))
    worst: dict[tuple[str, str, str | None], Concern] = {}
    for concern in found:
        worst.setdefault((concern.topic, concern.about, concern.bus if concern.topic == UNSEEN else None), concern)
    return list(worst.values())


def describe(concerns: list[Concern], most_of_a_topic: int) -> Iterator[str]:
    total, shown = Counter(concern.topic for concern in concerns), Counter[str]()
    for concern in concerns:
        shown[concern.topic] += 1
        more = total[concern.topic] - most_of_a_topic
        if shown[concern.topic] <= most_of_a_topic:
            yield (
                f"{concern} (and {more} more)" if shown[concern.topic] == most_of_a_topic and more > 0 else str(concern)
            )


def warn(scenario: Scenario, jobs: int | None = 1) -> None:
    """Before a run: a line on stderr for the worst concern of each topic."""
    for line in describe(preflight(scenario, jobs), 1):
        advice = "; `fairvolt validate` looks for settings that work" * line.startswith(SETTING)
        print(f"warning: {line}{advice}", file=sys.stderr)


def _idle_events(scenario: Scenario) -> Iterator[Concern]:
    switches = scenario.line_switches
    is_closed = dict(zip(switches.name.tolist(), switches.normally_closed.tolist(), strict=True))
    told_closed = dict(is_closed)
    for event in scenario.events:
        about = f"{event.kind} at {event.at_s:g} s"
        if event.tick >= scenario.ticks:
            yield Concern(IDLE_EVENT, about, f"the run ends at {scenario.duration_s:g} s")
        elif event.kind in SWITCHGEAR_KINDS:
            name, closes = event.fields["switch"], event.kind == "close"
            if is_closed[name] == told_closed[name] == closes:
                text = f"that switch is {'closed' if closes else 'open'} already"
                yield Concern(IDLE_EVENT, f"{event.kind} of {quoted(name)} at {event.at_s:g} s", text)
            if not event.fields.get("stuck"):
                is_closed[name] = closes
            if event.at_s + event.fields.get("reported_after_s", 0) < scenario.duration_s:
                told_closed[name] = closes
        elif event.kind == "told":
            yield Concern(IDLE_EVENT, about, "it is only a record's note; a switch with `stuck` tells without moving")
        elif event.kind != "heal" and not _can_act(event, scenario):
            yield Concern(IDLE_EVENT, about, "it selects nothing that it could act on")


def _can_act(event: Event, scenario: Scenario) -> bool:
    if event.kind in _ONLY_ON:
        return _ONLY_ON[event.kind] in scenario.devices.kind[event.devices]
    return len(event.buses if event.kind in ("load", "source") else event.devices) > 0


def _idle_members(plant: Plant) -> Iterator[Concern]:
    scenario = plant.scenario
    if not len(rows := stepper_rows(scenario)):
        return
    from fairvolt.commissioning.sections import commission_sections  # loads the compiled power flow

    regulating = commission_sections(scenario, plant.network)
    for row in rows:
        if row not in scenario.links:
            why = "it has no radio link"
        elif regulating is not None and not regulating["takes_lease"][row]:
            why = "no device reads the customers that it moves"
        else:
            continue
        yield Concern(IDLE_MEMBER, quoted(scenario.devices.name[row]), f"{why}, so it stays under its own control")


class _Study:
    """Judges the whole fleet, enrolled and running, on its radio mesh with no cut in it."""

    def __init__(self, plant: Plant) -> None:
        scenario = self._scenario = plant.scenario
        self._plant = plant
        self._groups = self._groups_at(0)
        # Buses with no device on their wires form one more set, which has no group.
        group = np.where(self._groups.of_bus < 0, len(self._groups), self._groups.of_bus)
        watched = scenario.buses.watched
        self._group_of_set, label = np.unique(group[watched], return_inverse=True)
        labels = np.full(len(watched), -1)
        labels[watched] = label
        self._sets = Partition(labels)

    def concerns(self) -> Iterator[Concern]:
        yield from self._islands()
        yield from lost_sun(self._plant)
        strained: set[int] = set()
        for strain in hardest_moments(self._plant, self._sets) if len(self._sets) else ():
            strained.update(self._group_of_set[strain.groups].tolist())
            yield from self._at(with_own_curves(strain, self._sets))
        yield from self._slowness(sorted(strained - {len(self._groups)}))

    def _groups_at(self, tick: int) -> Groups:
        scenario = self._scenario
        changes = tuple(replace(e, at_s=0) for e in scenario.events if e.kind == "radio" and e.tick <= tick)
        uncut = replace(scenario, events=changes, radio=replace(scenario.radio, churn_per_min=0))
        return Grouping(uncut).at(0, has_radio(scenario) & (scenario.devices.kind != STEPPER))

    def _zone(self, groups: Groups, group: int) -> str:
        return f"zone {quoted(groups.title(group)[0])}"

    def _islands(self) -> Iterator[Concern]:
        groups = self._groups
        for zone in np.flatnonzero(np.bincount(groups.zone.astype(int)) > 1):
            pieces = np.flatnonzero(groups.zone == zone)
            smallest = pieces[groups.size[pieces].argmin()]
            text = (
                f"its radios form {len(pieces)} groups that cannot share work; the smallest has "
                f"{groups.size[smallest]} of them, with {quoted(groups.title(smallest)[1])}"
            )
            yield Concern(ISLANDS, self._zone(groups, smallest), text, len(pieces))

    def _at(self, strain: Strain) -> Iterator[Concern]:
        together = strain.moment.voltages(CORNERS[:, None])
        when = strain.moment.when
        able: dict[int, tuple[int, int]] = {}
        for number in strain.groups:
            group, buses = int(self._group_of_set[number]), self._sets.rows(number)
            low, high = buses[strain.bare_pu[buses].argmin()], buses[strain.bare_pu[buses].argmax()]
            out = [(side, bus) for side, bus in ((1, low), (-1, high)) if self._beyond(strain.bare_pu[bus], side) > 0]
            if group == len(self._groups):
                for side, bus in out:
                    text = f"{when}, {self._reading(bus, strain.bare_pu)}, and there is no device on its circuit"
                    yield self._concern(CAPACITY, "no zone", text, self._beyond(strain.bare_pu[bus], side), bus)
                continue
            zone, tries = self._zone(self._groups, group), [together[:, buses]]
            if not (self._plant.side_of(tries[0]) == 0).all(axis=1).any():
                tries += self._alone(strain, group, buses)
            for side, bus in out:
                yield from self._unseen(strain, group, side, bus, when)
                best_pu = side * np.max([side * corners for corners in tries], axis=(0, 1))
                worst = (side * best_pu).argmin()
                if self._beyond(best_pu[worst], side) > 0:
                    yield self._short(strain, zone, side, buses[worst], best_pu[worst], when)
                    yield from self._far_from_limit(group, zone, buses[worst])
                    continue
                yield from self._needs_other_zones(strain, group, side, together[:, bus], bus)
                if strain.sudden[number]:
                    able[group] = side, bus
            if all(no_common_ratio(corners, 0.0, self._scenario.band_pu) for corners in tries):
                text = f"{when}, {self._reading(low, strain.bare_pu)} and {self._reading(high, strain.bare_pu)} "
                text += "without control, and no common ratio suits both; split the zone between them"
                yield self._concern(CONFLICT, zone, text, strain.bare_pu[high] - strain.bare_pu[low], low)
        yield from self._out_of_reach(strain, able, when)

    def _alone(self, strain: Strain, group: int, buses: Array) -> list[Array]:
        """Phases push against each other, so one may do better while the others stay neutral."""
        if self._scenario.circuit is None or group not in np.argsort(-self._groups.size)[:_MOST_GROUPS_TRIED_ALONE]:
            return []
        return [strain.moment.voltages(CORNERS[:, None] * (self._groups.label == group))[:, buses]]

    def _needs_other_zones(
        self, strain: Strain, group: int, side: int, together_pu: Array, bus: int
    ) -> Iterator[Concern]:
        """All zones together can bring the bus back, but each works only for its own buses."""
        moment, zone, corner = strain.moment, self._scenario.devices.zone, (side * together_pu).argmax()
        own = zone == self._groups.zone[group]
        (kw, kvar), (per_kw, per_kvar) = strain.outputs[corner], self._plant.network.sensitivity(bus)
        help_pu = side * np.bincount(zone, (per_kw * kw + per_kvar * kvar) * ~own)
        if self._beyond(together_pu[corner], side) + help_pu.sum() <= 0:
            return
        rests = (self._plant.network.at_rest(*moment.case(ratio * own)) for ratio in CORNERS)
        alone_pu = side * max(side * rest.v_pu[bus] for rest in rests)
        if (short_pu := self._beyond(alone_pu, side)) > 0:
            most_first = np.argsort(-help_pu)[: (help_pu > 0).sum()]
            needed = most_first[: np.searchsorted(help_pu[most_first].cumsum(), short_pu) + 1]
            names = " with ".join(f"zone {quoted(self._scenario.zones[other])}" for other in needed[:_MOST_ZONES_NAMED])
            names += f" and {len(needed) - _MOST_ZONES_NAMED} more" * (len(needed) > _MOST_ZONES_NAMED)
            text = f"{moment.when}, {self._reading(bus, strain.bare_pu)}, and {alone_pu:.3f} with every device of its "
            text += f"zone at its limit; {names} could make up the rest, but each zone works only for its own buses"
            yield self._concern(CAPACITY, self._zone(self._groups, group), text, short_pu, bus)

    def _short(self, strain: Strain, zone: str, side: int, bus: int, best_pu: float, when: str) -> Concern:
        text = f"{when}, {self._reading(bus, strain.bare_pu)}, and {best_pu:.3f} with every device at its limit"
        gained_pu = side * (best_pu - strain.bare_pu[bus])
        if gained_pu > 1e-4:
            multiple = np.ceil(10 * self._beyond(strain.bare_pu[bus], side) / gained_pu) / 10
            text += f"; it takes about {multiple:g} times the capacity"
        if len(self._plant.network.steppers):
            text += " (regulators and capacitors as they start)"
        return self._concern(CAPACITY, zone, text, self._beyond(best_pu, side), bus)

    def _unseen(self, strain: Strain, group: int, side: int, bus: int, when: str) -> Iterator[Concern]:
        seen_pu = self._plant.network.at_devices(strain.bare_pu)[self._groups.rows(group)]
        worst_pu = side * (side * seen_pu).min()
        gap_pu = side * (worst_pu - strain.bare_pu[bus])
        if gap_pu > _UNSEEN_BY_PU:
            text = f"{when}, {self._reading(bus, strain.bare_pu)} without control, but no device reads "
            text += f"{'under' if side > 0 else 'over'} {worst_pu:.3f}; put a sensor on that bus"
            yield self._concern(UNSEEN, self._zone(self._groups, group), text, gap_pu, bus)

    def _far_from_limit(self, group: int, zone: str, bus: int) -> Iterator[Concern]:
        news_s = self._groups.flood.arrival_s(self._groups.nearest[[bus]])[self._groups.rows(group)].max()
        if news_s > _VOLTAGE_DEADLINE_S:
            text = f"every device is due at its limit in {_VOLTAGE_DEADLINE_S:g} s, but news from "
            text += f"{quoted(self._scenario.buses.name[bus])} takes {news_s:.0f} s to reach the last"
            yield self._concern(SLOW_RADIO, zone, text, news_s, bus)

    def _out_of_reach(self, strain: Strain, able: dict[int, tuple[int, int]], when: str) -> Iterator[Concern]:
        """Groups that have the capacity for a shock, but not within earshot of the bus in time."""
        if not able:
            return
        groups, sides = self._groups, np.zeros(len(self._groups))
        sides[list(able)], buses = np.transpose(list(able.values()))
        reached = groups.flood.arrival_s(groups.nearest[buses]) <= _VOLTAGE_DEADLINE_S
        v_pu = strain.moment.voltages(CORNERS[-1] * sides[groups.label] * reached)
        for group, (side, bus) in able.items():
            heard = reached[groups.rows(group)]
            if not heard.all() and self._beyond(v_pu[bus], side) > 0:
                text = f"{when}, {self._reading(bus, strain.bare_pu)}; only {heard.sum()} of {len(heard)} devices can "
                text += f"hear of it in {_VOLTAGE_DEADLINE_S:g} s, and they bring it to {v_pu[bus]:.3f} at best"
                yield self._concern(SLOW_RADIO, self._zone(groups, group), text, groups.crossing_s[group], bus)

    def _slowness(self, strained: list[int]) -> Iterator[Concern]:
        """Deadlines matter only in zones that the weather takes out of band."""
        if not strained:
            return
        plant, zones = self._plant, self._groups.zone[strained]
        changes = sorted(
            {e.tick for e in self._scenario.events if e.kind == "radio" and 0 < e.tick < self._scenario.ticks}
        )
        for tick in [0, *changes[:_MOST_RADIO_CHANGES]]:
            groups = self._groups_at(tick) if tick else self._groups
            for group in np.flatnonzero(
                (groups.crossing_s > _FAIRNESS_DEADLINE_S) & np.isin(groups.zone, zones)
            ).tolist():
                text = (
                    f"from {tick * TICK_S:g} s, news takes {groups.crossing_s[group]:.0f} s to cross it, and fairness "
                )
                text += f"is due in {_FAIRNESS_DEADLINE_S} s; split the zone or add long links"
                yield Concern(SLOW_RADIO, self._zone(groups, group), text, groups.crossing_s[group])
        arrival_s = KVAR_SHARE * plant.kva / np.maximum(plant.ramp_kw_s, 1e-6) + _LAGS_TO_ARRIVE * hardware.lag_s(
            self._scenario
        )
        arrival_s += hardware.dead_s(self._scenario) + hardware.poll_s(self._scenario) - TICK_S
        for group in strained:
            slow = arrival_s[self._groups.rows(group)] > _VOLTAGE_DEADLINE_S
            if slow.mean() > 0.5:
                text = f"{slow.sum()} of {len(slow)} need over {_VOLTAGE_DEADLINE_S:g} s to reach their full kvar"
                yield Concern(SLOW_INVERTERS, self._zone(self._groups, group), text, slow.mean())

    def _reading(self, bus: int, v_pu: Array) -> str:
        return f"{quoted(self._scenario.buses.name[bus])} is at {v_pu[bus]:.3f} pu"

    def _concern(self, topic: str, about: str, text: str, severity: float, bus: int) -> Concern:
        return Concern(topic, about, text, float(severity), self._scenario.buses.name[bus])

    def _beyond(self, v_pu: float, side: int) -> float:
        """How far a voltage is below the band (side +1) or above it (side -1)."""
        return self._plant.low_pu - v_pu if side > 0 else v_pu - self._plant.high_pu
