"""The moments of a scenario at which its zones are pushed hardest, and what each could do about it then."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from fairvolt.audit.groups.grouping import DEADLINE_TICKS, Partition
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.physics.shocks import SHOCK_PU
from fairvolt.audit.physics.whatif import CORNERS
from fairvolt.commissioning.unboxed import unboxed_kvar
from fairvolt.grid.programs import Programs
from fairvolt.grid.weather import Weather
from fairvolt.scenario.earshot import has_radio
from fairvolt.scenario.keys import LEVELS
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICK_S, TICKS_PER_S, Array

# The sun and the load. A feeder's own load is taken as its peak.
ENDS_OF_A_DAY = {"at light load in full sun": (1.0, 0.25), "at the evening peak": (0.0, 1.0)}
# Line drop compensation holds each load at another voltage, so settings must suit these as well.
_OTHER_CORNERS = {"on a quiet night": (0.0, 0.25), "at the peak load in full sun": (1.0, 1.0)}
_MOMENTS = 24, 200
_BUS_MOMENTS = 700_000  # what is solved at most, so that a large scenario gets fewer moments


@dataclass(frozen=True)
class Moment:
    plant: Plant
    tick: int
    sky: tuple[Array, Array, Array]
    title: str = ""  # of a weather that is not the scenario's own
    job_kw: Array | float = 0.0
    unboxed_kvar: Array | float = 0.0

    @property
    def when(self) -> str:
        return self.title or f"at {self.tick * TICK_S:g} s"

    def case(self, ratio: Array | float) -> tuple[Array, Array, Array, Array]:
        """What the network is asked with each device at its ratio, and the batteries as they start."""
        scenario, (sun, load, source_pu), whole = self.plant.scenario, self.sky, np.ones(1)
        sun_kw = scenario.devices.sun_kw(sun)
        table = self.plant.table(whole, scenario.devices.soc, sun_kw, np.asarray(self.job_kw))
        kw, kvar = self.plant.output(*table.power(ratio * has_radio(scenario)), sun_kw, whole, self.job_kw)
        return kw, kvar + self.unboxed_kvar, load, source_pu

    def voltages(self, ratio: Array | float) -> Array:
        """Leading axes of `ratio` batch."""
        return self.plant.network.voltages(*self.case(ratio))


def moments_of(plant: Plant, ticks: list[int] | None = None) -> list[Moment]:
    """At these rising ticks, or else wherever the weather turns."""
    weather = Weather(plant.scenario)
    moments = [Moment(plant, tick, weather.at(tick)) for tick in ticks or _turning_points(plant.scenario)]
    if not plant.has_jobs:
        return moments
    programs = Programs(plant.scenario)
    return [replace(each, job_kw=programs.at_first_charge_kw(each.tick, *each.sky[:2])) for each in moments]


def corners_of_a_year(plant: Plant) -> list[Moment]:
    """A feeder's settings stay while the weather changes, so they must suit these whatever the scenario shows."""
    return _steady(plant, ENDS_OF_A_DAY | _OTHER_CORNERS)


def ends_of_a_day(plant: Plant) -> list[Moment]:
    return _steady(plant, ENDS_OF_A_DAY)


def _steady(plant: Plant, weathers: dict[str, tuple[float, float]]) -> list[Moment]:
    scenario = plant.scenario
    devices, buses = np.ones(len(scenario.devices)), np.ones(len(scenario.buses))
    return [
        Moment(plant, 0, (sun * devices, load * buses, scenario.source_pu * buses), title)
        for title, (sun, load) in weathers.items()
    ]


@dataclass(frozen=True)
class Strain:
    """A moment at which some groups are further out of band than at any other, or span more of it."""

    moment: Moment
    bare_pu: Array  # without control
    groups: Array
    sudden: Array  # for each group: the run opens this way, or a shock has just brought it about

    @cached_property
    def outputs(self) -> Array:
        """(CORNERS, 2, devices): the kW and kvar that each device adds at each ratio."""
        return np.stack(self.moment.case(CORNERS[:, None])[:2], axis=1) - self.moment.case(0.0)[:2]


def hardest_moments(plant: Plant, buses: Partition) -> list[Strain]:
    """`buses` sorts the buses into groups."""
    moments = moments_of(plant)
    bare = np.stack([moment.voltages(0.0).astype(np.float32) for moment in moments])
    lowest, highest = buses.reduce(np.minimum, bare), buses.reduce(np.maximum, bare)
    out = (lowest < plant.low_pu) | (highest > plant.high_pu)
    chosen = np.zeros_like(out)
    for badness in (-lowest, highest, highest - lowest):
        chosen[np.where(out, badness, -np.inf).argmax(axis=0), np.arange(len(buses))] = True
    strains = []
    for i in np.flatnonzero((chosen & out).any(axis=1)):
        recent = moments[i].tick - moments[i - 1].tick <= DEADLINE_TICKS
        sudden = (i == 0) | (recent & (buses.reduce(np.maximum, abs(bare[i] - bare[i - 1])) > SHOCK_PU))
        strains.append(Strain(moments[i], bare[i], np.flatnonzero(chosen[i] & out[i]), sudden))
    return strains


def with_own_curves(strain: Strain, buses: Partition) -> Strain:
    """Inverters with no box give the vars that they would once their zone was back at the edge of the band."""
    plant, scenario = strain.moment.plant, strain.moment.plant.scenario
    if not (scenario.own_curve * ~has_radio(scenario)).any():
        return strain
    zone, v_pu = scenario.devices.zone, plant.network.at_devices(strain.bare_pu)
    is_low, is_high = (np.isin(zone, zone[is_out]) for is_out in (v_pu < plant.low_pu, v_pu > plant.high_pu))
    kvar = np.zeros(len(zone))
    for injects, rows in ((True, is_low & ~is_high), (False, is_high & ~is_low)):
        if rows.any():
            kvar[rows] = unboxed_kvar(scenario, plant.network, strain.bare_pu, zone, is_low=injects)[rows]
    bare_pu = (moment := replace(strain.moment, unboxed_kvar=kvar)).voltages(0.0).astype(np.float32)
    out = (buses.reduce(np.minimum, bare_pu) < plant.low_pu) | (buses.reduce(np.maximum, bare_pu) > plant.high_pu)
    return Strain(moment, bare_pu, strain.groups[out[strain.groups]], strain.sudden)


def _turning_points(scenario: Scenario) -> list[int]:
    """The weather is linear between these ticks, so its extremes lie on them. Peaks are the last to be thinned."""
    peaks, bends = [np.array([0, scenario.ticks - 1])], [np.zeros(1)]
    for event in scenario.events:
        if event.kind in LEVELS:
            t_s, value = np.transpose(event.fields.get("profile", [(event.fields.get("over_s", 0), 0)]))
            ticks = event.tick + np.r_[-1, np.ceil(t_s * TICKS_PER_S).clip(0)]
            within = np.flatnonzero(ticks[1:] < scenario.ticks)
            for knot in within[[value[within].argmin(), value[within].argmax()]] if len(within) else ():
                peaks.append(ticks[knot : knot + 2])
            bends.append(np.r_[event.tick, ticks])
    fewest, most = _MOMENTS
    room = fewest if scenario.circuit else np.clip(_BUS_MOMENTS // len(scenario.buses), fewest, most)
    chosen = np.empty(0, int)
    for parts in (peaks, bends):
        points = np.setdiff1d(np.concatenate(parts).clip(0, scenario.ticks - 1).astype(int), chosen)
        evenly = np.linspace(0, len(points) - 1, min(len(points), room - len(chosen))).round().astype(int)
        chosen = np.union1d(chosen, points[evenly])
    return chosen.tolist()
