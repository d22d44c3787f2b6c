"""The load of a shared channel at an instant, from the last ticks that are at hand."""

from collections import deque

import numpy as np

from fairvolt.grid.block import Block
from fairvolt.record.read import Record
from fairvolt.scenario.earshot import Earshot
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_COLUMNS = ("sent_bytes", "transmissions")


class AirGauge:
    def __init__(self, region: Scenario) -> None:
        channel = region.radio.shared
        self._region, self._earshot = region, channel and Earshot(region, channel)
        self._sent_before: dict[int, Array] = {}

    def read_ahead(self, record: Record, ticks: Array) -> None:
        """For frames that are taken of single ticks. A light record's last ten are one from each of ten seconds."""
        if not self._earshot:
            return
        recent, wanted = deque[Array](maxlen=TICKS_PER_S), set(ticks.tolist())
        for (held, size), (_, frames) in zip(*(record.signal(self._region, name) for name in _COLUMNS), strict=False):
            later_devices = len(self._region.devices) - size.shape[1]
            sent = np.pad(np.stack([size, frames], axis=1), ((0, 0), (0, 0), (0, later_devices)))
            for tick, row in zip(held.tolist(), sent, strict=True):
                recent.append(row)
                if tick in wanted:
                    self._sent_before[tick] = np.mean(recent, axis=0)

    def load(self, block: Block, row: int) -> Array:
        """At each device. Without a channel it is 0."""
        if not self._earshot:
            return np.zeros(len(self._region.devices))
        lately = slice(max(row + 1 - TICKS_PER_S, 0), row + 1)
        in_block: Array = np.mean([getattr(block, name)[lately] for name in _COLUMNS], axis=1)
        return self._earshot.asked_s(*self._sent_before.get(block.first_tick + row, in_block)) / TICK_S
