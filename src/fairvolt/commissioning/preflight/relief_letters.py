"""How many letters each radio sends for the relief of full lines and transformers."""

import numpy as np

from fairvolt.audit.physics.plant import Plant
from fairvolt.commissioning.bottlenecks import commission_bottlenecks
from fairvolt.commissioning.preflight.weather import Moment
from fairvolt.control.relief.duties import Duties
from fairvolt.control.relief.flows import Flows
from fairvolt.control.relief.need import FULL
from fairvolt.control.settings import Duty, blank_settings
from fairvolt.grid import hardware
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.units import TICK_S, Array

# In a round, as measured: journal/decisions/relief-of-full-wires.md
_ON_A_TRUNK, _ELSEWHERE = 0.5, 1.5  # from each radio that takes part
_GUARD_PU = 0.012
_PATIENCE_S = 60  # at least, before an estimate claims


def letters_per_s(plant: Plant, moments: list[Moment]) -> Array:
    """In the mean of those moments. It takes a zone that is near the top of the band to use all its headroom."""
    scenario, settings = plant.scenario, blank_settings(len(plant.scenario.devices))
    if isinstance(plant.network, UnbalancedNetwork):
        settings["enrolled"], settings["most_spill"] = scenario.enrolled_at_start, hardware.most_spill(scenario)
        commission_bottlenecks(scenario, plant.network, settings)
    if not len((table := Duties(settings)).rows):
        return np.zeros(len(settings))
    is_metered = np.isin(table.element, table.element[table.role == Duty.METERS])
    are_full = [_are_full(table, each) & (is_metered | (each.tick * TICK_S > _PATIENCE_S)) for each in moments]
    in_a_round = np.where(table.is_trunk, _ON_A_TRUNK, _ELSEWHERE)
    in_a_round *= table.role != Duty.ESTIMATES_ALONE
    return np.bincount(table.rows, np.mean(are_full, axis=0) * in_a_round / table.round_s, len(settings))


def _are_full(table: Duties, moment: Moment) -> Array:
    devices = moment.plant.scenario.devices
    v_pu, sun = moment.voltages(0.0)[devices.bus], np.mean(moment.sky[0], keepdims=True)
    ratio = -1.0 * np.isin(devices.zone, devices.zone[v_pu > moment.plant.high_pu - _GUARD_PU])[table.rows]
    return np.asarray(abs(Flows.of(table.flows).fed(sun, v_pu[table.rows], ratio, ratio)) > FULL * v_pu[table.rows])
