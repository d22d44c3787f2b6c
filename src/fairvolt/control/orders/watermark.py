"""Under a watermark each zone adds a faint tone to its ratio, and each controller listens to its own voltage."""

from array import array
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np

from fairvolt.control.droop import SILENCE_S
from fairvolt.control.inverter_model import response_s
from fairvolt.control.orders import tones
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.settings import Fleet
from fairvolt.control.view import View
from fairvolt.signals import OFF_GRID
from fairvolt.units import RATIO_LIMIT, STEPPER, TICK_S, Array

# journal/watermark.md has the trials behind these.
_LOUDEST_PU = 0.0012  # the same for every zone, so that a strong one does not drown the next phase's
_MOST_RATIO, _MOST_RATIO_PER_S = 0.02, 0.012  # inverters that follow a second apart stay fair
_FADING_RATIO, _WORKING_RATIO = 0.06, 0.2
_CLEAR = 5  # times the usual answer to a tone
_SAMPLE_TICKS = 20
_COLUMNS, _MOST_SAMPLES = 3, 900


class Tones(NamedTuple):
    """Of one tick, for each row."""

    size: Array  # as a ratio
    wave: Array  # from -1 to 1
    band_pu: Array

    def added_power(self, view: View, ratio: Array, lane_rows: Array) -> Array:
        """The kW and kvar by which each lane sounds its tone. They follow the table, so the zone stays fair."""
        size, wave, band_pu = (each[lane_rows] for each in self)
        # A zone at work only ever does more, lest the bus that it holds begin to droop.
        tone = size * (wave + np.clip(ratio / _WORKING_RATIO, -1, 1))
        pushes_out = np.where(tone > 0, view.v_pu > band_pu[:, 1], view.v_pu < band_pu[:, 0])
        tone *= _loudness(ratio, view.silent_s) * (view.member & ~pushes_out)
        # A nearly full battery has far more headroom one way, so its kW would trail after each pass of zero.
        kw, _ = view.reach.power((ratio + tone * _faded(abs(ratio))).astype(np.float32))
        _, kvar = view.reach.power((ratio + tone).astype(np.float32))
        return np.subtract((kw, kvar), view.reach.power(ratio))


@dataclass
class _Listener:
    order: Order
    expected_pu: float
    delay_s: float  # from a zone's tone to a sample that shows it
    samples: array = field(default_factory=lambda: array("f"))  # a time, a voltage and its own loudness for each

    @cached_property
    def finding(self) -> dict[str, Any]:
        order, (time_s, v_pu, loudness) = self.order, np.array(self.samples, float).reshape(-1, _COLUMNS).T
        found = {"id": f"{order.id:08x}", "zone": order.zone, "given_s": order.given_s}
        if (answers_pu := tones.answers_pu(time_s, v_pu)) is None:
            return found
        is_own = answers_pu[0].argmax() == tones.tone_of(order.zone)
        is_clear = answers_pu[0].max() > _CLEAR * np.median(abs(answers_pu))
        return found | {
            "loudest": "none" if not is_clear else "own" if is_own else "other",
            "listened_s": round(int(np.isfinite(v_pu).sum()) * _SAMPLE_TICKS * TICK_S),
            "sounded": round(float(np.nanmean(loudness)), 2),
            "expected_ppm": round(1e6 * self.expected_pu),
            "answers_ppm": np.rint(1e6 * answers_pu).astype(int).tolist(),
        }


class Watermarks:
    def __init__(self) -> None:
        self.is_on = False  # until it is, `tones` and `listen` have nothing to do
        self._listeners: dict[int, _Listener] = {}  # by device; they outlast their order
        self._running: dict[int, _Listener] = {}
        self._sums = np.zeros((3, 0))

    def lay_out(self, fleet: Fleet, in_force: Mapping[int, list[Order]], idle: Array) -> None:
        running = {}
        for device, orders in in_force.items():
            if marks := [order for order in orders if order.kind == OrderKind.WATERMARK]:
                running[device] = max(marks, key=lambda order: order.given_s)
        self.is_on, self._running = bool(running), {}
        if not running:
            self._sums = np.zeros((3, 0))
            return
        settings = fleet.settings
        rows = settings["id"].searchsorted(np.fromiter(running, np.uint32))
        self._rows = rows = rows[settings["kind"][rows] != STEPPER]
        self._radians_per_s = tones.RADIANS_PER_S[tones.tone_of(settings["zone"])]
        size = _LOUDEST_PU / np.maximum(settings["zone_swing_pu"], _LOUDEST_PU / _MOST_RATIO)
        size = np.minimum(size, _MOST_RATIO_PER_S / self._radians_per_s)
        self._size, self._band_pu = np.zeros(len(fleet)), settings["band_pu"]
        self._size[rows] = (size * (idle == 0))[rows]
        if self._sums.shape[1] != len(fleet):
            self._sums = np.zeros((3, len(fleet)))
        expected_pu = size * settings["swing_pu"][:, 1:3].mean(axis=1)
        delay_s = response_s(settings) + settings["poll_s"] / 2 + _SAMPLE_TICKS * TICK_S / 2
        for row, device in zip(rows.tolist(), settings["id"][rows].tolist(), strict=True):
            if device not in self._listeners or self._listeners[device].order != running[device]:
                self._listeners[device] = _Listener(running[device], float(expected_pu[row]), float(delay_s[row]))
            self._running[device] = self._listeners[device]

    def forget(self, devices: Iterable[int]) -> None:
        for device in devices if self._listeners else ():
            self._listeners.pop(device, None)

    def tones(self, clock_s: float) -> Tones:
        return Tones(self._size, np.sin(self._radians_per_s * (clock_s % tones.CYCLE_S)), self._band_pu)

    def listen(self, tick: int, clock_s: float, measured: Array, fresh: Array, ratio: Array, silent_s: Array) -> None:
        heard = fresh & (measured["position"] != OFF_GRID) & np.isfinite(measured["v_pu"])
        loudness = _loudness(ratio, silent_s) * (self._size > 0)
        self._sums += np.where(heard, [heard, measured["v_pu"], loudness], 0)
        if tick % _SAMPLE_TICKS:
            return
        counts, sums = self._sums[0, self._rows], self._sums[1:, self._rows]
        means = (sums / np.where(counts > _SAMPLE_TICKS / 2, counts, np.nan)).T.tolist()
        for listener, own in zip(self._running.values(), means, strict=True):
            listener.samples.extend([(clock_s - listener.delay_s) % tones.CYCLE_S, *own])
            del listener.samples[: -_COLUMNS * _MOST_SAMPLES]
        self._sums[:] = 0

    def described(self, device: int) -> dict[str, Any]:
        """What it found under its last watermark, once that has ended."""
        if device in self._running or not (listener := self._listeners.get(device)):
            return {}
        return {"watermark": listener.finding}


def _loudness(ratio: Array, silent_s: Array) -> Array:
    """A tone fades near the table's corners, so it begins no spill, and takes nothing from a zone at its limit."""
    return _faded(np.minimum(abs(abs(ratio) - 1), RATIO_LIMIT - abs(ratio))) * (silent_s <= SILENCE_S)


def _faded(to_corner: Array) -> Array:
    return np.clip((to_corner - _MOST_RATIO) / _FADING_RATIO, 0, 1)
