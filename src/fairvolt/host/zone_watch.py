"""What a host's or an agent's controllers see of their zones, for its operator. Control reads none of it."""

from collections.abc import Sequence

import numpy as np

from fairvolt.control.settings import USUAL_FRAME_BYTES
from fairvolt.host.hosted_node import HostedNode
from fairvolt.logs import log
from fairvolt.signals import OFF_GRID, Why
from fairvolt.units import BATTERY, SOLAR, STEPPER, Array

LONG_SPELL_S = 10.0

_EVERY_S = 1.0
_LONGEST_GAP_S = 3.0  # nothing is known of more time than this between two looks
_STAY_S = 2.0
_ADDED_BYTES = 40  # to a frame, on most channels
_AIR_RECALL_S = 10.0
_NAMED = 5


class ZoneWatch:
    """Looks once a second. Other threads may read `zones`, which is replaced whole."""

    def __init__(self, node: HostedNode, zone_names: Sequence[str], device_names: dict[int, str]) -> None:
        self.zones: dict[str, dict[str, float]] = {}
        self.device_names = device_names
        self._node, self._zone_names = node, zone_names
        self._ids, self._looked_s = node.core.ids, -np.inf
        self._rows = _new_rows(len(self._ids))
        self._sent_bytes, self._frames, self._out_since_s, self._last_out_s, self._was_inside = self._rows
        self._long: dict[str, float] = {}
        self.tend(0.0)
        self._looked_s = -np.inf

    def count_sent(self) -> None:
        """After each step."""
        self._follow_rows()
        self._sent_bytes += self._node.radio.log.sent_bytes
        self._frames += self._node.radio.log.transmissions

    def tend(self, now_s: float, is_driving: bool = True) -> None:
        if now_s - self._looked_s < _EVERY_S:
            return
        self._follow_rows()
        passed_s, self._looked_s = now_s - self._looked_s, now_s
        self._was_inside *= passed_s < _LONGEST_GAP_S
        passed_s = passed_s if passed_s < _LONGEST_GAP_S else _EVERY_S
        sums, most = self._by_device(now_s, passed_s, is_driving)
        numbers, which = np.unique(self._node.fleet.settings["zone"], return_inverse=True)
        columns = {name: np.bincount(which, values) for name, values in sums.items()}
        for name, values in most.items():
            np.fmax.at(columns.setdefault(name, np.full(len(numbers), np.nan)), which, values)
        columns["voltage_min_pu"] *= -1

        zones = {name: {key: old[key] for key in old if key.endswith("_total")} for name, old in self.zones.items()}
        for at, number in enumerate(numbers.tolist()):
            name = self._zone_names[number] if number < len(self._zone_names) else str(number)
            old, new = self.zones.get(name, {}), {key: float(column[at]) for key, column in columns.items()}
            new["airtime"] = (
                old.get("airtime", 0) * (1 - passed_s / _AIR_RECALL_S) + new["airtime_seconds_total"] / _AIR_RECALL_S
            )
            zones[name] = {
                key: value + zones.get(name, {}).get(key, 0) for key, value in new.items() if not np.isnan(value)
            }
            if new["spell_seconds"] > LONG_SPELL_S:
                self._warn(name, new, (which == at) & (most["spell_seconds"] > LONG_SPELL_S))
        self.zones = zones
        for name in [name for name in self._long if zones[name].get("spell_seconds", 0) <= LONG_SPELL_S]:
            log(
                "spell_ended",
                zone=name,
                lasted_s=round(self._long.pop(name)),
                measured=int(zones[name].get("measured", 0)),
            )

    def _by_device(self, now_s: float, passed_s: float, is_driving: bool) -> tuple[dict[str, Array], dict[str, Array]]:
        """What adds up over a zone, and what its largest value stands for."""
        settings, (measured, reports, fresh) = self._node.fleet.settings, self._node.core.readings()
        expected = (reports["why"] != Why.RETIRED) & (settings["kind"] != STEPPER)
        fresh = fresh & expected & self._node.up_to_date & (reports["why"] != Why.WAITING)
        dark = expected & (measured["position"] == OFF_GRID)
        seeing = fresh & ~dark
        v_pu = np.where(seeing, measured["v_pu"].astype(float).round(5), np.nan)
        doubt_pu, (low_pu, high_pu) = 2 * settings["noise_pu"] + settings["step_pu"] / 2, settings["band_pu"].T
        out = (v_pu < low_pu - doubt_pu) | (v_pu > high_pu + doubt_pu)
        self._out_since_s[out & np.isinf(self._out_since_s)], self._last_out_s[out] = now_s, now_s
        self._out_since_s[now_s - self._last_out_s >= _STAY_S] = np.inf
        self._was_inside[:] = dark | (seeing & (~out | (self._was_inside > 0)))

        is_solar = seeing & (settings["kind"] == SOLAR)
        sun_kw = np.nan_to_num(measured["sun_kw"]) * is_solar
        curtailed_kw = np.clip(-measured["cmd_kw"], 0, sun_kw) * is_driving
        capacity_kwh = settings["kwh"] * (fresh & (settings["kind"] == BATTERY) & np.isfinite(reports["soc_estimate"]))
        usual_frames = (self._sent_bytes + _ADDED_BYTES * self._frames) / (USUAL_FRAME_BYTES + _ADDED_BYTES)
        sums = {
            "devices": expected,
            "measured": seeing,
            "dark": dark,
            "alone": seeing & (reports["why"] == Why.FALLBACK),
            "paused": seeing & np.isin(reports["why"], (Why.PAUSED, Why.OPTED_OUT)),
            "out_of_band": out,
            "out_of_band_untimed": out & (self._was_inside == 0),
            "out_of_band_seconds_total": out * passed_s,
            "ratios": np.where(seeing, reports["ratio"], 0),
            "stored_kwh": np.nan_to_num(reports["soc_estimate"]) * capacity_kwh,
            "capacity_kwh": capacity_kwh,
            "sun_kw": sun_kw,
            "curtailed_kw": curtailed_kw,
            "curtailed_kwh_total": curtailed_kw * passed_s / 3600,
            "radio_bytes_total": self._sent_bytes.copy(),
            "airtime_seconds_total": usual_frames * settings["round_s"],
        }
        self._sent_bytes[:] = self._frames[:] = 0
        spell_s = np.maximum(self._last_out_s - self._out_since_s, 0)
        return sums, {"voltage_min_pu": -v_pu, "voltage_max_pu": v_pu, "spell_seconds": spell_s}

    def _warn(self, zone: str, figures: dict[str, float], overdue: Array) -> None:
        if zone not in self._long:
            names = [self.device_names.get(id_, str(id_)) for id_ in self._ids[overdue][:_NAMED].tolist()]
            voltages = {name: figures[name] for name in ("voltage_min_pu", "voltage_max_pu")}
            log("long_spell", level="warning", zone=zone, count=int(overdue.sum()), devices=names, **voltages)
        self._long[zone] = max(self._long.get(zone, 0), figures["spell_seconds"])

    def _follow_rows(self) -> None:
        if len(ids := self._node.core.ids) != len(self._ids):
            rows = _new_rows(len(ids))
            rows[:, ids.searchsorted(self._ids)] = self._rows
            self._ids = ids
            self._sent_bytes, self._frames, self._out_since_s, self._last_out_s, self._was_inside = self._rows = rows


def _new_rows(count: int) -> Array:
    return np.repeat([[0], [0], [np.inf], [-np.inf], [0]], count, axis=1)
