"""When a feeder has come to rest in the weather with which its scenario ends."""

from collections import deque
from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from fairvolt.audit.physics.plant import Point
from fairvolt.grid.block import Block
from fairvolt.grid.network import build_network
from fairvolt.grid.weather import Schedules, Weather
from fairvolt.launch.hosting.limits import SETTLING, Limit
from fairvolt.scenario.model import Event, Scenario
from fairvolt.scenario.problems import quoted
from fairvolt.units import TICKS_PER_S, Array

BLOCK_S = 10
QUIET_S = 120
MOST_WAIT_S = 900  # after the scenario's own end

_STILL_PU = 0.003  # as far as any inverter's voltage moves in QUIET_S
_STILL_SHARE = 0.02  # of the fleet's kva: as far as its vars and its power move
_SWING_PU = 0.01
_RESTLESS_S = 330  # longer than a capacitor's usual time to discharge


def with_weather_held(scenario: Scenario, duration_s: float) -> Scenario:
    """Longer, with nothing new after its own end."""

    events: list[Event] = []
    for event in scenario.events:
        if event.tick >= scenario.ticks:
            continue
        end_s = scenario.duration_s - event.at_s
        if (profile := event.fields.get("profile")) is not None:
            profile = np.asarray(profile, float)
            profile = np.vstack([profile[profile[:, 0] < end_s], [end_s, np.interp(end_s, *profile.T)]])
            events.append(replace(event, fields={**event.fields, "profile": profile}))
        elif event.fields.get("over_s", 0) > end_s:
            events += _ramps_to_the_end(replace(scenario, events=(*events, event)), end_s)
        else:
            events.append(event)
    return replace(scenario, duration_s=duration_s, events=tuple(events))


def _ramps_to_the_end(scenario: Scenario, over_s: float) -> Iterator[Event]:
    """The last event, cut short. Places that it found at different levels get to different ones."""
    event = scenario.events[-1]
    sun, load, source_pu = Weather(scenario).at(scenario.ticks)
    reached = {"solar": sun, "load": load, "source": source_pu, "program": Schedules(scenario).at(scenario.ticks)[0]}
    bus_of, by_device = scenario.devices.bus[event.devices], event.kind in ("solar", "program")
    levels = reached[event.kind][event.devices if by_device else event.buses]
    for level in np.unique(levels).tolist():
        # Both selections shrink, since a scenario's file states them as one.
        buses = np.unique(bus_of[levels == level]) if by_device else event.buses[levels == level]
        devices = event.devices[levels == level if by_device else np.isin(bus_of, buses)]
        buses = event.buses if (levels == level).all() else buses
        yield replace(event, buses=buses, devices=devices, fields={"to": level, "over_s": over_s})


class Settling:
    """Sees each block of BLOCK_S."""

    def __init__(self, scenario: Scenario) -> None:
        self._scenario, self._network = scenario, build_network(scenario)
        self._extremes: deque[tuple[Array, Array, float, float]] = deque(maxlen=QUIET_S // BLOCK_S)
        self._steppers = self._network.steppers.copy()
        self._moved_at = np.zeros((2, len(self._steppers)), int)  # the last tick at which each went up, and down
        self._tick = 0

    def see(self, block: Block) -> None:
        power = float(block.p_kw.sum(axis=1).mean()), float(abs(block.q_kvar).sum(axis=1).mean())
        self._extremes.append((block.v_pu.min(axis=0), block.v_pu.max(axis=0), *power))
        self._tick = block.first_tick + len(block)
        steps = np.diff(block.steppers, axis=0, prepend=self._steppers[None])
        self._moved_at[np.array([(steps > 0).any(axis=0), (steps < 0).any(axis=0)])] = self._tick
        self._steppers = block.steppers[-1].copy()

    def is_settled(self, now: Point) -> bool:
        """Nothing has moved for QUIET_S, and no stepper's own control is counting down to a move."""
        regulators = self._scenario.regulators
        quiet_s = max(QUIET_S, 2 * regulators.patience_s * (regulators.control == "member" and len(self._steppers) > 0))
        if self._tick - self._moved_at.max(initial=0) < quiet_s * TICKS_PER_S or self._swing_pu().max() > _STILL_PU:
            return False
        if (
            np.ptp([each[2:] for each in self._extremes], axis=0).max()
            > _STILL_SHARE * self._scenario.devices.kva.sum()
        ):
            return False
        if regulators.control == "member":
            return True
        rest = self._network.at_rest(now.kw, now.kvar, now.load, now.source_pu, now.steppers)
        return not rest.hunts and np.array_equal(rest.steppers, now.steppers)

    def restlessness(self) -> Limit | None:
        """After MOST_WAIT_S. A feeder that only creeps, as batteries fill, has none."""
        up_and_down = self._moved_at.min(axis=0) > self._tick - 2 * _RESTLESS_S * TICKS_PER_S
        hunting = up_and_down & (self._moved_at.max(axis=0) > self._tick - _RESTLESS_S * TICKS_PER_S)
        after = f"after {MOST_WAIT_S // 60} min of steady weather"
        if self._scenario.circuit is not None and hunting.any():
            name = quoted(str(self._scenario.circuit["switch_name"][hunting.argmax()]))
            return Limit(SETTLING, f"{name} still goes back and forth {after}")
        lowest, highest, *_ = zip(*self._extremes, strict=True)
        swing_pu = self._swing_pu() - abs(highest[-1] + lowest[-1] - highest[0] - lowest[0]) / 2
        if swing_pu.max() > _SWING_PU:
            name = quoted(self._scenario.devices.name[swing_pu.argmax()])
            return Limit(SETTLING, f"{name} still swings by {swing_pu.max():.3f} pu {after}")
        return None

    def _swing_pu(self) -> Array:
        lowest, highest, *_ = zip(*self._extremes, strict=True)
        return np.max(highest, axis=0) - np.min(lowest, axis=0)
