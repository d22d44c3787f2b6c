"""Which links are up at a tick, and their settings: a function of the seed and the events alone.

So a restarted host and the audit agree on every link without exchanging a word.
"""

import bisect
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np

from fairvolt import chance
from fairvolt.array_types import Uint64s
from fairvolt.compiled import Doubles
from fairvolt.scenario.model import RADIO_KINDS, Event, RadioSettings, Scenario
from fairvolt.units import TICKS_PER_S, Array

CHURN_TICKS = 30 * TICKS_PER_S
_CHURN_PERIODS_PER_MIN = 60 * TICKS_PER_S / CHURN_TICKS
PLACES, HOSTS = "places_m", "radio_hosts"  # fields of an event, with a value for each of its ids
_PLAIN_SETTINGS = ("loss", "burst_s", "duplicate", "churn_per_min")


@dataclass(frozen=True)
class RadioEvent:
    """An event that names its devices by id, since a host has no scenario. `ids` None hits every device."""

    tick: int
    kind: str
    ids: Array | None = None
    fields: Mapping[str, Any] = field(default_factory=dict)

    def among(self, ids: Array) -> "RadioEvent":
        """The same event for the links between these devices."""
        if self.ids is None:
            return self
        kept, at, _ = np.intersect1d(self.ids, ids, return_indices=True)
        columns = {name: [self.fields[name][row] for row in at] for name in (PLACES, HOSTS) if name in self.fields}
        return replace(self, ids=kept, fields={**self.fields, **columns})

    @property
    def place_m(self) -> Array:
        """Of each of its ids, as a complex number."""
        return np.array(self.fields[PLACES]).reshape(-1, 2) @ [1, 1j]


def radio_event(event: Event, scenario: Scenario) -> RadioEvent:
    everyone = len(event.devices) == len(scenario.devices)
    return RadioEvent(event.tick, event.kind, None if everyone else scenario.devices.id[event.devices], event.fields)


def radio_events(scenario: Scenario, hosts: Array | None = None) -> list[RadioEvent]:
    """Where distance matters, the first event puts the radios in their places, and on their `hosts`."""
    events = [radio_event(event, scenario) for event in scenario.events if event.kind in RADIO_KINDS]
    if not (scenario.radio.far_loss or scenario.radio.channel) or not len(scenario.devices):
        return events
    fields = {PLACES: scenario.device_places_m.tolist()} | ({} if hosts is None else {HOSTS: hosts.tolist()})
    return [RadioEvent(0, "radio", scenario.devices.id, fields), *events]


def far_loss(radio: RadioSettings, length_m: Array) -> Array:
    """What links of these lengths lose on top of `loss`."""
    return radio.far_loss * (length_m / (radio.range_m or np.inf)) ** 2


def link_names(src_ids: Array, dst_ids: Array) -> Array:
    """One number for each directed link, which sorts by sender and then by receiver."""
    return src_ids.astype(np.uint64) << np.uint64(32) | dst_ids.astype(np.uint64)


def both_ways_names(src_ids: Array, dst_ids: Array) -> Array:
    return link_names(np.minimum(src_ids, dst_ids), np.maximum(src_ids, dst_ids))


class LinkSettings(NamedTuple):
    """Each has a value for each link, or one for all."""

    loss: Doubles
    burst_s: Doubles
    duplicate: Doubles
    least_delay_ms: Doubles
    most_delay_ms: Doubles
    fade_keys: Uint64s  # none unless a link fades


class _Churn:
    """Each link tosses for an outage every 30 s, at its own phase, so a tick touches only a 300th of the links."""

    def __init__(self, keys: Array) -> None:
        self._keys, self._phase = keys, (keys % np.uint64(CHURN_TICKS)).astype(np.int16)
        self._by_phase = np.argsort(self._phase, kind="stable")
        self._phase_starts = np.searchsorted(self._phase[self._by_phase], np.arange(CHURN_TICKS + 1))

    def tossing_at(self, tick: int) -> Array:
        phase = tick % CHURN_TICKS
        return self._by_phase[self._phase_starts[phase] : self._phase_starts[phase + 1]]

    def tosses(self, links: Array | slice, tick: int) -> Array:
        period = (tick + CHURN_TICKS - self._phase[links].astype(np.int64)) // CHURN_TICKS
        return chance.uniform(self._keys[links], period)


class LinkStates:
    """Partitions, silence, churn and `radio` events on directed links. Any tick may be asked; a near one is cheap."""

    _tick: int | None  # the last one asked for
    _applied: int  # events so far
    _churning: bool
    _gathered: LinkSettings | None

    def __init__(
        self, src_ids: Array, dst_ids: Array, radio: RadioSettings, events: Iterable[RadioEvent], seed: int
    ) -> None:
        self._src, self._dst, self._radio, self._seed = src_ids, dst_ids, radio, seed
        overruled = {"delay_ms": radio.idle_delay_ms, "duplicate": 0} if radio.channel else {}
        self._set_by_channel = _link_settings(overruled)
        self.events = sorted((event for event in events if event.kind in RADIO_KINDS), key=lambda event: event.tick)
        self._up = np.ones(len(src_ids), bool)
        self.all_up = True
        self._rewind()

    def add(self, event: RadioEvent) -> None:
        if event.kind in RADIO_KINDS:
            bisect.insort(self.events, event, key=lambda known: known.tick)
            self._rewind()

    def up(self, tick: int) -> Array:
        """Whether each link can carry anything. The same array comes back until a link changes; do not write to it."""
        if tick == self._tick:
            return self._up
        if self._applied and tick < self.events[self._applied - 1].tick:
            self._rewind()
        before = self._applied
        while self._applied < len(self.events) and self.events[self._applied].tick <= tick:
            self._apply(self.events[self._applied])
            self._applied += 1
        if (
            self._tick is None
            or self._applied > before
            or (self._churning and abs(tick - self._tick) > CHURN_TICKS // 10)
        ):
            self._churning = bool(np.any(self._settings["churn_per_min"]))
            self._refresh(slice(None), tick)
        elif self._churning:
            for passed in range(min(tick, self._tick) + 1, max(tick, self._tick) + 1):
                self._refresh(self._churn.tossing_at(passed), tick)
        self._tick = tick
        return self._up

    def setting(self, name: str, links: Array | slice) -> Any:
        """A setting of these links at the tick last asked for: one number while every link shares it."""
        value = self._settings[name]
        value = value[links] if isinstance(value, np.ndarray) else value
        if name == "loss" and self._far_loss is not None:
            return np.minimum(value + self._far_loss[links], 1)
        return value

    def settings(self) -> LinkSettings:
        """At the tick last asked for."""
        if self._gathered is None:
            own = [np.array(self.setting(name, slice(None)), float, ndmin=1) for name in LinkSettings._fields[:-1]]
            fading = slice(None if np.any(self._settings["burst_s"]) else 0)
            fade_keys = chance.keys(self._seed, "fade", both_ways_names(self._src[fading], self._dst[fading]))
            self._gathered = LinkSettings._make([*own, fade_keys])
        return self._gathered

    @cached_property
    def _churn(self) -> _Churn:
        return _Churn(chance.keys(self._seed, "churn", both_ways_names(self._src, self._dst)))

    def _rewind(self) -> None:
        self._gathered = None
        self._tick = None
        self._applied = 0
        self._churning = False
        self._cut = np.zeros(len(self._src), bool)
        self._far_loss: Array | None = None
        self._settings: dict[str, Any] = _link_settings(vars(self._radio)) | self._set_by_channel

    def _apply(self, event: RadioEvent) -> None:
        self._gathered = None
        if event.kind == "heal":
            self._cut[:] = False
            return
        if PLACES in event.fields and not self._radio.far_loss:
            return
        if event.ids is None:
            sends = hears = np.ones(len(self._src), bool)
        else:
            sends, hears = np.isin(self._src, event.ids), np.isin(self._dst, event.ids)
        if event.kind == "silence":
            self._cut |= sends | hears
        elif event.kind == "partition":
            self._cut |= sends & ~hears if event.fields.get("one_way") else sends != hears
        elif PLACES in event.fields:
            assert event.ids is not None
            place_m, placed = event.place_m, sends & hears
            src_m, dst_m = (place_m[event.ids.searchsorted(ends[placed])] for ends in (self._src, self._dst))
            self._far_loss = np.zeros(len(placed))  # for a device that joins later, whose place no host knows
            self._far_loss[placed] = far_loss(self._radio, abs(src_m - dst_m))
        else:
            for name, value in _link_settings(event.fields).items():
                old = self._settings[name]
                self._settings[name] = value if event.ids is None else np.where(sends | hears, value, old)
            self._settings |= self._set_by_channel

    def _refresh(self, links: Array | slice, tick: int) -> None:
        up = ~self._cut[links] & (self.setting("loss", links) < 1)
        if self._churning:
            up &= self._churn.tosses(links, tick) >= self.setting("churn_per_min", links) / _CHURN_PERIODS_PER_MIN
        if (up != self._up[links]).any():
            self._up = self._up.copy()
            self._up[links] = up
            self.all_up = bool(self._up.all())


def _link_settings(fields: Mapping[str, Any]) -> dict[str, float]:
    settings = {name: float(fields[name]) for name in _PLAIN_SETTINGS if name in fields}
    if "delay_ms" in fields:
        settings["least_delay_ms"], settings["most_delay_ms"] = map(float, fields["delay_ms"])
    return settings
