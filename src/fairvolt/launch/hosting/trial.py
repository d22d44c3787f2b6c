"""One fleet, simulated through the scenario's weather and on until it has settled, and judged by the audit."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.costs.loading import Loads
from fairvolt.audit.physics.plant import Point
from fairvolt.audit.results.findings import Findings
from fairvolt.audit.stream.stretch import cut
from fairvolt.commissioning.placement import place
from fairvolt.grid.block import Block
from fairvolt.grid.solution import NoPowerFlow
from fairvolt.grid.weather import Weather
from fairvolt.launch.hosting import settling
from fairvolt.launch.hosting.limits import (
    CURTAILMENT,
    LOADING,
    LONGEST_SPELL_S,
    TIME_OUT_WINDOW_S,
    VOLTAGE,
    Limit,
    Limits,
)
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.problems import quoted
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.units import TICKS_PER_S, Array

_HOSTS = 3
_LEAST_SUN_KWH = 1e-6


@dataclass(frozen=True)
class Instant:
    tick: int
    kw: Array
    kvar: Array
    steppers: Array

    def in_weather(self, weather: Weather) -> tuple[Point, Array]:
        """The state of the feeder, and the sun."""
        sun, load, source_pu = weather.at(self.tick)
        return Point(self.kw, self.kvar, load, source_pu, self.steppers), sun


@dataclass(frozen=True)
class Figures:
    settled_s: float
    curtailed_share: float
    most_lost_share: float  # by any one inverter
    time_out_s: int
    lowest_pu: float
    highest_pu: float
    tap_operations: int
    loads: Loads | None
    worst_voltage: Instant
    worst_loading: Instant | None


def try_fleet(scenario: Scenario, rule: str, limits: Limits, most_loading: Array | None) -> Figures | Limit:
    """Ends at the first limit that is passed. `most_loading` has a value for each line and transformer."""
    longer = settling.with_weather_held(scenario, scenario.duration_s + settling.MOST_WAIT_S)
    watch = _Watch(longer, limits, most_loading)
    run = _run(longer, rule, watch.see)
    while run.grid.tick + 1 < longer.ticks:
        run.run(min(run.grid.tick + 1 + settling.BLOCK_S * TICKS_PER_S, longer.ticks))
        if watch.passed or (watch.settled and run.grid.tick + 1 >= scenario.ticks):
            break
    return watch.passed or (None if watch.settled else watch.settling.restlessness()) or watch.outcome()


def uncontrolled_loads(scenario: Scenario) -> Loads | None:
    """Through the scenario's own weather."""
    auditor = Auditor(scenario, for_figures_only=True)
    try:
        _run(scenario, "none", auditor.feed).run()
    except NoPowerFlow:
        return None
    return auditor.findings().loads


def _run(scenario: Scenario, rule: str, sink: Callable[[Block], None]) -> RegionRun:
    hosts = place(scenario, _HOSTS)
    return RegionRun(
        scenario, VirtualCluster(scenario, rule, hosts, len(np.unique(hosts))), sink, settling.BLOCK_S * TICKS_PER_S
    )


class _Watch:
    """Audits each block against the limits, and keeps the state of the feeder at the worst instants so far."""

    def __init__(self, scenario: Scenario, limits: Limits, most_loading: Array | None) -> None:
        self.passed: Limit | None = None
        self.settling, self.settled = settling.Settling(scenario), False
        self._scenario, self._limits, self._most_loading = scenario, limits, most_loading
        self._auditor = Auditor(scenario, place(scenario, _HOSTS), for_figures_only=True)
        self._weather = Weather(scenario)
        self._findings = self._auditor.findings()
        self._accounts = deque([self._findings.accounts], maxlen=settling.QUIET_S // settling.BLOCK_S + 1)
        self._worst_voltage: Instant | None = None
        self._worst_loading: Instant | None = None

    def see(self, block: Block) -> None:
        """Stops within a second of a long spell, since verdicts on a feeder that is far out of band take minutes."""
        start = 0
        while start < len(block) and not self.passed:
            safe_s = LONGEST_SPELL_S - self._findings.spells.longest_s
            stop = min(start + TICKS_PER_S * max(int(safe_s), 1), len(block))
            self._judge(cut(block, start, stop))
            start = stop
        self._accounts.append(self._findings.accounts)
        self.settling.see(block)
        now, _ = _instant(block, len(block) - 1).in_weather(self._weather)
        self.settled = not self.passed and self.settling.is_settled(now)

    def outcome(self) -> Figures | Limit:
        """Sun that is lost once the feeder has settled is lost for hours, so that share counts if it is the larger."""
        findings, limits = self._findings, self._limits
        whole = _lost_and_sun_kwh(findings.accounts)
        lost_kwh, sun_kwh = np.stack([whole, whole - _lost_and_sun_kwh(self._accounts[0])], axis=1)
        share = float((lost_kwh.sum(axis=1) / np.maximum(sun_kwh.sum(axis=1), _LEAST_SUN_KWH)).max())
        shares = (lost_kwh / np.maximum(sun_kwh, _LEAST_SUN_KWH)).max(axis=0)
        loser = f"{quoted(findings.devices[shares.argmax()])} loses {shares.max():.0%}"
        if share > limits.curtailed:
            return Limit(CURTAILMENT, f"{share:.1%} of the PV energy; {loser}")
        if shares.max() > limits.most_customer_loss:
            return Limit(CURTAILMENT, f"{loser} of its energy")
        assert self._worst_voltage is not None
        return Figures(
            settled_s=findings.ticks / TICKS_PER_S,
            curtailed_share=share,
            most_lost_share=float(shares.max()),
            time_out_s=_time_out_s(findings),
            lowest_pu=findings.spells.lowest.v_pu,
            highest_pu=findings.spells.highest.v_pu,
            tap_operations=findings.spent.tap_operations,
            loads=findings.loads,
            worst_voltage=self._worst_voltage,
            worst_loading=self._worst_loading,
        )

    def _judge(self, block: Block) -> None:
        self._auditor.feed(block)
        self._findings = findings = self._auditor.findings()
        self.passed = self._out_of_band() or self._overloaded()
        center_pu = np.mean(self._scenario.band_pu)
        extreme = max(findings.spells.highest, findings.spells.lowest, key=lambda each: abs(each.v_pu - center_pu))
        if (at := round((extreme.t_s or 0) * TICKS_PER_S) - block.first_tick) >= 0:
            self._worst_voltage = _instant(block, at)
        if findings.loads and len(findings.loads.peak):
            at = int(findings.loads.peak_tick[findings.loads.peak.argmax()]) - block.first_tick
            self._worst_loading = _instant(block, at) if at >= 0 else self._worst_loading

    def _out_of_band(self) -> Limit | None:
        spells, (low_pu, high_pu) = self._findings.spells, self._scenario.band_pu
        if spells.highest.v_pu > self._limits.highest_pu(self._scenario.band_pu):
            peak = spells.highest
            return Limit(VOLTAGE, f"{quoted(peak.bus)} peaks at {peak.v_pu:.4f} pu at {peak.t_s:g} s")
        if spells.longest_s > LONGEST_SPELL_S:
            if spells.rulings:
                first = min(spells.rulings, key=lambda ruling: ruling.from_s)
                row, v_pu, t_s, _ = first.worst_first[0]
                bus = first.bus_names[row]
            else:
                worst = spells.highest if spells.highest.v_pu - high_pu > low_pu - spells.lowest.v_pu else spells.lowest
                bus, v_pu, t_s = worst.bus, worst.v_pu, worst.t_s or 0
            return Limit(VOLTAGE, f"{quoted(bus)} is at {v_pu:.4f} pu at {t_s:g} s")
        if (time_out_s := _time_out_s(self._findings)) > self._limits.time_out_s:
            end_s = self._findings.ticks / TICKS_PER_S
            return Limit(VOLTAGE, f"short excursions add up to {time_out_s} s out of band by {end_s:g} s")
        return None

    def _overloaded(self) -> Limit | None:
        loads = self._findings.loads
        if self._most_loading is None or loads is None or (loads.peak <= self._most_loading).all():
            return None
        worst = (loads.peak / self._most_loading).argmax()
        return Limit(LOADING, f"{quoted(str(loads.name[worst]))} is at {loads.peak[worst]:.0%}")


def _instant(block: Block, at: int) -> Instant:
    return Instant(block.first_tick + at, block.p_kw[at].copy(), block.q_kvar[at].copy(), block.steppers[at].copy())


def _lost_and_sun_kwh(accounts: dict[str, Array]) -> Array:
    return np.array(
        [accounts["curtailed_kwh"] + accounts["own_curve_kwh"] + accounts["tripped_kwh"], accounts["sun_kwh"]]
    )


def _time_out_s(findings: Findings) -> int:
    """The most seconds of any window in which some customer was out of band."""
    so_far = np.r_[np.zeros(TIME_OUT_WINDOW_S, int), np.cumsum(findings.series.out_of_band_buses > 0)]
    return int((so_far[TIME_OUT_WINDOW_S:] - so_far[:-TIME_OUT_WINDOW_S]).max(initial=0))
