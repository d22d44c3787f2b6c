"""What goes wrong once a tie has picked up a section, or a section has been dark, found without running it."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

import numpy as np

from fairvolt.audit.groups.mesh import Mesh
from fairvolt.audit.physics.plant import Plant
from fairvolt.commissioning.areas import areas, cut_out
from fairvolt.commissioning.preflight.concern import REENTRY, TRANSFER, Concern
from fairvolt.commissioning.preflight.weather import Moment, ends_of_a_day, moments_of
from fairvolt.grid.live_wires import live_wires
from fairvolt.grid.solution import NoPowerFlow
from fairvolt.grid.trips import LOWEST_TO_REENTER_PU
from fairvolt.grid.unbalanced.circuit import LOCKED_NEUTRAL
from fairvolt.progress import Progress
from fairvolt.record.bundles import bundled_regions
from fairvolt.scenario.earshot import has_radio
from fairvolt.scenario.keys import LEVELS
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.problems import quoted
from fairvolt.scenario.switchgear import Switchgear, single_transfers, switchgear_events
from fairvolt.scenario.tree import sums_along, with_paths
from fairvolt.units import RATIO_LIMIT, Array

_QUICK_REENTRY_S, _QUICK_RAMP_S = 15, 30
_WORSE_PU = 0.001
_HIGH, _LOW = -1, 1  # the sign of the ratio that helps

_Trial = tuple[Moment, int]


class Transfers:
    """A single transfer closes one tie, and opens one switch of the loop that this makes.

    Each is tried at both ends of a day and in the scenario's hardest weather. Whatever the scenario's own events leave
    on ties is tried in the weather of that time.
    """

    def __init__(self, scenario: Scenario) -> None:
        self._scenario, self._count, self._found = scenario, 0, dict[str, Concern]()
        switches, area = scenario.line_switches, areas(scenario)
        steady = replace(scenario, devices=replace(scenario.devices, takes_part=has_radio(scenario)))
        steady = replace(steady, radio=replace(scenario.radio, churn_per_min=0))
        ties = dict.fromkeys(switches.name[~switches.normally_closed])
        with Progress("checking transfers", len(ties)) as progress:
            for tie in ties:
                shown = with_paths(scenario.buses.parent, np.isin(area, area[switches.ends[switches.name == tie]]))
                self._check_tie(_only_weather(steady) if scenario.circuit else _part(steady, shown), tie)
                progress.advance()
        self._with_warning = len(self._found)
        for region in bundled_regions(steady, 0) if switchgear_events(steady) else ():
            self._check_own_events(region)

    def __str__(self) -> str:
        switches = len(set(self._scenario.line_switches.name))
        return f"line switches {switches:,}, single transfers {self._count:,}, with a warning {self._with_warning:,}"

    def concerns(self) -> list[Concern]:
        return [*sorted(self._found.values(), key=lambda concern: -concern.severity), *_reentry(self._scenario)]

    def _check_tie(self, part: Scenario, tie: str) -> None:
        switches, plant = part.line_switches, Plant(part)
        (noon, evening), moments = ends_of_a_day(plant), moments_of(plant)
        trials = [(noon, _HIGH), (evening, _LOW), *_hardest(plant, moments, 1)]
        short_pu, islands = _at_limits(plant, trials, 1)[0], _islands(part)
        for _, closed in single_transfers(part, {tie, *switches.name[switches.normally_closed]}):
            self._count += 1
            with self._unless_it_collapses(about := _in_words(part, closed)):
                self._check(about, Plant(live_wires(part, closed).scenario), 1, trials, short_pu, islands)

    def _check_own_events(self, region: Scenario) -> None:
        usual, switchgear, ticks_in = Plant(_only_weather(region)), Switchgear(region), dict[bytes, set[int]]()
        turns = [moment.tick for moment in moments_of(usual)] if switchgear.coming else []
        while events := switchgear.operate(region.ticks - 1):
            first, end = events[0].tick, min([region.ticks, *(event.tick for event in switchgear.coming)])
            if (switchgear.closed & ~region.line_switches.normally_closed).any():
                ticks = ticks_in.setdefault(switchgear.closed.tobytes(), set())
                ticks.update([first, end - 1], (tick for tick in turns if first < tick < end))
        for state, ticks in ticks_in.items():
            wires = live_wires(usual.scenario, closed := np.frombuffer(state, bool))
            with self._unless_it_collapses(about := _in_words(region, closed)):
                live, on_grid = Plant(wires.scenario), ~wires.off_grid
                trials = _hardest(live, moments_of(usual, sorted(ticks)), on_grid)
                self._check(about, live, on_grid, trials, _at_limits(usual, trials, 1)[0], _islands(usual.scenario))

    def _check(
        self, about: str, live: Plant, on_grid: Array | int, trials: list[_Trial], short_pu: Array, islands: int
    ) -> None:
        """The last two are of the usual wires."""
        (beyond_pu, v_pu), texts = _at_limits(live, trials, on_grid), []
        beyond_pu *= beyond_pu > short_pu + _WORSE_PU * (short_pu > 0)
        if beyond_pu.any():
            at, bus = np.unravel_index(beyond_pu.argmax(), beyond_pu.shape)
            reading = f"{quoted(live.scenario.buses.name[bus])} is at {v_pu[at, bus]:.3f} pu"
            texts.append(f"{trials[at][0].when}, {reading} with every device of both feeders at its limit")
        if _islands(live.scenario) > islands:
            texts.append("some devices cannot reach the rest of their zone by radio; add links across the tie")
        if locked := _locked_regulators(live.scenario):
            texts.append(f"fed from behind with no reverse settings, so to be locked at neutral: {locked}")
        if texts and (about not in self._found or beyond_pu.max() > self._found[about].severity + _WORSE_PU):
            self._found[about] = Concern(TRANSFER, about, "; ".join(texts), float(beyond_pu.max()))

    @contextmanager
    def _unless_it_collapses(self, about: str) -> Iterator[None]:
        try:
            yield
        except NoPowerFlow:
            self._found[about] = Concern(TRANSFER, about, "the voltage collapses", 1.0)


def _only_weather(scenario: Scenario) -> Scenario:
    return replace(scenario, events=tuple(event for event in scenario.events if event.kind in LEVELS))


def _part(scenario: Scenario, shown: Array) -> Scenario:
    """The lumps that stand for the other feeders' devices follow the events that are for all devices."""
    scenario = _only_weather(scenario)
    part = cut_out(scenario, np.flatnonzero(shown))
    for_all = {event.number for event in scenario.events if len(event.devices) == len(scenario.devices)}
    everyone = np.arange(len(part.devices))
    return replace(part, events=tuple(replace(e, devices=everyone) if e.number in for_all else e for e in part.events))


def _in_words(scenario: Scenario, closed: Array) -> str:
    switches = scenario.line_switches
    moved = closed != switches.normally_closed
    ties, opened = (", ".join(map(quoted, dict.fromkeys(switches.name[moved & each]))) for each in (closed, ~closed))
    return f"{ties} closed and {opened} open"


def _case(moment: Moment, ratio: float, on_grid: Array | int) -> tuple[Array, Array, Array, Array]:
    kw, kvar, load, source_pu = moment.case(ratio)
    return kw * on_grid, kvar * on_grid, load, source_pu


def _hardest(plant: Plant, moments: list[Moment], on_grid: Array | int) -> list[_Trial]:
    """Those with the highest and the lowest voltage without control."""
    bare_pu = np.array([plant.network.voltages(*_case(moment, 0.0, on_grid)) for moment in moments])
    bare_pu = bare_pu[:, plant.scenario.buses.watched]
    return [(moments[(side * bare_pu).min(axis=1, initial=np.inf).argmin()], side) for side in (_HIGH, _LOW)]


def _at_limits(plant: Plant, trials: list[_Trial], on_grid: Array | int) -> tuple[Array, Array]:
    """For each trial: how far each bus stays out of band, and its voltage."""
    v_pu = np.array([plant.network.at_rest(*_case(when, side * RATIO_LIMIT, on_grid)).v_pu for when, side in trials])
    is_high = np.array([[side == _HIGH] for _, side in trials])
    beyond_pu = np.where(is_high, v_pu - plant.high_pu, plant.low_pu - v_pu).clip(min=0)
    return beyond_pu * plant.scenario.buses.watched, v_pu


def _locked_regulators(live: Scenario) -> str:
    if live.circuit is None:
        return ""
    regulators = live.circuit["regulators"]
    return ", ".join(live.circuit["switch_name"][regulators["switch"][regulators["in_reverse"] == LOCKED_NEUTRAL]])


def _islands(scenario: Scenario) -> int:
    present = scenario.devices.takes_part
    group = Mesh(scenario).components(0, present)
    return 0 if group is None else len(np.unique(group[present])) - len(np.unique(scenario.devices.zone[present]))


def _reentry(scenario: Scenario) -> Iterator[Concern]:
    """The inverters behind every switch have tripped, and the others do all they can."""
    buses, switches, inverters, plant = scenario.buses, scenario.line_switches, scenario.inverters, Plant(scenario)
    has_switch = np.isin(np.arange(len(buses)), switches.branches(buses.parent)[switches.normally_closed])
    may_go_dark = sums_along(buses.parent, has_switch) > 0
    in_service, lowest = ~may_go_dark[scenario.devices.bus], []
    for moment in (*moments_of(plant), *ends_of_a_day(plant)):
        v_pu = plant.network.at_rest(*_case(moment, RATIO_LIMIT, in_service)).v_pu
        v_pu = np.where(may_go_dark & buses.watched, v_pu, np.inf)
        lowest.append((float(v_pu.min()), moment.when, buses.name[v_pu.argmin()]))
    least_pu, when, bus = min(lowest)
    if in_service.all() or least_pu >= plant.low_pu:
        return
    text = f"{when}, {quoted(bus)} is at {least_pu:.3f} pu without the inverters that have tripped"
    if least_pu < LOWEST_TO_REENTER_PU:
        text += f", and they do not re-enter under {LOWEST_TO_REENTER_PU} pu; restore that load in stages"
    elif inverters.reenter_s + inverters.reenter_ramp_s > _QUICK_REENTRY_S + _QUICK_RAMP_S:
        text += (
            f", which wait {inverters.reenter_s:g} s and ramp for {inverters.reenter_ramp_s:g} s; if your grid code "
        )
        text += f"allows, set reenter_s = {_QUICK_REENTRY_S} and reenter_ramp_s = {_QUICK_RAMP_S}"
    else:
        return
    yield Concern(REENTRY, "after an outage", text, plant.low_pu - least_pu, bus)
