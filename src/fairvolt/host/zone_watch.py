"""What a host's or an agent's controllers see of their zones, for its operator. Control reads none of it."""

import math
import time
from collections.abc import Mapping, Sequence, Set
from typing import NamedTuple

import numpy as np

from fairvolt.host.hosted_node import HostedNode
from fairvolt.host.zone_figures import FIGURES, add_up, blank_figures, unwatched
from fairvolt.logs import log
from fairvolt.units import Array

LONG_SPELL_S = 10.0

_EVERY_S = 1.0
_LONGEST_GAP_S = 3.0  # nothing is known of more time than this between two looks
_AIR_RECALL_S = 10.0
_SPELL_RECALL_S = 30.0  # so that a scrape sees a long spell which began and ended since the last
_NAMED = 5
_TOTALS = [name for name in FIGURES.names or () if name.endswith("_total")]
_LASTING = {"devices", "spell_seconds", *_TOTALS}


class _Look(NamedTuple):
    """Of every zone that one of its devices has ever been in."""

    numbers: Array
    figures: Array  # with the totals so far
    airtime: Array
    is_present: Array
    is_deaf: bool = False
    withheld: Mapping[str, float] = {}
    switched: Set[int] = frozenset()  # the zones that know of a switch which is out of its normal state

    def with_zones(self, present: Array) -> "_Look":
        numbers = np.union1d(self.numbers, present)
        figures, airtime, is_present = blank_figures(len(numbers)), np.zeros(len(numbers)), np.isin(numbers, present)
        at = numbers.searchsorted(self.numbers)
        figures[at], airtime[at] = self.figures, self.airtime
        return self._replace(numbers=numbers, figures=figures, airtime=airtime * is_present, is_present=is_present)

    def of_zone(self, at: int) -> dict[str, float]:
        own = dict(zip(FIGURES.names or (), self.figures[at].tolist(), strict=True))
        if not self.is_present[at]:
            return {key: own[key] for key in _TOTALS}
        own |= {"deaf": own["devices"] * self.is_deaf, **self.withheld, "airtime": self.airtime.item(at)}
        own["switched"] = own["devices"] * (self.numbers.item(at) in self.switched)
        return {key: value for key, value in own.items() if not math.isnan(value)}


class ZoneWatch:
    """Looks once a second. Other threads may call `figures`, since the last look is replaced whole."""

    def __init__(self, node: HostedNode, zone_names: Sequence[str], device_names: dict[int, str]) -> None:
        self.device_names = device_names
        self.is_deaf = False  # a box's radio
        self.withheld_kw: float | None = None  # of its roof's sun, by a derate; only a box counts that
        self._node, self._zone_names = node, zone_names
        self._ids, self._looked_s = node.core.ids, -np.inf
        self._watched, self._fleet = unwatched(len(self._ids)), node.fleet
        self._look = _Look(np.zeros(0, np.uint32), blank_figures(0), np.zeros(0), np.zeros(0, bool))
        self._follow_zones()
        self._long: dict[int, float] = {}  # by zone
        self._ended: dict[int, tuple[float, float]] = {}  # the length of each one's recent long spell, and its end
        self.tend(0.0)
        self._looked_s = -np.inf

    @property
    def zones(self) -> dict[str, dict[str, float]]:
        """A host follows hundreds of zones, so their figures get names only when somebody asks."""
        ended, look = self._ended, self._look
        zones = {number: look.of_zone(at) for at, number in enumerate(look.numbers.tolist())}
        for number, (lasted_s, _) in ended.items():
            zones[number]["recent_spell_seconds"] = max(lasted_s, zones[number].get("spell_seconds", 0))
        return {self._name(number): figures for number, figures in zones.items()}

    def figures(self) -> dict[str, dict[str, float]]:
        """If the control loop hangs, these show no device as measured."""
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
        last, (measured, reports, fresh) = self._look, self._node.core.readings()
        figures, is_known = blank_figures(len(last.numbers)), self._node.up_to_date and not is_recovering
        devices = self._watched, self._fleet.settings, measured, reports, fresh & is_known, self._node.outputs()
        add_up(figures, self._places, *devices, now_s, passed_s, is_driving)

        airtime = last.airtime * (1 - passed_s / _AIR_RECALL_S) + figures["airtime_seconds_total"] / _AIR_RECALL_S
        for key in _TOTALS:
            figures[key] += last.figures[key]
        withheld = {}
        if (kw := self.withheld_kw) is not None:
            total_kwh = last.withheld.get("withheld_kwh_total", 0) + kw * passed_s / 3600
            withheld = {"withheld_kw": kw, "withheld_kwh_total": total_kwh}
        moved, firsts = self._node.core.following.moved, self._firsts
        switched = {zone for zone, device in firsts.items() if moved(device)}
        self._look = _Look(last.numbers, figures, airtime, last.is_present, self.is_deaf, withheld, switched)
        self._renewed_s = time.monotonic()
        self._log_spells(self._look)

    def _name(self, zone: int) -> str:
        return self._zone_names[zone] if zone < len(self._zone_names) else str(zone)

    def _log_spells(self, look: _Look) -> None:
        is_long = look.figures["spell_seconds"] > LONG_SPELL_S
        for at in np.flatnonzero(is_long).tolist():
            self._warn(look.numbers.item(at), look.of_zone(at), self._places == at)
        ended = {zone: each for zone, each in self._ended.items() if self._looked_s < each[1] + _SPELL_RECALL_S}
        for zone in sorted(self._long.keys() - look.numbers[is_long].tolist()):
            measured = int(look.figures["measured"][look.numbers.searchsorted(zone)])
            ended[zone] = self._long.pop(zone), self._looked_s
            log("spell_ended", zone=self._name(zone), lasted_s=round(ended[zone][0]), measured=measured)
        self._ended = ended

    def _warn(self, zone: int, figures: dict[str, float], is_in_zone: Array) -> None:
        if zone not in self._long:
            overdue = self._ids[is_in_zone & (self._watched["spell_s"] > LONG_SPELL_S)]
            names = [self.device_names.get(id_, str(id_)) for id_ in overdue[:_NAMED].tolist()]
            voltages = {name: pu for name, pu in figures.items() if name.startswith("voltage")}  # if any was read
            log("long_spell", level="warning", zone=self._name(zone), count=len(overdue), devices=names, **voltages)
        self._long[zone] = max(self._long.get(zone, 0), figures["spell_seconds"])

    def _follow_rows(self) -> None:
        if (fleet := self._node.fleet) is not self._fleet:
            if (ids := self._node.core.ids) is not self._ids:
                watched = unwatched(len(ids))
                watched[ids.searchsorted(self._ids)] = self._watched
                self._ids, self._watched = ids, watched
            self._fleet = fleet
            self._follow_zones()

    def _follow_zones(self) -> None:
        zones = self._fleet.settings["zone"].copy()
        present, rows = np.unique(zones, return_index=True)
        self._firsts = dict(zip(present.tolist(), self._ids[rows].tolist(), strict=True))  # a device of each zone
        self._look = self._look.with_zones(present)
        self._places = self._look.numbers.searchsorted(zones)
