"""Finds the devices that pull another phase of their own service down, by more than the fleet lifts it."""

import numpy as np

from fairvolt.control.command.next_phase import MOST_HARM_PU
from fairvolt.control.settings import NOBODY, TELLING_ROOFS
from fairvolt.grid.network import Network
from fairvolt.scenario.imported import services
from fairvolt.scenario.model import Scenario
from fairvolt.table import reach
from fairvolt.units import Array

_LEAST_PULL_PU = 0.004
_LEAST_SAG_PU = 0.01
_NEAR_ROOF_PU = 0.001  # those that move a lead less are far off, where their phases cancel


def commission_next_phases(
    scenario: Scenario, network: Network, settings: Array, unloaded_pu: Array, loaded_pu: Array
) -> None:
    """`loaded_pu` has each bus's voltage under load and with no control, in the dark and in full sun."""
    devices, service = scenario.devices, services(scenario.buses)
    table = reach(devices.kind, devices.kva, devices.kw, devices.kwh, devices.kwh, 0 * devices.kw)  # at any charge
    kw, kvar = table.power(np.c_[[1.0, 2.0]])
    kvar = np.minimum(kvar, devices.kvar_inject)
    lifted_pu = network.response(kw, kvar)  # (headroom and limit, buses)
    least_pu = lifted_pu.min(axis=0) * (scenario.buses.watched & np.isin(service, service[devices.bus]))
    harmed = np.flatnonzero(least_pu < -MOST_HARM_PU / 2)
    for bus in harmed[np.argsort(-least_pu[harmed])].tolist():  # a device keeps the worst
        per_kw, per_kvar = network.sensitivity(bus)
        pull_pu = -per_kw * kw - per_kvar * kvar
        own_pull_pu = pull_pu[1] * (service[devices.bus] == service[bus])
        # A weak one cannot tell whether a strong one pulls now, so the strong one holds back for both.
        rows = np.flatnonzero(own_pull_pu > max(_LEAST_PULL_PU, own_pull_pu.max() / 2))
        together_pu = pull_pu[:, rows].sum(axis=1)
        helped_pu = lifted_pu[:, bus] + together_pu
        gap_pu = (loaded_pu[:, bus] - loaded_pu[:, scenario.buses.watched].min(axis=1)).min()
        sag_pu = max(unloaded_pu[bus] - loaded_pu[0, bus], _LEAST_SAG_PU)
        settings["next_phase_gap"][rows] = unloaded_pu[bus], gap_pu / sag_pu
        for row, own in zip(rows.tolist(), devices.bus[rows].tolist(), strict=True):
            own_per_kw, own_per_kvar = network.sensitivity(own)
            rise_pu = (own_per_kw * kw + own_per_kvar * kvar)[1, rows].sum()
            worst_sun_pu = _name_roofs(scenario, settings, row, (per_kw - own_per_kw) * devices.sun_kw(1.0))
            by_vars_pu = np.c_[per_kvar, per_kvar - own_per_kvar] * kvar[1, :, None]
            by_vars_pu[rows] = 0  # those hold back by themselves
            named = settings["next_phase_roofs"][row]
            settings["next_phase_vars_pu"][row] = (named[:, None] == devices.id) @ by_vars_pu
            lead_pu = loaded_pu[0, bus] - loaded_pu[0, own] + worst_sun_pu
            lead_pu += helped_pu[1] - (lifted_pu[1, own] - rise_pu)
            many = together_pu[1] / pull_pu[1, row]  # it takes the others that pull to do as it does
            pulls = -many * per_kw[row], -many * per_kvar[row], rise_pu / together_pu[1] * loaded_pu[0, own]
            settings["next_phase_pu"][row] = *pulls, *np.diff(helped_pu, prepend=0), lead_pu


def _name_roofs(scenario: Scenario, settings: Array, row: int, by_roof_pu: Array) -> float:
    """`by_roof_pu` is what each roof's full sun adds to the lead. Returns what the worst clouds would leave of that."""
    devices, near = scenario.devices, abs(by_roof_pu) > _NEAR_ROOF_PU
    heard = np.union1d(scenario.links[(scenario.links == row).any(axis=1)], [row]).astype(np.intp)
    unclipped = devices.kw <= np.minimum(devices.kw_max, devices.kva)  # or its news would understate its pull
    heard = heard[near[heard] & unclipped[heard] & (devices.zone[heard] == devices.zone[row])]
    named = heard[np.argsort(-abs(by_roof_pu[heard]))][:TELLING_ROOFS]
    apart_pu = np.r_[by_roof_pu[near], by_roof_pu[~near].sum()]
    settings["next_phase_roofs"][row] = np.r_[devices.id[named], [NOBODY] * (TELLING_ROOFS - len(named))]
    sun_pu = settings["next_phase_sun_pu"][row]
    sun_pu[:], sun_pu[: len(named)] = 0, by_roof_pu[named]
    sun_pu[-1] = abs(apart_pu).sum() - abs(by_roof_pu[named]).sum()
    return float(np.minimum(apart_pu, 0).sum())
