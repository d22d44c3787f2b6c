"""A scenario's devices in OpenDSS.

The feeder's own PVSystem and Storage get the sun and the set-points, and OpenDSS works out what they give, so that it
can disagree with fairvolt. Generators stand in for every other device.
"""

from collections.abc import Callable, Sequence

import numpy as np
from scipy import sparse

from fairvolt.grid.unbalanced.circuit import DEVICE_LOWEST_PU
from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.fleet import own_units
from fairvolt.opendss.rows import Rows
from fairvolt.opendss.syntax import joined, quoted
from fairvolt.opendss.wires import Wires
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.tables import rows_by_name
from fairvolt.units import Array

_AT_ANY_VOLTAGE = f"vminpu={DEVICE_LOWEST_PU} vmaxpu=2 model=1"
_ANY_DISPATCH = "dispmode=external %stored=50 %reserve=0 %idlingkw=0 %cutin=0 %cutout=0"  # the audit judges the charge
_ROUNDING = 1e-5
_INVERTER = "kva kvarmax kvarmaxabs effcurve %cutin %cutout varfollowinverter %pminnovars %pminkvarmax wattpriority"
_MAKE_UP = {
    "pvsystem": f"phases bus1 kv conn pmpp %pmpp temperature p-tcurve {_INVERTER} pfpriority balanced limitcurrent",
    "storage": f"phases bus1 kv conn kwrated %kwrated kwhrated {_INVERTER} pfpriority balanced limitcurrent",
}


class TwinInverters:
    def __init__(
        self,
        scenario: Scenario,
        feeder: Feeder,
        wires: Wires,
        wiring: sparse.csr_array,
        connection: Callable[[int], tuple[str, float]],
        raised: Sequence[str] = (),
    ) -> None:
        """`wiring` is (devices, the circuit's rows), and `connection` gives a row's bus and kV."""
        self._feeder, self._devices, self._connection = feeder, scenario.devices, connection
        self.own = _unchanged_inverters(scenario, feeder, wires, raised)
        self.replaced = [e.name for e in feeder.elements("pvsystem", "storage") if e.name not in self.own]
        for name in self.replaced:
            feeder.command(f"disable {feeder.in_command(name)}")
        self._panels = {
            element.name: (feeder.number("pmpp"), feeder.number("%pmpp")) for element in feeder.elements("pvsystem")
        }
        has_controls = any(feeder.elements("invcontrol")) or any(feeder.elements("invcontrol", enabled=False))
        self._in_command = {
            name: _made_anew(feeder, name, row) if has_controls else feeder.in_command(name)
            for name, row in self.own.items()
        }
        for name, element in self._in_command.items():
            feeder.command(f"edit {element} {_AT_ANY_VOLTAGE} {'' if name in self._panels else _ANY_DISPATCH}")
        stands_in = np.ones(len(self._devices))
        stands_in[list(self.own.values())] = 0
        self._wiring = sparse.csr_array(sparse.diags_array(stands_in) @ wiring)
        self._fed = np.unique(self._wiring.indices)
        self._has_generators = False

    def set_outputs(self, kw: Array, kvar: Array, sun: Array | float) -> None:
        irradiance, sun_kw = np.broadcast_to(sun, kw.shape), self._devices.sun_kw(sun)
        for name, row in self.own.items():
            settings = f"kw={kw[row]}"
            if name in self._panels:
                pmpp, cap = self._panels[name]
                if kw[row] < sun_kw[row] * (1 - _ROUNDING):
                    cap = min(cap, 100 * kw[row] / pmpp)
                settings = f"irradiance={irradiance[row]} %pmpp={cap}"
            self._feeder.command(f"edit {self._in_command[name]} {settings} kvar={kvar[row]}")
        self._set_generators((kw @ self._wiring)[self._fed], (kvar @ self._wiring)[self._fed])

    def _set_generators(self, kw: Array, kvar: Array) -> None:
        generators = self._feeder.dss.Generators
        if not self._has_generators:
            self._has_generators = True
            for row in self._fed:
                bus, kv = self._connection(row)
                self._feeder.command(
                    f"new generator.fairvolt_{row} phases=1 bus1={quoted(bus)} kv={kv} kw=0 kvar=0 "
                    f"status=fixed {_AT_ANY_VOLTAGE}"
                )
        for number, (p, q) in enumerate(zip(kw, kvar, strict=True), generators.Count() - len(kw) + 1):
            generators.Idx(number)
            generators.kW(p)
            generators.kvar(q)


def _made_anew(feeder: Feeder, name: str, row: int) -> str:
    """An inverter keeps the limit that an InvControl gave it, and so does one that is made `like` it."""
    kind, old = feeder.element(name).kind, feeder.in_command(name)
    settings = joined((key, value) for key in _MAKE_UP[kind].split() if (value := feeder.text(key)))
    feeder.command(f"disable {old}")
    feeder.command(f"new {kind}.fairvolt_{row} {settings}")
    return f"{kind}.fairvolt_{row}"


def _unchanged_inverters(scenario: Scenario, feeder: Feeder, wires: Wires, raised: Sequence[str]) -> dict[str, int]:
    """The devices' rows, by name, of those that have the place and the size that the feeder gives them."""
    if next(feeder.elements("pvsystem", "storage"), None) is None:
        return {}
    devices, rows = scenario.devices, Rows(wires)
    units, rewired = own_units(feeder, wires, rows)
    row_of = rows_by_name(devices.name)
    for event in scenario.events:
        if event.kind == "capacity" and event.fields["scale"] > 1:
            rewired += devices.name[event.devices].tolist()
    return {
        unit.name: row
        for unit in units
        if (row := row_of.get(unit.name)) is not None
        and unit.name not in rewired
        and unit.name not in raised
        and (scenario.buses.name[devices.bus[row]], devices.kind[row]) == (rows.all[unit.bus].name, unit.kind)
        and np.allclose([devices.kva[row], devices.kw[row]], [unit.kva, unit.kw])
    }
