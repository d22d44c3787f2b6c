"""OpenDSS's InvControl with the IEEE 1547-2018 defaults against fairvolt, on one imported feeder, fleet and weather.

    fairvolt import path/to/ieee8500/Run.dss --out ieee8500 --solar 2400 --batteries 600
    python benchmarks/invcontrol.py ieee8500

Both start from the same tap and capacitor positions with inverters at unity power factor, and run on one core.
InvControl steps at 1 Hz and only its `solve` calls are timed. fairvolt steps at 10 Hz and its whole command is timed:
start-up, record and audit. All other figures are worked out by the same code from one sample a second.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.errors import InputError
from fairvolt.grid.network import build_network
from fairvolt.grid.weather import Weather
from fairvolt.opendss.replay import StepperCount, out_of_band
from fairvolt.opendss.twin import Twin
from fairvolt.record.read import Record
from fairvolt.scenario.load import load_scenario
from fairvolt.units import BATTERY, KVAR_SHARE, SENSOR, SOLAR, TICKS_PER_S

VOLT_VAR = [1, 1, 0, 0, -1, -1]
CONTROL = [
    f"new xycurve.volt_var npts=6 xarray=[0.5 0.92 0.98 1.02 1.08 1.5] yarray={VOLT_VAR}",
    "new xycurve.volt_watt npts=4 xarray=[0.5 1.06 1.10 1.5] yarray=[1 1 0 0]",
    # A time constant of 2.17 s makes 90% of a change in the standard's 5 s.
    "new invcontrol.ieee1547 combimode=vv_vw vvc_curve1=volt_var voltwatt_curve=volt_watt voltage_curvex_ref=rated"
    " refreactivepower=varmax rateofchangemode=lpf lpftau=2.17 eventlog=no",
    "set mode=duty stepsize=1s number=1 controlmode=time maxcontroliter=200 tolerance=1e-4",
]


class Figures:
    def __init__(self, scenario):
        self.scenario, self.rows = scenario, []
        self.regulating = StepperCount(len(scenario.circuit["switch_name"]))

    def sample(self, v_pu, kvar, spilled_kw, steppers):
        devices = self.scenario.devices
        v_pu, powered = v_pu[self.scenario.buses.watched], devices.kind != SENSOR
        share, zone = kvar[powered] / (KVAR_SHARE * devices.kva[powered]), devices.zone[powered]
        near = sum((np.abs(share[zone == z] - np.median(share[zone == z])) <= 0.02).sum() for z in np.unique(zone))
        self.rows.append(
            (
                out_of_band(v_pu, self.scenario.band_pu),
                near / len(share),
                np.abs(kvar).sum(),
                spilled_kw,
                v_pu.min(),
                v_pu.max(),
            )
        )
        self.regulating.see(steppers[None])

    def summary(self, wall_s):
        out, near, kvar, spilled_kw, lowest, highest = np.transpose(self.rows)
        return {
            "wall s for a simulated s": f"{wall_s / len(out):.3f}",
            "seconds with a customer out of band": f"{(out > 0).sum()} of {len(out)}",
            "bus-seconds out of band": f"{out.sum():,.0f}",
            "of them, after the first 10 s": f"{out[10:].sum():,.0f}",
            "customers' range, pu": f"{lowest.min():.3f} to {highest.max():.3f}",
            "inverters within 2 points of their zone's median": f"{near.mean():.1%}",
            "seconds in which all are": f"{(near == 1).sum()} of {len(out)}",
            "kvarh": f"{kvar.sum() / 3600:,.1f}",
            "solar kWh curtailed": f"{spilled_kw.sum() / 3600:,.1f}",
            "tap and capacitor operations": f"{self.regulating.steps.sum()}",
        }


def declare_inverters(twin, scenario):
    devices, names = scenario.devices, []
    for row in range(len(devices)):
        members = twin.device_wiring[[row]].indices
        (bus, kv), phases = twin.connection(members[0]), len(members)
        if phases > 1:  # OpenDSS takes the kV of two phases, a split-phase service too, as that of three
            name, _, neutral = bus.split(".")
            bus = ".".join([name, *(twin.connection(member)[0].split(".")[1] for member in members)])
            delta = neutral in bus.split(".")[1:]
            bus, kv = (f"{bus} conn=delta", kv) if delta else (f"{bus}.{neutral}", kv * 3**0.5)
        kva, kw = devices.kva[row], devices.kw[row]
        common = f"phases={phases} bus1={bus} kv={kv} kva={kva} vminpu=0.7 vmaxpu=2 %cutin=0 %cutout=0"
        common += f" kvarmax={KVAR_SHARE * kva} kvarmaxabs={KVAR_SHARE * kva}"
        if devices.kind[row] == SOLAR:
            twin.feeder.command(f"new pvsystem.d{row} {common} pmpp={kw} irradiance=1 duty=sun")
        elif devices.kind[row] == BATTERY:
            twin.feeder.command(f"new storage.d{row} {common} kwrated={kw} kwhrated={devices.kwh[row]} %idlingkw=0")
        names.append({SOLAR: f"pvsystem.d{row}", BATTERY: f"storage.d{row}"}.get(devices.kind[row]))
    return names


def warm_up(feeder):
    """InvControl's filter starts at no power, which would be a sag of its own making. Nothing else may move."""

    def others_act(yes):
        feeder.command(f"edit xycurve.volt_var yarray={[int(yes) * y for y in VOLT_VAR]}")
        for kind in ("regcontrol", "capcontrol"):
            feeder.command(f"batchedit {kind}..* enabled={'yes' if yes else 'no'}")

    others_act(False)
    for _ in range(20):
        feeder.command("solve")
        feeder.dss.Solution.DblHour(0)
    others_act(True)


def run_invcontrol(scenario):
    twin, weather, figures = Twin(scenario), Weather(scenario), Figures(scenario)
    skies = [weather.at(tick) for tick in range(0, scenario.ticks, TICKS_PER_S)]
    if any(np.ptp(sun) for sun, *_ in skies):
        raise SystemExit("this benchmark needs the same sun on every device")
    feeder, is_solar = twin.feeder, scenario.devices.kind == SOLAR
    feeder.command(f"new loadshape.sun npts={len(skies)} sinterval=1 mult={[float(sun[0]) for sun, *_ in skies]}")
    if scenario.overrides:
        raise SystemExit("OpenDSS's own controls act here, so make the overrides in the feeder's files")
    for name in twin.inverters.own:
        feeder.command(f"disable {name}")
    names = declare_inverters(twin, scenario)
    for command in CONTROL:
        feeder.command(command)
    twin.set_steppers(build_network(scenario).steppers)
    twin.set_weather(*skies[0][1:])
    warm_up(feeder)
    wall_s, unsettled = 0.0, 0
    for sun, load, source_pu in skies:
        twin.set_weather(load, source_pu)
        began_s = time.perf_counter()
        try:
            feeder.command("solve")
        except InputError:
            unsettled += 1
        wall_s += time.perf_counter() - began_s
        kva = np.zeros(len(names), complex)
        for row, name in enumerate(names):
            if name:
                feeder.dss.Circuit.SetActiveElement(name)
                kva[row] = -complex(*feeder.dss.CktElement.TotalPowers())
        spilled_kw = np.maximum(sun * scenario.devices.kw - kva.real, 0) @ is_solar
        figures.sample(twin.read(), kva.imag, spilled_kw, twin.stepper_positions())
    return figures.summary(wall_s) | {"notes": f"{unsettled} steps unsettled"}


def run_fairvolt(folder, rule):
    with tempfile.TemporaryDirectory() as out:
        command = ["simulate", str(folder), "--out", out, "--control", rule, "--jobs", "1"]
        began_s = time.perf_counter()
        subprocess.run([sys.executable, "-m", "fairvolt", *command], stdout=subprocess.DEVNULL)
        wall_s = time.perf_counter() - began_s
        record = Record(out)
        scenario = record.scenario
        network, weather, figures = build_network(scenario), Weather(scenario), Figures(scenario)
        for block in record.blocks(record.regions()[0], TICKS_PER_S):
            kw, kvar, network.steppers = block.p_kw[0], block.q_kvar[0], block.steppers[0]
            spilled_kw = np.maximum(block.sun_kw[0] - kw, 0) @ (scenario.devices.kind == SOLAR)
            figures.sample(
                network.voltages(kw, kvar, *weather.at(block.first_tick)[1:]), kvar, spilled_kw, network.steppers
            )
        promises = json.loads(Path(out, "summary.json").read_text())["promises"]
    broken = [name for name, promise in promises.items() if not promise["kept"]]
    return figures.summary(wall_s) | {"notes": f"broken: {', '.join(broken) or 'none'}"}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scenario", type=Path, help="a folder from `fairvolt import`")
    parser.add_argument("--control", nargs="*", default=[DEFAULT_RULE], help="fairvolt's rules to run")
    args = parser.parse_args()
    columns = {"InvControl": run_invcontrol(load_scenario(args.scenario))}
    columns |= {f"fairvolt {rule}": run_fairvolt(args.scenario, rule) for rule in args.control}
    print("|", "|".join(["", *(f" {name} " for name in columns)]) + "|")
    print("|---" * (len(columns) + 1) + "|")
    for figure in columns["InvControl"]:
        print(f"| {figure} |", " | ".join(column[figure] for column in columns.values()), "|")


if __name__ == "__main__":
    main()
