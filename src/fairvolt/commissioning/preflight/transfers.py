"""What goes wrong once a tie has picked up a section, or a section has been dark, found without running it."""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from fairvolt.audit.mesh import Mesh
from fairvolt.audit.plant import Plant
from fairvolt.commissioning.areas import areas, cut_out
from fairvolt.commissioning.preflight.concern import REENTRY, TRANSFER, Concern
from fairvolt.commissioning.preflight.weather import ends_of_a_day, moments_of
from fairvolt.grid.live_wires import live_wires
from fairvolt.grid.network import NoPowerFlow
from fairvolt.grid.trips import LOWEST_TO_REENTER_PU
from fairvolt.grid.unbalanced.circuit import LOCKED_NEUTRAL
from fairvolt.progress import Progress
from fairvolt.scenario.earshot import has_radio
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.problems import quoted
from fairvolt.scenario.switchgear import single_transfers
from fairvolt.scenario.tree import sums_along, with_paths
from fairvolt.units import RATIO_LIMIT, Array

_QUICK_REENTRY_S, _QUICK_RAMP_S = 15, 30
_WORSE_PU = 0.001


class Transfers:
    """A single transfer closes one tie, and opens one switch of the loop that this makes."""

    def __init__(self, scenario: Scenario) -> None:
        self._scenario, self._count, self._found = scenario, 0, list[Concern]()
        switches, area = scenario.line_switches, areas(scenario)
        steady = replace(scenario, devices=replace(scenario.devices, takes_part=has_radio(scenario)), events=())
        steady = replace(steady, radio=replace(scenario.radio, churn_per_min=0))
        ties = dict.fromkeys(switches.name[~switches.normally_closed])
        with Progress("checking transfers", len(ties)) as progress:
            for tie in ties:
                shown = with_paths(scenario.buses.parent, np.isin(area, area[switches.ends[switches.name == tie]]))
                self._check(steady if scenario.circuit else cut_out(steady, np.flatnonzero(shown)), tie)
                progress.advance()

    def __str__(self) -> str:
        switches = len(set(self._scenario.line_switches.name))
        return f"line switches {switches:,}, single transfers {self._count:,}, with a warning {len(self._found):,}"

    def concerns(self) -> list[Concern]:
        return [*sorted(self._found, key=lambda concern: -concern.severity), *_reentry(self._scenario)]

    def _check(self, part: Scenario, tie: str) -> None:
        switches, short_pu, islands = part.line_switches, _at_limits(part)[0], _islands(part)
        for (_, opened), closed in single_transfers(part, {tie, *switches.name[switches.normally_closed]}):
            self._count += 1
            live, about = live_wires(part, closed).scenario, f"{quoted(tie)} closed and {quoted(opened)} open"
            try:
                (beyond_pu, v_pu, whens), texts = _at_limits(live), []
            except NoPowerFlow:
                self._found.append(Concern(TRANSFER, about, "the voltage collapses", 1.0))
                continue
            beyond_pu *= beyond_pu > short_pu + _WORSE_PU * (short_pu > 0)
            if beyond_pu.any():
                at, bus = np.unravel_index(beyond_pu.argmax(), beyond_pu.shape)
                reading = f"{quoted(part.buses.name[bus])} is at {v_pu[at, bus]:.3f} pu"
                texts.append(f"{whens[at]}, {reading} with every device of both feeders at its limit")
            if _islands(live) > islands:
                texts.append("some devices cannot reach the rest of their zone by radio; add links across the tie")
            if locked := _locked_regulators(live):
                texts.append(f"fed from behind with no reverse settings, so to be locked at neutral: {locked}")
            self._found += [Concern(TRANSFER, about, "; ".join(texts), float(beyond_pu.max()))] * bool(texts)


def _at_limits(scenario: Scenario) -> tuple[Array, Array, list[str]]:
    """For noon and evening: how far each bus stays out of band, its voltage, and the words for that weather."""
    noon, evening = ends_of_a_day(plant := Plant(scenario))
    cases = noon.case(-RATIO_LIMIT), evening.case(RATIO_LIMIT)
    high_pu, low_pu = v_pu = np.array([plant.network.at_rest(*case).v_pu for case in cases])
    beyond_pu = np.maximum([high_pu - plant.high_pu, plant.low_pu - low_pu], 0) * scenario.buses.watched
    return beyond_pu, v_pu, [noon.when, evening.when]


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
        kw, kvar, *weather = moment.case(RATIO_LIMIT)
        v_pu = plant.network.at_rest(kw * in_service, kvar * in_service, *weather).v_pu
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
