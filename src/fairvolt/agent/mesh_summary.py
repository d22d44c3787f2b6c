"""The zones' figures, added up over the mesh. An entry box asks only while somebody reads them, and within a budget."""

import math
import threading
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from functools import reduce
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from fairvolt.agent.settings import AgentSettings
from fairvolt.host.api_server import Json
from fairvolt.host.mesh_figures import figures_in, is_well, subtotal_of
from fairvolt.host.mesh_questions import PairKey
from fairvolt.host.mesh_texts import Box
from fairvolt.host.metrics import OF_ZONES, labelled
from fairvolt.saving import Saver
from fairvolt.wire.relay.haul import Haul, Subtotal
from fairvolt.wire.relay.relay import QUIET_HOPS, Relay, name_of

FIGURES = b"F"  # then a public key for this round. Nobody signs it: any box hears its zone's voltages anyway

_SUBTOTAL_BYTES = 46
# A round takes up to five short packets' air for each box, up to as many as can disturb one place.
_PACKETS_BETWEEN_ROUNDS, _MOST_RIVALS = 120, 200
_LEAST_GAP_S, _STALE_AFTER_GAPS = 2.0, 3
_OVERDUE_HOPS = 10  # after twice the time that the last round's answers took
_DISK_RECALL_S = 600.0
_SPELL_RECALL_S = 150.0  # so that each entry box that is read gets it, and not only the first to ask
_ROUNDS_OF_LATE_ANSWERS = 5  # a far box's answer may come when later rounds have ended
_RATES = {"out_of_band_seconds_total": "out_of_band", "airtime_seconds_total": "airtime"}


class _Round(NamedTuple):
    began_s: float
    ended_s: float
    subtotals: dict[int, Subtotal]  # by zone
    key: bytes = b""  # private, with which a reader checks the boxes' vouchers
    took_s: float = 0.0  # until its last answer


def _boxes_in(haul: Haul) -> int:
    return sum(len(each.boxes) for each in haul.subtotals)


class MeshSummary(Collector):
    def __init__(self, settings: AgentSettings, relay: Relay, lock: threading.Lock, own: Callable[[], Json]) -> None:
        """`own` gives this box's zone and figures. Only `described` and `page` take the lock themselves."""
        self._settings, self._relay, self._lock, self._own = settings, relay, lock, own
        self._asking: bytes | None = None
        self._asked_s = self._news_s = self._read_s = self._disk_failed_s = -math.inf
        self._count, self._latest = 0, _Round(-math.inf, -math.inf, {})
        self._ever: dict[int, int] = {}  # the zone of each box that has answered since this start
        self._totals = defaultdict[int, Counter[str]](Counter)
        self._spells: list[tuple[float, float]] = []  # this box's own, lately: when, and how long
        self._key = b""
        self._ended = deque([b""], _ROUNDS_OF_LATE_ANSWERS)  # questions, the latest last
        self._failures, self._answered_s = 0.0, -math.inf

    def note(self, now_s: float, disk_failures: float) -> None:
        """Call it each second or so, or a spell that ends between two rounds would raise no alert."""
        since_s = max(min(self._answered_s, now_s - _SPELL_RECALL_S), now_s - _DISK_RECALL_S)
        spell_s = self._own().get("spell_seconds", 0)
        self._spells = [*(each for each in self._spells if each[0] > since_s and each[1] > spell_s), (now_s, spell_s)]
        if (failures := disk_failures + Saver.failures) > self._failures:
            self._failures, self._disk_failed_s = failures, now_s

    def answer(self, now_s: float, question: bytes, own_key: bytes) -> None:
        """Raises ValueError."""
        key = PairKey(own_key, question.removeprefix(FIGURES), Box(self._settings.id, self._settings.name))
        figures = self._own() | {"failing_disks": now_s - self._disk_failed_s < _DISK_RECALL_S}
        figures["recent_spell_seconds"] = max([figures.get("spell_seconds", 0), *(each for _, each in self._spells)])
        figures["vouchers"] = key.voucher(figures["zone"]) * is_well(figures)
        self._answered_s, haul = now_s, Haul(subtotals=[subtotal_of(figures["zone"], self._settings.id, figures)])
        self._relay.answer(now_s, name_of(question), haul, self._settings.mesh_size, _SUBTOTAL_BYTES)

    def step(self, now_s: float) -> None:
        if self._asking:
            self._collect(now_s, self._relay.collected(self._asking) or Haul())
        elif now_s - self._asked_s >= self._gap_s and self._read_s > self._latest.ended_s:
            self._key = (key := X25519PrivateKey.generate()).private_bytes_raw()
            self._relay.ask(now_s, question := FIGURES + key.public_key().public_bytes_raw())
            self._asking, self._asked_s, self._news_s, self._count = name_of(question), now_s, now_s, 0
        elif (late := self._relay.collected(self._ended[-1])) and _boxes_in(late) > self._count:
            self._collect(now_s, late)  # its mesh has grown since its settings were made

    def described(self) -> Json:
        with self._lock:
            self._read_s, latest = time.monotonic(), self._latest
            zones = [
                {
                    "zone": self._name(zone),
                    "number": zone,
                    "boxes": sorted(subtotal.boxes),
                    "figures": figures_in(subtotal),
                }
                for zone, subtotal in latest.subtotals.items()
            ]
            is_current = self._read_s - latest.ended_s < self._gap_s and not self._asking
            if self._is_stale:
                return {"status": "heard", "zones": [], "is_current": False}
            timing: Json = {"age_s": self._read_s - latest.began_s, "is_current": is_current}
            timing["overdue"] = self._overdue_zones()
            timing["late_s"] = max(self._news_s + self._quiet_s - self._read_s, 0)  # for which answers may still come
            return {"status": "heard", "zones": zones, "key": latest.key.hex(), **timing}

    def page(self) -> str:
        (registry := CollectorRegistry()).register(self)
        return generate_latest(registry).decode()

    def collect(self) -> Iterator[Metric]:
        with self._lock:
            self._read_s = now_s = time.monotonic()
            age_s = now_s - self._latest.began_s
            zones, boxes = {}, len(self._ever)
            for zone, count in Counter(self._ever.values()).items():
                known = None if self._is_stale else self._latest.subtotals.get(zone)
                subtotal = known or Subtotal(zone, frozenset(), {}, {})
                zones[self._name(zone)] = figures = figures_in(subtotal) | self._totals[zone]
                figures["devices"] += count - len(subtotal.boxes)  # one that has fallen silent is unmeasured
        yield GaugeMetricFamily("fairvolt_mesh_age_seconds", "Since the boxes were asked for these figures.", age_s)
        yield GaugeMetricFamily("fairvolt_mesh_boxes", "The boxes that have answered since this one started.", boxes)
        for name, meaning in OF_ZONES.items():
            if values := {zone: own[name] for zone, own in zones.items() if name in own}:
                yield labelled(f"zone_{name}", meaning, "zone", values)

    def _overdue_zones(self) -> list[str]:
        """A round waits long for silent boxes. Meanwhile their last figures must not pass for current ones."""
        due_s = self._asked_s + 2 * self._latest.took_s + _OVERDUE_HOPS * self._relay.pace.hop_s
        if not self._asking or self._read_s <= due_s:
            return []
        heard = {box for each in (self._relay.collected(self._asking) or Haul()).subtotals for box in each.boxes}
        return [self._name(zone) for zone, last in self._latest.subtotals.items() if not last.boxes <= heard]

    @property
    def _is_stale(self) -> bool:
        return self._read_s - self._latest.ended_s > _STALE_AFTER_GAPS * self._gap_s + self._quiet_s

    @property
    def _gap_s(self) -> float:
        rivals = min(len(self._ever), _MOST_RIVALS)
        return max(_PACKETS_BETWEEN_ROUNDS * rivals * self._relay.pace.airtime_s(0), _LEAST_GAP_S)

    @property
    def _quiet_s(self) -> float:
        return QUIET_HOPS * self._relay.pace.hop_s

    def _collect(self, now_s: float, haul: Haul) -> None:
        if (count := _boxes_in(haul)) > self._count:
            self._count, self._news_s = count, now_s
        lately = map(_boxes_in, filter(None, map(self._relay.collected, self._ended)))
        if count < max([self._settings.mesh_size, *lately]) and now_s - self._news_s < self._quiet_s:
            return
        zones = {each.zone for each in haul.subtotals}
        subtotals = {
            zone: reduce(Subtotal.joined, (each for each in haul.subtotals if each.zone == zone)) for zone in zones
        }
        passed_s = min(self._asked_s - self._latest.began_s, _STALE_AFTER_GAPS * self._gap_s + self._quiet_s)
        for zone, subtotal in subtotals.items():
            self._ever |= dict.fromkeys(subtotal.boxes, zone)
            self._totals[zone].update({total: figures_in(subtotal)[rate] * passed_s for total, rate in _RATES.items()})
        if self._asking:
            self._ended.append(self._asking)
        self._asking = None
        self._latest = _Round(self._asked_s, now_s, subtotals, self._key, self._news_s - self._asked_s)

    def _name(self, zone: int) -> str:
        return self._settings.zones[zone] if 0 <= zone < len(self._settings.zones) else str(zone)
