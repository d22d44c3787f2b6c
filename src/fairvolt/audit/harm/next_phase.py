"""Where promises 2 and 6 pull apart: a device on one phase pulls the next phase of its own service down."""

from collections import deque
from dataclasses import dataclass

import numpy as np

from fairvolt.audit.fairness.ratio_table import TOLERANCE, VAR_SHARE
from fairvolt.audit.fairness.ratios import table_kw
from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.harm.promise import PUSHED_PU
from fairvolt.audit.physics.plant import EXCUSE_TICKS, SILENT_TICKS, Plant
from fairvolt.audit.stream.stretch import Voltages
from fairvolt.audit.voltage.conflicts import CLOSE_PU
from fairvolt.grid.block import Block
from fairvolt.scenario.graphs import pieces
from fairvolt.scenario.imported import services
from fairvolt.units import Array

_TO_BLAME_PU = 0.004  # at its limit
_UNTOLD_PU = 0.01  # with no meter there, a device cannot tell a customer who is this far out from one who is just in


@dataclass(frozen=True)
class _Pullers:
    """The devices of a customer's service that pull it down."""

    rows: Array
    pu_per_unit: Array  # (kW and kvar, rows)
    limit_pu: Array  # how far each pulls at its limit
    lead_per_kw: Array  # (devices, rows): how a kW lifts the customer more than them

    def as_much_again_pu(self, given: Array) -> Array:
        """(ticks, rows): the further pull if one gave twice as much, and the others added that share of their limits.

        `given` is (kW and kvar, ticks, devices).
        """
        pull_pu = (given[..., self.rows] * self.pu_per_unit[:, None]).sum(axis=0)
        left_pu = (self.limit_pu - pull_pu).clip(0)
        added_pu = np.minimum((pull_pu / self.limit_pu)[..., None] * self.limit_pu, left_pu[:, None])
        return pull_pu + added_pu.sum(axis=-1, where=~np.eye(len(self.rows), dtype=bool))


class NextPhases:
    def __init__(self, plant: Plant) -> None:
        scenario, devices = plant.scenario, plant.scenario.devices
        self._plant, self._service, self._full_sun_kw = plant, services(scenario.buses), devices.sun_kw(1.0)
        self.note_wires()
        self._mesh = pieces(scenario.links, len(devices))  # no news leaves one
        self._recent_suns: deque[tuple[int, Array]] = deque()
        self._held_at, self._held_kvar = np.full(len(devices), -NEVER), np.zeros(len(devices), np.float32)

    def note_wires(self) -> None:
        scenario = self._plant.scenario
        has_device = np.isin(self._service, self._service[scenario.devices.bus])
        self._buses = np.flatnonzero(scenario.buses.watched & has_device & (scenario.circuit is not None))
        self._pullers: dict[int, _Pullers] = {}

    def feed(self, block: Block, voltages: Voltages, excuse_ticks: Array) -> Array | None:
        """(ticks, devices): whether a device is held. Once it is freed it has an excuse's time, if it gives no less."""
        if not len(self._buses):
            return None
        self._recent_suns.append((block.first_tick, block.sun_kw[0].copy()))
        while self._recent_suns[0][0] < block.first_tick - EXCUSE_TICKS:
            self._recent_suns.popleft()
        held, ticks = self._at_the_brink(block, voltages), block.first_tick + np.arange(len(block))
        if not (held.any() or (self._held_at + excuse_ticks >= block.first_tick).any()):
            return None
        least_kvar = block.q_kvar - TOLERANCE * VAR_SHARE * self._plant.kva  # its meter's noise moves it
        for at, tick in enumerate(ticks.tolist()):
            self._held_at[held[at]], self._held_kvar[held[at]] = tick, least_kvar[at, held[at]]
            held[at] = (tick <= self._held_at + excuse_ticks) & (block.q_kvar[at] >= self._held_kvar)
        return held

    def _at_the_brink(self, block: Block, voltages: Voltages) -> Array:
        """Control has harmed a customer whom it pulls, so that a step too small for a shock would break promise 6."""
        held, v_pu = np.zeros(block.p_kw.shape, bool), voltages.solved_pu[:, self._buses]
        bare_pu, low_pu = voltages.bare_pu[:, self._buses], self._plant.low_pu
        harmed = v_pu < bare_pu - CLOSE_PU
        if not (harmed.any() and (block.cmd_kvar > 0).any()):
            return held
        lowest_pu = voltages.bare_pu[:, self._plant.scenario.buses.watched].min(axis=1, keepdims=True)
        given = np.array([table_kw(self._plant, block)[0], block.q_kvar])
        for column in np.flatnonzero(harmed.any(axis=0)).tolist():
            pullers = self._pulling(int(self._buses[column]))
            rows, harm_pu = pullers.rows, bare_pu[:, column, None] - v_pu[:, column, None]
            # What others leave of promise 6's margin is safe in any sun. It must use half: no meter tells it more.
            spent = harmed[:, column, None] & (harm_pu + pullers.as_much_again_pu(given) > PUSHED_PU)
            if not np.count_nonzero(spent):
                continue
            lower_pu, higher_pu = self._unseen_pu(block, rows, pullers.lead_per_kw)
            # One who is out of band anyway is harmed only by becoming the lowest of all.
            edge_pu = np.where(bare_pu[:, column, None] + higher_pu > low_pu - _UNTOLD_PU, low_pu, lowest_pu)
            held[:, rows] |= spent & (v_pu[:, column, None] + lower_pu < edge_pu)
        return held & (block.cmd_kw >= 0) & (block.cmd_kvar >= 0)

    def _unseen_pu(self, block: Block, rows: Array, lead_per_kw: Array) -> tuple[Array, Array]:
        """(ticks, rows): how much lower and higher that customer may be, in any sun that a device may believe in.

        A battery sees none, and must be told by a roof. That takes as long as any news, and needs a path by radio.
        """
        told_per_kw = lead_per_kw * (self._mesh[:, None] == self._mesh[rows])
        believed_pu = np.array([sun_kw for _, sun_kw in self._recent_suns]) @ told_per_kw
        beyond_pu = self._full_sun_kw[:, None] * (lead_per_kw - told_per_kw)
        now_pu, full_pu = block.sun_kw @ lead_per_kw, self._full_sun_kw @ told_per_kw
        untold = block.silent_ticks[:, rows] >= SILENT_TICKS
        least_pu = np.where(untold, np.minimum(full_pu, 0), believed_pu.min(axis=0)) + beyond_pu.clip(max=0).sum(axis=0)
        most_pu = np.where(untold, np.maximum(full_pu, 0), believed_pu.max(axis=0)) + beyond_pu.clip(min=0).sum(axis=0)
        return np.minimum(least_pu - now_pu, 0), np.maximum(most_pu - now_pu, 0)

    def _pulling(self, bus: int) -> _Pullers:
        if bus not in self._pullers:
            plant, sites = self._plant, self._plant.scenario.devices.bus
            per_kw, per_kvar = plant.network.sensitivity(bus)
            kw, kvar = plant.table(np.ones(len(sites)), plant.soc_max, 0 * self._full_sun_kw).power(2.0)
            limit_pu = -per_kw * kw - per_kvar * kvar
            rows = np.flatnonzero((limit_pu > _TO_BLAME_PU) & (self._service[sites] == self._service[bus]))
            leads = [per_kw - plant.network.sensitivity(site)[0] for site in sites[rows].tolist()]
            lead_per_kw = np.reshape(leads, (len(rows), len(sites))).T
            self._pullers[bus] = _Pullers(rows, -np.array([per_kw, per_kvar])[:, rows], limit_pu[rows], lead_per_kw)
        return self._pullers[bus]
