"""A run's recorded outputs and stepper positions, played again in OpenDSS."""

from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.errors import InputError
from fairvolt.grid.customers import Customers, Enrollment
from fairvolt.grid.live_network import LiveNetwork
from fairvolt.grid.weather import Weather
from fairvolt.opendss.accuracy import TOLERANCE_PU
from fairvolt.opendss.engine import NoSolution
from fairvolt.opendss.twin import Twin
from fairvolt.record.read import Record
from fairvolt.units import TICKS_PER_S, Array


@dataclass
class WorstError:
    pu: float = 0.0
    at: str = ""
    t_s: float = 0.0

    def see(self, errors: Array, names: Array, tick: int) -> None:
        errors = np.nan_to_num(np.abs(errors), nan=np.inf)
        if errors.max(initial=0) > self.pu:
            self.pu, self.at, self.t_s = float(errors.max()), names[errors.argmax()], tick / TICKS_PER_S


class StepperCount:
    """Steps of each regulator and capacitor, and how often a step undid the one before."""

    def __init__(self, count: int) -> None:
        self.steps, self.reversals, self._heading = np.zeros((3, count), int)
        self._last: Array | None = None

    def see(self, positions: Array) -> None:
        """(ticks, steppers)"""
        moves = np.diff(positions, axis=0, prepend=positions[:1] if self._last is None else self._last)
        for move in moves[moves.any(axis=1)]:
            self.steps += np.abs(move)
            self.reversals += move * self._heading < 0
            self._heading = np.where(move != 0, np.sign(move), self._heading)
        self._last = positions[-1:]


def replay(folder: Path, master: Path | None = None, every_ticks: int = TICKS_PER_S) -> dict[str, Any]:
    """Holds OpenDSS's voltages against those in the record, and against the model's at every customer."""
    record = Record(folder)
    scenario = record.scenario
    twin = Twin(scenario, master, raised=_raised(record))
    live, weather = LiveNetwork(scenario), Weather(scenario)
    served, enrollment = Customers(scenario), Enrollment(scenario)
    customers = served.region.buses.watched
    at_devices, at_customers, regulating = WorstError(), WorstError(), StepperCount(len(live.network.steppers))
    ticks, ours_out, theirs_out, lowest, highest = [], [], [], np.inf, 0.0
    unsolved = 0
    for block in record.blocks(record.regions()[0]):
        regulating.see(block.steppers)
        for at in range(-block.first_tick % every_ticks, len(block), every_ticks):
            tick = block.first_tick + at
            sun, load, source_pu = weather.at(tick)
            state = block.p_kw[at].astype(float), block.q_kvar[at].astype(float), load, source_pu
            served.admit(enrollment.has_begun(block, at))
            network, watched = live.at(tick), customers & ~live.wires.dead
            twin.set_switches(live.switchgear.closed)
            network.steppers = block.steppers[at]
            ours = network.voltages(*state)
            try:
                twin.voltages(*state, block.steppers[at], sun)
            except NoSolution:
                unsolved += 1
                continue
            theirs = twin.solution_near(ours)
            at_devices.see(block.v_pu[at] - network.at_devices(theirs), scenario.devices.name, tick)
            at_customers.see((ours - theirs)[customers], scenario.buses.name[customers], tick)
            ticks.append(tick)
            ours_out.append(out_of_band(ours[watched], scenario.band_pu))
            theirs_out.append(out_of_band(theirs[watched], scenario.band_pu))
            lowest, highest = theirs[watched].min(initial=lowest), theirs[watched].max(initial=highest)
    if not ticks:
        raise InputError(f"{folder}: the record holds no instant that OpenDSS can solve")
    lasting_s = np.diff(ticks, append=max(record.info.get("ticks", 0), ticks[-1] + 1)) / TICKS_PER_S
    return {
        "format": 2,
        "confirmed": max(at_devices.pu, at_customers.pu) <= TOLERANCE_PU,
        "instants": len(ticks),
        "unsolved_instants": unsolved,
        "inverters": {"own": list(twin.inverters.own), "stood_in_for": twin.inverters.replaced},
        "device_error": asdict(at_devices),
        "customer_error": asdict(at_customers),
        "lowest_pu": float(lowest),
        "highest_pu": float(highest),
        "out_of_band_bus_s": {"fairvolt": float(lasting_s @ ours_out), "opendss": float(lasting_s @ theirs_out)},
        "switches": {
            name: {"steps": int(steps), "reversals": int(reversals)}
            for name, steps, reversals in zip(
                twin.circuit.switch_name.tolist(), regulating.steps, regulating.reversals, strict=True
            )
        },
    }


def _raised(record: Record) -> list[str]:
    """By the ratings in force, since not every client logs its requests."""
    region = record.regions()[0]
    raised = np.zeros(len(region.devices), bool)
    for _, scale in record.signal(region, "scale"):
        raised[: scale.shape[1]] |= (scale > 1).any(axis=0)
    return region.devices.name[raised].tolist()


def out_of_band(v_pu: Array, band_pu: tuple[float, float]) -> int:
    return int(((v_pu < band_pu[0]) | (v_pu > band_pu[1])).sum())
