"""What each voltage sensor shows: the truth with its error and noise, in steps, as last polled, and any fault."""

import math
from bisect import insort

import numpy as np

from fairvolt import chance
from fairvolt.grid import hardware
from fairvolt.grid.polling import Beats, Held
from fairvolt.scenario.model import Event, Scenario
from fairvolt.units import TICKS_PER_S, Array


def fault_end_tick(event: Event) -> float:
    """The first tick at which a `sensor` event is over. Without `down_s`, a bias or a stuck reading stays.

    A polled device shows a spike at its next poll, and the end of any fault only at the poll after that end.
    """
    if event.fields["fault"] == "spike":
        return event.tick + 1
    down_s = event.fields.get("down_s")
    return math.inf if down_s is None else event.tick + round(down_s * TICKS_PER_S)


def fixed_errors_pu(scenario: Scenario) -> Array:
    """By how much each meter reads high, drawn evenly from its range."""
    share = 2 * chance.uniform(chance.keys(scenario.seed, "meter error", scenario.devices.id), 0) - 1
    return (share * hardware.meter_error_pu(scenario)).astype(np.float32)


class Sensors:
    def __init__(self, scenario: Scenario) -> None:
        self._noise_pu = np.float32(scenario.inverters.noise_pu)
        self._streams = chance.keys(scenario.seed, "sensor noise", scenario.devices.id)
        errors_pu = fixed_errors_pu(scenario)
        self._errors_pu = errors_pu if errors_pu.any() else None
        self._step_pu = np.float32(scenario.inverters.step_pu)
        self._beats = Beats(scenario)
        self.shown = Held(self._beats, 1)
        self._spike_wait_ticks = int(self._beats.period_ticks.max(initial=1)) - 1
        self._faults: list[Event] = []
        for event in scenario.events:
            self.add(event)

    def add(self, event: Event) -> None:
        if event.kind == "sensor":
            insort(self._faults, event, key=lambda fault: fault.tick)

    def read(self, tick: int, v_pu: Array) -> Array:
        read_pu = self.with_errors(v_pu) + self._noise_pu * chance.normal(self._streams, tick)
        self._faults = [fault for fault in self._faults if self._end_tick(fault) > tick]
        for fault in self._faults:
            if fault.tick > tick:
                break
            if fault.fields["fault"] == "bias":
                read_pu[fault.devices] += np.float32(fault.fields["pu"])
            elif fault.fields["fault"] == "spike":
                unshown = tick - fault.tick < self._beats.period_ticks[fault.devices]
                read_pu[fault.devices[unshown]] = fault.fields["pu"]
            else:
                read_pu[fault.devices] = fault.fields["pu"]
        if self._step_pu:
            read_pu = np.round(read_pu / self._step_pu) * self._step_pu
        return self.shown.at(tick, read_pu)[0]

    def felt(self, tick: int, v_pu: Array, read_pu: Array) -> Array:
        """What a curve goes by. It needs no poll and averages the noise away, but a fault misleads it too."""
        v_pu = self.with_errors(v_pu)
        faulty = [fault.devices for fault in self._faults if fault.tick <= tick]
        if not faulty:
            return v_pu
        felt_pu, rows = v_pu.copy(), np.concatenate(faulty)
        felt_pu[rows] = read_pu[rows]
        return felt_pu

    def with_errors(self, v_pu: Array) -> Array:
        return v_pu if self._errors_pu is None else v_pu + self._errors_pu

    def _end_tick(self, fault: Event) -> float:
        return fault_end_tick(fault) + self._spike_wait_ticks * (fault.fields["fault"] == "spike")
