"""The load of a shared channel: at each radio, the time that all in its range ask for, over the time open to them."""

from collections.abc import Sequence

import numpy as np

from fairvolt.scenario.earshot import Earshot, has_radio
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S, Array


class AirLoad:
    def __init__(self, scenario: Scenario) -> None:
        channel = scenario.radio.shared
        self._earshot = channel and Earshot(scenario, channel)
        self._radios = np.flatnonzero(has_radio(scenario) & bool(channel))
        self._this_second_s = np.zeros(len(self._radios))
        self._second = 0
        self.asked_s = np.zeros((2, len(self._radios)))  # in all, and in the worst second

    def feed(self, tick: int, frames: Array, sent_bytes: Array) -> None:
        """What each device has sent from this tick on, within its second."""
        if not self._earshot:
            return
        if (second := tick // TICKS_PER_S) != self._second:
            self._second, self._this_second_s[:] = second, 0
        asked_s = self._earshot.asked_s(sent_bytes, frames)[self._radios]
        self._this_second_s += asked_s
        self.asked_s[0] += asked_s
        self.asked_s[1] = np.maximum(self.asked_s[1], self._this_second_s)


def summarize_air(asked_s: Sequence[Array], ticks: int) -> dict[str, float]:
    """From each region's `AirLoad.asked_s`. Nothing, if there is no channel."""
    in_all_s, worst_second_s = np.concatenate(asked_s, axis=1)
    if not len(in_all_s):
        return {}
    mean = in_all_s * TICKS_PER_S / max(ticks, 1)
    loads = {"median": np.median(mean), "worst": mean.max(), "worst_second": worst_second_s.max()}
    return {f"air_load_{name}": round(float(load), 5) for name, load in loads.items()}
