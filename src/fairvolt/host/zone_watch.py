"""What a host's or an agent's controllers see of their zones, for its operator. Control reads none of it."""

import math
import time
from collections.abc import Sequence

import numpy as np

from fairvolt.host.hosted_node import HostedNode
from fairvolt.host.zone_figures import FIGURES, add_up, blank_figures, unwatched
from fairvolt.logs import log
from fairvolt.units import Array

LONG_SPELL_S = 10.0

_EVERY_S = 1.0
_LONGEST_GAP_S = 3.0  # nothing is known of more time than this between two looks
_AIR_RECALL_S = 10.0
_NAMED = 5
_LASTING = {"devices", "spell_seconds", *(name for name in FIGURES.names or () if name.endswith("_total"))}


class ZoneWatch:
    """Looks once a second. Other threads may call `figures`, since `zones` is replaced whole."""

    def __init__(self, node: HostedNode, zone_names: Sequence[str], device_names: dict[int, str]) -> None:
        self.zones: dict[str, dict[str, float]] = {}
        self.device_names = device_names
        self.is_deaf = False  # a box's radio
        self.withheld_kw: float | None = None  # of its roof's sun, by a cut; only a box counts that
        self._node, self._zone_names = node, zone_names
        self._ids, self._looked_s = node.core.ids, -np.inf
        self._watched, self._fleet = unwatched(len(self._ids)), node.fleet
        self._numbers, self._places = np.unique(node.fleet.settings["zone"], return_inverse=True)
        self._long: dict[str, float] = {}
        self.tend(0.0)
        self._looked_s = -np.inf

    def figures(self) -> dict[str, dict[str, float]]:
        """While the control loop hangs, no device is measured."""
        if time.monotonic() - self._renewed_s < _LONGEST_GAP_S:
            return self.zones
        return {
            name: {key: value * (key in _LASTING) for key, value in own.items() if not key.startswith("voltage")}
            for name, own in self.zones.items()
        }

    def count_sent(self) -> None:
        """After each step."""
        self._follow_rows()
        self._watched["sent_bytes"] += self._node.radio.log.sent_bytes
        self._watched["frames"] += self._node.radio.log.transmissions

    def tend(self, now_s: float, is_driving: bool = True, is_recovering: bool = False) -> None:
        if now_s - self._looked_s < _EVERY_S:
            return
        self._follow_rows()
        passed_s, self._looked_s = now_s - self._looked_s, now_s
        if passed_s >= _LONGEST_GAP_S:
            self._watched["was_inside"], passed_s = 0, _EVERY_S
        figures, (measured, reports, fresh) = blank_figures(len(self._numbers)), self._node.core.readings()
        is_known = self._node.up_to_date and not is_recovering
        devices = self._watched, self._fleet.settings, measured, reports, fresh & is_known, self._node.outputs()
        add_up(figures, self._places, *devices, now_s, passed_s, is_driving)

        zones = {name: {key: old[key] for key in old if key.endswith("_total")} for name, old in self.zones.items()}
        for at, (number, values) in enumerate(zip(self._numbers.tolist(), figures.tolist(), strict=True)):
            name = self._zone_names[number] if number < len(self._zone_names) else str(number)
            old, new = self.zones.get(name, {}), dict(zip(FIGURES.names or (), values, strict=True))
            new["deaf"] = new["devices"] * self.is_deaf
            if self.withheld_kw is not None:
                new |= {"withheld_kw": self.withheld_kw, "withheld_kwh_total": self.withheld_kw * passed_s / 3600}
            new["airtime"] = (
                old.get("airtime", 0) * (1 - passed_s / _AIR_RECALL_S) + new["airtime_seconds_total"] / _AIR_RECALL_S
            )
            totals = zones.get(name, {})
            zones[name] = {key: value + totals.get(key, 0) for key, value in new.items() if not math.isnan(value)}
            if new["spell_seconds"] > LONG_SPELL_S:
                self._warn(name, new, (self._places == at) & (self._watched["spell_s"] > LONG_SPELL_S))
        self.zones, self._renewed_s = zones, time.monotonic()
        for name in [name for name in self._long if zones[name].get("spell_seconds", 0) <= LONG_SPELL_S]:
            log(
                "spell_ended",
                zone=name,
                lasted_s=round(self._long.pop(name)),
                measured=int(zones[name].get("measured", 0)),
            )

    def _warn(self, zone: str, figures: dict[str, float], overdue: Array) -> None:
        if zone not in self._long:
            names = [self.device_names.get(id_, str(id_)) for id_ in self._ids[overdue][:_NAMED].tolist()]
            voltages = {name: figures[name] for name in ("voltage_min_pu", "voltage_max_pu")}
            log("long_spell", level="warning", zone=zone, count=int(overdue.sum()), devices=names, **voltages)
        self._long[zone] = max(self._long.get(zone, 0), figures["spell_seconds"])

    def _follow_rows(self) -> None:
        if (fleet := self._node.fleet) is not self._fleet:
            watched = unwatched(len(ids := self._node.core.ids))
            watched[ids.searchsorted(self._ids)] = self._watched
            self._fleet, self._ids, self._watched = fleet, ids, watched
            self._numbers, self._places = np.unique(fleet.settings["zone"], return_inverse=True)
