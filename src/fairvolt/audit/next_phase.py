"""Where promises 2 and 6 pull apart: a device on one phase pulls the next phase of its own service down."""

import numpy as np

from fairvolt.audit.conflicts import CLOSE_PU
from fairvolt.audit.plant import Plant
from fairvolt.audit.roster import NEVER
from fairvolt.audit.stretch import Voltages
from fairvolt.grid.block import Block
from fairvolt.scenario.imported import services
from fairvolt.units import Array

_TO_BLAME_PU = 0.004  # at its limit


class NextPhases:
    def __init__(self, plant: Plant) -> None:
        scenario, devices = plant.scenario, plant.scenario.devices
        self._plant, self._service, self._full_sun_kw = plant, services(scenario.buses), devices.sun_kw(1.0)
        phased = scenario.circuit is not None
        self._buses = np.flatnonzero(
            scenario.buses.watched & np.isin(self._service, self._service[devices.bus]) & phased
        )
        self._pullers: dict[int, tuple[Array, Array]] = {}
        self._held_at, self._held_kvar = np.full(len(devices), -NEVER), np.zeros(len(devices), np.float32)

    def feed(self, block: Block, voltages: Voltages, excuse_ticks: Array) -> Array | None:
        """(ticks, devices): whether a device is held. Once it is freed it has an excuse's time, if it gives no less."""
        held, ticks = self._at_the_brink(block, voltages), block.first_tick + np.arange(len(block))
        if not (held.any() or (self._held_at + excuse_ticks >= block.first_tick).any()):
            return None
        for at, tick in enumerate(ticks.tolist()):
            self._held_at[held[at]], self._held_kvar[held[at]] = tick, block.q_kvar[at, held[at]]
            held[at] = (tick <= self._held_at + excuse_ticks) & (block.q_kvar[at] >= self._held_kvar)
        return held

    def _at_the_brink(self, block: Block, voltages: Voltages) -> Array:
        """Control has harmed a customer whom it pulls, and who is under the band, or would be in another sun."""
        held, v_pu = np.zeros(block.p_kw.shape, bool), voltages.solved_pu[:, self._buses]
        harmed = v_pu < voltages.bare_pu[:, self._buses] - CLOSE_PU
        if not (harmed.any() and (block.cmd_kvar > 0).any()):
            return held
        for column in np.flatnonzero(harmed.any(axis=0)).tolist():
            rows, lead_per_kw = self._pulling(int(self._buses[column]))
            # What a device makes of its own voltage is right in one sun only, and a battery sees none.
            unseen_pu = block.sun_kw @ lead_per_kw - np.minimum(self._full_sun_kw @ lead_per_kw, 0)
            held[:, rows] |= harmed[:, [column]] & (v_pu[:, [column]] - unseen_pu < self._plant.low_pu)
        return held & (block.cmd_kw >= 0) & (block.cmd_kvar >= 0)

    def _pulling(self, bus: int) -> tuple[Array, Array]:
        """The devices of its service that pull it down, and (devices, those): how a kW lifts it more than them."""
        if bus not in self._pullers:
            plant, sites = self._plant, self._plant.scenario.devices.bus
            per_kw, per_kvar = plant.network.sensitivity(bus)
            kw, kvar = plant.table(np.ones(len(sites)), plant.soc_max, 0 * self._full_sun_kw).power(2.0)
            pulls = per_kw * kw + per_kvar * kvar < -_TO_BLAME_PU
            rows = np.flatnonzero(pulls & (self._service[sites] == self._service[bus]))
            leads = [per_kw - plant.network.sensitivity(site)[0] for site in sites[rows].tolist()]
            self._pullers[bus] = rows, np.reshape(leads, (len(rows), len(sites))).T
        return self._pullers[bus]
