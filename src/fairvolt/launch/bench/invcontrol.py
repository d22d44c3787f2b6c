"""OpenDSS's InvControl beside a rule of ours. Each side's figures come from one sample a second, by the same code."""

from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np

from fairvolt.grid.network import build_network
from fairvolt.grid.weather import Weather
from fairvolt.opendss.invcontrol import Second, seconds_under_invcontrol
from fairvolt.opendss.replay import StepperCount, out_of_band
from fairvolt.record.read import Record
from fairvolt.scenario.model import Scenario
from fairvolt.units import KVAR_SHARE, SENSOR, SOLAR, TICKS_PER_S


def under_invcontrol(scenario: Scenario) -> dict[str, str]:
    """It steps once a second, and only its solves are timed."""
    return _figures(scenario, seconds_under_invcontrol(scenario), 0.0)


def of_record(folder: Path, wall_s: float) -> dict[str, str]:
    record = Record(folder)
    return _figures(record.scenario, _recorded_seconds(record), wall_s)


def _recorded_seconds(record: Record) -> Iterator[Second]:
    scenario = record.scenario
    network, weather = build_network(scenario), Weather(scenario)
    for block in record.blocks(record.regions()[0], TICKS_PER_S):
        kw, kvar, network.steppers = block.p_kw[0], block.q_kvar[0], block.steppers[0]
        spilled_kw = np.maximum(block.sun_kw[0] - kw, 0) @ (scenario.devices.kind == SOLAR)
        yield Second(network.voltages(kw, kvar, *weather.at(block.first_tick)[1:]), kvar, spilled_kw, network.steppers)


def _figures(scenario: Scenario, seconds: Iterable[Second], wall_s: float) -> dict[str, str]:
    assert scenario.circuit is not None
    devices, regulating, rows = scenario.devices, StepperCount(len(scenario.circuit["switch_name"])), []
    powered = devices.kind < SENSOR
    zones = [devices.zone[powered] == zone for zone in np.unique(devices.zone[powered])]
    for second in seconds:
        v_pu, share = second.v_pu[scenario.buses.watched], second.kvar[powered] / (KVAR_SHARE * devices.kva[powered])
        near = sum((np.abs(share[zone] - np.median(share[zone])) <= 0.02).sum() for zone in zones) / max(len(share), 1)
        effort = np.abs(second.kvar).sum(), second.spilled_kw
        rows.append((out_of_band(v_pu, scenario.band_pu), near, *effort, v_pu.min(), v_pu.max(), not second.settled))
        regulating.see(second.steppers[None])
        wall_s += second.solve_s
    out, nearness, kvar, spilled_kw, lowest, highest, unsettled = np.transpose(rows)
    return {
        "wall s for a simulated s": f"{wall_s / len(out):.3g}",
        "seconds with a customer out of band": f"{(out > 0).sum()} of {len(out)}",
        "bus-seconds out of band": f"{out.sum():,.0f}",
        "of them, after the first 10 s": f"{out[10:].sum():,.0f}",
        "customers' range, pu": f"{lowest.min():.3f} to {highest.max():.3f}",
        "inverters within 2 points of their zone's median": f"{nearness.mean():.1%}",
        "seconds in which all are": f"{(nearness == 1).sum()} of {len(out)}",
        "kvarh": f"{kvar.sum() / 3600:,.1f}",
        "solar kWh curtailed": f"{spilled_kw.sum() / 3600:,.1f}",
        "tap and capacitor operations": f"{regulating.steps.sum()}",
        "steps that did not settle": f"{unsettled.sum():.0f}",
    }
