"""Promise 6: a run is no worse than no control, for the buses, the wires or the owners of the sun."""

from dataclasses import replace

import numpy as np

from fairvolt.audit.groups.grouping import DEADLINE_TICKS
from fairvolt.audit.harm.futile_spills import FutileSpills
from fairvolt.audit.harm.most_spill import MostSpill
from fairvolt.audit.harm.overloads import Overloads
from fairvolt.audit.harm.recharge import Recharges
from fairvolt.audit.harm.spills import Spills
from fairvolt.audit.harm.time_out import TimeOut
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.results.tally import Breach, Tally, names
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.units import TICKS_PER_S, Array

PUSHED_PU = 0.01


class Harm:
    lasting = ("_beside_no_control",)

    def __init__(self, plant: Plant) -> None:
        self.tally = tally = Tally()
        self._plant, self._spills, self._recharges = plant, Spills(plant, tally), Recharges(plant, tally, PUSHED_PU)
        self._most_spill = MostSpill(plant, tally)
        self._beside_no_control = _BesideNoControl(plant, tally)

    def feed(self, stretch: Stretch, last_shock: Array, last_weather_shock: Array, undone_job_kw: Array) -> None:
        """`undone_job_kw` is what each job would give besides, had control left its charge alone."""
        self.tally.exercised |= stretch.commanded
        if stretch.voltages.any_out:
            self._check_pushed(stretch, last_weather_shock, undone_job_kw)
        self._spills.feed(stretch)
        self._most_spill.feed(stretch)
        self._recharges.feed(stretch)
        self._beside_no_control.feed(stretch, last_shock, self._spills, undone_job_kw)

    def _check_pushed(self, stretch: Stretch, last_shock: Array, undone_job_kw: Array) -> None:
        plant, voltages = self._plant, stretch.voltages
        low_pu, high_pu = plant.low_pu - PUSHED_PU, plant.high_pu + PUSHED_PU
        buses = np.flatnonzero((voltages.lowest_pu < low_pu) | (voltages.highest_pu > high_pu))
        if not len(buses):
            return
        v_pu, unaided_pu, zone = voltages.solved_pu[:, buses], stretch.unaided_pu[:, buses], plant.zone_of_bus[buses]
        if not stretch.unaided and undone_job_kw.any():  # whichever lies further from the side on which the bus is out
            undone_pu = plant.network.response(undone_job_kw, 0 * undone_job_kw)[buses]
            unaided_pu = unaided_pu + undone_pu * ((undone_pu > 0) == (v_pu < plant.middle_pu))
        wrong = (v_pu < low_pu) & (unaided_pu >= plant.low_pu) | (v_pu > high_pu) & (unaided_pu <= plant.high_pu)
        wrong &= stretch.ticks[:, None] - last_shock[:, zone] >= DEADLINE_TICKS
        for number in np.unique(zone[wrong.any(axis=0)]).tolist():
            own = wrong & (zone == number)
            at = int(own.any(axis=1).argmax())
            worst_first = np.flatnonzero(own[at])[np.argsort(-abs(v_pu[at, own[at]] - plant.middle_pu))]
            worst = worst_first[0]
            detail = f"it is at {v_pu[at, worst]:.4f} pu, and would be at {unaided_pu[at, worst]:.4f} without control"
            title = plant.scenario.zones[number] if number >= 0 else ""
            bus_names = names(plant.scenario.buses.name, buses[worst_first])
            breach = Breach("pushed out of band", stretch.ticks[at].item() / TICKS_PER_S, detail, title, title)
            unseen = stretch.misled[plant.nearest[buses[own.any(axis=0)]]].all() and number >= 0
            breach = replace(breach, buses=bus_names, bus_count=len(worst_first))
            self.tally.add(replace(breach, out_of_reach="unseen" if unseen else None), int(own.sum()))


class _BesideNoControl:
    """The rules that hold a run against no control over minutes."""

    lasting = ("_time_out", "_futile_spills", "_overloads")

    def __init__(self, plant: Plant, tally: Tally) -> None:
        self._time_out, self._futile_spills = TimeOut(plant, tally), FutileSpills(plant, tally)
        self._overloads = Overloads(plant.elements, tally)

    def feed(self, stretch: Stretch, last_shock: Array, spills: Spills, undone_job_kw: Array) -> None:
        self._time_out.feed(stretch, last_shock, undone_job_kw)
        if not (unaided := stretch.unaided):
            return
        if stretch.block.steppers.size:
            self._futile_spills.feed(stretch, unaided, spills)
        if stretch.stress and unaided.stress:
            self._overloads.feed(stretch, stretch.stress.loading, unaided.stress.loading)
