"""An imported feeder, fleet and weather under OpenDSS's own InvControl, with the defaults of IEEE 1547-2018."""

import time
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fairvolt.errors import InputError
from fairvolt.grid.network import build_network
from fairvolt.grid.weather import Weather
from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.twin import Twin
from fairvolt.scenario.model import Scenario
from fairvolt.units import BATTERY, KVAR_SHARE, SOLAR, TICKS_PER_S, Array

_VOLT_VAR = [1, 1, 0, 0, -1, -1]
_CONTROL = [
    f"new xycurve.volt_var npts=6 xarray=[0.5 0.92 0.98 1.02 1.08 1.5] yarray={_VOLT_VAR}",
    "new xycurve.volt_watt npts=4 xarray=[0.5 1.06 1.10 1.5] yarray=[1 1 0 0]",
    # A time constant of 2.17 s makes 90% of a change in the standard's 5 s.
    "new invcontrol.ieee1547 combimode=vv_vw vvc_curve1=volt_var voltwatt_curve=volt_watt voltage_curvex_ref=rated"
    " refreactivepower=varmax rateofchangemode=lpf lpftau=2.17 eventlog=no",
    "set mode=duty stepsize=1s number=1 controlmode=time maxcontroliter=200 tolerance=1e-4",
]
_AT_REST = ["edit invcontrol.ieee1547 rateofchangemode=inactive", "set controlmode=static"]


class Second(NamedTuple):
    v_pu: Array
    kvar: Array
    spilled_kw: float
    steppers: Array
    solve_s: float = 0.0
    settled: bool = True


def seconds_under_invcontrol(scenario: Scenario, at_rest: bool = False) -> Iterator[Second]:
    """It starts from the tap and capacitor positions that `simulate` has, with inverters at unity power factor.

    `at_rest` lets every control settle in each second, as in a yearly study, so that a second can stand for any time.
    """
    weather = Weather(scenario)
    skies = [weather.at(tick) for tick in range(0, scenario.ticks, TICKS_PER_S)]
    if any(np.ptp(sun) for sun, *_ in skies):
        raise InputError(f"{scenario.name}: the comparison with InvControl needs the same sun on every device")
    if scenario.overrides:
        raise InputError(
            f"{scenario.name}: OpenDSS's own controls act here, so make the overrides in the feeder's files"
        )
    twin = Twin(scenario)
    feeder, is_solar = twin.feeder, scenario.devices.kind == SOLAR
    feeder.command(f"new loadshape.sun npts={len(skies)} sinterval=1 mult={[float(sun[0]) for sun, *_ in skies]}")
    for own in twin.inverters.own:
        feeder.command(f"disable {own}")
    names = _declare_inverters(twin, scenario)
    for command in _CONTROL:
        feeder.command(command)
    twin.set_steppers(build_network(scenario).steppers)
    twin.set_weather(*skies[0][1:])
    _warm_up(feeder)
    for command in _AT_REST * at_rest:
        feeder.command(command)
    for sun, load, source_pu in skies:
        twin.set_weather(load, source_pu)
        began_s, settled = time.perf_counter(), True
        try:
            feeder.command("solve")
        except InputError:
            settled = False
        solve_s, kva = time.perf_counter() - began_s, np.zeros(len(names), complex)
        for row, name in enumerate(names):
            if name:
                feeder.dss.Circuit.SetActiveElement(name)
                kva[row] = -complex(*feeder.dss.CktElement.TotalPowers())
        spilled_kw = np.maximum(sun * scenario.devices.kw - kva.real, 0) @ is_solar
        yield Second(twin.read(), kva.imag, spilled_kw, twin.stepper_positions(), solve_s, settled)


def _declare_inverters(twin: Twin, scenario: Scenario) -> list[str | None]:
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


def _warm_up(feeder: Feeder) -> None:
    """InvControl's filter starts at no power, which would be a sag of its own making. Nothing else may move."""

    def others_act(yes: bool) -> None:
        feeder.command(f"edit xycurve.volt_var yarray={[int(yes) * y for y in _VOLT_VAR]}")
        for kind in ("regcontrol", "capcontrol"):
            feeder.command(f"batchedit {kind}..* enabled={'yes' if yes else 'no'}")

    others_act(False)
    for _ in range(20):
        feeder.command("solve")
        feeder.dss.Solution.DblHour(0)
    others_act(True)
