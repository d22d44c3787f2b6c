"""Which controllers check each line switch by the voltages on its two sides, and whom they ask."""

import numpy as np

from fairvolt.commissioning.switch_rises import rises_pu
from fairvolt.control.settings import NOBODY
from fairvolt.control.switching.check import CHECK, SLOWEST_POLL_S, WITNESSES
from fairvolt.control.switching.voltage import QUORUM
from fairvolt.grid import hardware
from fairvolt.scenario.line_switches import named_feeder_heads, segment_heads
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

_CHECKERS = 2


def switch_checks(scenario: Scenario, zones: Array) -> Array:
    """The CHECKs that devices of these zones make."""
    survey = _Survey(scenario, np.isin(scenario.devices.zone, zones))
    switches = range(len(scenario.line_switches))
    return np.array([(switch, ids) for switch in switches for ids in survey.panels(switch)[:_CHECKERS]], CHECK)


class _Survey:
    def __init__(self, scenario: Scenario, may_check: Array) -> None:
        self._scenario, self._may_check, self._rises_pu = scenario, may_check, rises_pu(scenario)
        self._section = segment_heads(scenario).astype(int) * len(scenario.buses) + named_feeder_heads(scenario)
        able = scenario.devices.takes_part & (hardware.poll_s(scenario) <= SLOWEST_POLL_S)
        links = scenario.links[able[scenario.links].all(axis=1)]
        self._row, self._neighbor = np.r_[links, links[:, ::-1]].T

    def panels(self, switch: int) -> list[Array]:
        """The witnesses of each device that can ask a quorum of homes on both sides, the most telling first."""
        devices, ends, panels = self._scenario.devices, self._scenario.line_switches.ends[switch], []
        on_side = self._section[devices.bus] == self._section[ends, None]
        if not (on_side & self._may_check).any():
            return []
        stray_pu = abs(self._rises_pu[:, devices.bus] - self._rises_pu[:, ends[on_side[1].astype(int)]]).sum(axis=0)
        crosses = (on_side[:, self._row] & on_side[::-1, self._neighbor]).any(axis=0)
        for row in np.unique(self._row[crosses & self._may_check[self._row]]):
            own_side, other_side = on_side[np.argsort(~on_side[:, row])]
            near = self._best([row], self._heard_by(row, own_side, stray_pu))
            if len(far := self._best([], self._heard_by(row, other_side, stray_pu))) < WITNESSES:
                far = self._best(far.tolist(), self._heard_by(far[0], other_side, stray_pu))
            if min(len(near), len(far)) >= QUORUM:
                ids = np.full((2, WITNESSES), NOBODY)
                ids[0, : len(near)], ids[1, : len(far)] = devices.id[near], devices.id[far]
                panels.append((stray_pu[near].mean() + stray_pu[far].mean(), ids))
        return [ids for _, ids in sorted(panels, key=lambda panel: panel[0])]

    def _heard_by(self, row: int, on_side: Array, stray_pu: Array) -> Array:
        heard = self._neighbor[(self._row == row) & on_side[self._neighbor]]
        return heard[stray_pu[heard].argsort(kind="stable")]

    def _best(self, first: list[int], others: Array) -> Array:
        """One to a home."""
        rows = np.r_[first, others].astype(int)
        return rows[np.sort(np.unique(self._scenario.devices.bus[rows], return_index=True)[1])][:WITNESSES]
