"""What each controller of a batch sends under a survey, and what it has heard. journal/decisions/survey.md"""

from array import array
from collections.abc import Collection, Mapping
from typing import Any

import numpy as np

from fairvolt.control.command.droop import SILENCE_S
from fairvolt.control.inverter.model import response_s, slowest
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.settings import Fleet
from fairvolt.control.survey.codes import CHIP_S, LONGEST_S, correlate, levels
from fairvolt.control.view import LaneView
from fairvolt.signals import OFF_GRID
from fairvolt.units import STEPPER, TICK_S, Array

SHARE_OF_VARS = 0.015  # two devices that are a chip apart are still fair
LOUDEST_PU = 0.002  # a zone that is strong enough for more would eat up its guard

_FADING_RATIO = 0.05
_MOST_CHIPS = LONGEST_S // CHIP_S
_KEPT_S = 3600  # after its end. Until then it lengthens each status, which may cross the radio


def added_kvar(sent: Array, ratio: Array, views: LaneView) -> Array:
    """A code fades before the vars run out, since the table allows no less there. One that is alone sends none."""
    count = len(sent)
    loudness = np.clip((1 - abs(sent) - abs(ratio[:count])) / _FADING_RATIO, 0, 1)
    return sent * loudness * views.reach.kvar[:count] * (views.silent_s[:count] < SILENCE_S)


class _Listener:
    def __init__(self, order: Order) -> None:
        self.order, self.first_chip, self.v_pu = order, 0, array("f")

    def note(self, chip: int, v_pu: float) -> None:
        if not self.v_pu:
            self.first_chip = chip
        if 0 <= (missed := chip - self.first_chip - len(self.v_pu)) < _MOST_CHIPS - len(self.v_pu):
            self.v_pu.extend([np.nan] * missed + [v_pu])

    def described(self) -> dict[str, Any]:
        order, v_pu = self.order, np.array(self.v_pu, float)
        found = {"id": f"{order.id:08x}", "zone": order.zone, "listened_s": CHIP_S * int(np.isfinite(v_pu).sum())}
        if not (heard := correlate(self.first_chip, v_pu, order.codes)):
            return found
        return found | {"gains_ppm": [round(1e6 * g) for g in heard.gains_pu], "error_ppm": round(1e6 * heard.error_pu)}


class Surveys:
    def __init__(self) -> None:
        self._is_on = False
        self._listeners: dict[int, _Listener] = {}  # by device
        self._ended_s: dict[int, float] = {}  # of those whose survey is over
        # These have a value for each of the others.
        self._ids: Array = np.empty(0, np.uint32)
        self._rows = self._code = self._share = self._delay_s = self._chip = self._ids
        self._sums: Array = np.empty((2, 0))  # the readings of that chip: their count and their voltage
        self._is_stale, self._clock_s = False, 0.0

    def follow(self, devices: Collection[int], in_force: Mapping[int, list[Order]]) -> None:
        """The orders or the rows of those may have changed. Of two surveys, the later counts."""
        for device in devices:
            listener = self._listeners.get(device)
            if surveys := [order for order in in_force.get(device, ()) if order.kind == OrderKind.SURVEY]:
                latest = max(surveys, key=lambda order: (order.given_s, order.id))
                if not listener or listener.order != latest:
                    self._listeners[device] = _Listener(latest)
                self._ended_s.pop(device, None)
            elif listener:
                self._ended_s.setdefault(device, self._clock_s)
        self._is_stale = self._is_on = len(self._listeners) > len(self._ended_s)

    def forget(self, devices: Collection[int]) -> None:
        for device in self._listeners.keys() & devices:
            del self._listeners[device]
            self._ended_s.pop(device, None)
        self.follow((), {})

    def step(self, clock_s: float, fleet: Fleet, measured: Array, fresh: Array, idle: Array | None) -> Array | None:
        """Returns the share of its vars that each row is to add, if any has a survey."""
        if not self._is_on:
            return None
        if self._is_stale:
            self._lay_out(fleet)
        rows, self._clock_s = self._rows, clock_s
        chip = ((clock_s - self._delay_s) // CHIP_S).astype(int)
        if (is_over := chip != self._chip).any():
            self._note_means(is_over & (self._sums[0] * TICK_S > CHIP_S / 2))
            self._sums[:, is_over] = 0
        v_pu, self._chip = measured["v_pu"][rows], chip
        is_read = fresh[rows] & np.isfinite(v_pu) & (measured["position"][rows] != OFF_GRID)
        self._sums += np.where(is_read, [is_read, v_pu], 0)
        sent = np.zeros(len(fleet), np.float32)
        sent[rows] = self._share * levels(self._code, clock_s)
        return sent if idle is None else sent * (idle == 0)

    def described(self, device: int, clock_s: float) -> dict[str, Any]:
        """What it has heard, once its survey is over."""
        is_recent = abs(clock_s - self._ended_s.get(device, np.inf)) < _KEPT_S
        return {"survey": self._listeners[device].described()} if is_recent else {}

    def _note_means(self, chosen: Array) -> None:
        columns = self._ids[chosen], self._chip[chosen], self._sums[1, chosen] / self._sums[0, chosen]
        for device, chip, v_pu in zip(*(column.tolist() for column in columns), strict=True):
            self._listeners[device].note(chip, v_pu)

    def _lay_out(self, fleet: Fleet) -> None:
        ids = np.array(sorted(self._listeners.keys() - self._ended_s.keys()), np.uint32)
        own = fleet.settings[rows := fleet.settings["id"].searchsorted(ids)]
        sums, chip = np.zeros((2, len(ids))), np.zeros(len(ids), int)
        _, now, before = np.intersect1d(ids, self._ids, assume_unique=True, return_indices=True)
        sums[:, now], chip[now] = self._sums[:, before], self._chip[before]
        self._rows, self._ids, self._sums, self._chip, self._is_stale = rows, ids, sums, chip, False
        self._code = np.array([self._listeners[device].order.code for device in ids.tolist()])
        self._share = (
            LOUDEST_PU / np.maximum(own["zone_swing_pu"], LOUDEST_PU / SHARE_OF_VARS) * (own["kind"] != STEPPER)
        )
        self._delay_s = response_s(slowest(own)).astype(float)  # a single could not hold a box's clock
