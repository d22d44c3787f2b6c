"""One size of the solar fleet, simulated through the scenario's weather and judged by the audit."""

from dataclasses import dataclass, replace

import numpy as np

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.findings import Findings
from fairvolt.audit.groups import DEADLINE_TICKS
from fairvolt.audit.loading import Loads
from fairvolt.audit.plant import Point
from fairvolt.audit.stretch import cut
from fairvolt.commissioning.placement import place
from fairvolt.grid.block import Block
from fairvolt.grid.network import NoPowerFlow
from fairvolt.grid.weather import Weather
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.problems import quoted
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.units import TICKS_PER_S, Array

VOLTAGE, CURTAILMENT, LOADING = "voltage", "curtailment", "loading"
LONGEST_SPELL_S = DEADLINE_TICKS / TICKS_PER_S

_SIZED = ("kva", "kw", "ramp_kw_s", "kw_min", "kw_max", "kvar_inject", "kvar_absorb")
_HOSTS = 3
_BLOCK_TICKS = 10 * TICKS_PER_S


@dataclass(frozen=True)
class Limit:
    """One that a trial went past."""

    kind: str
    where: str


@dataclass(frozen=True)
class Instant:
    t_s: float
    point: Point
    sun: Array


@dataclass(frozen=True)
class Trial:
    """With `out_of_band`, it was stopped early and has no figures."""

    added_kw: float
    out_of_band: Limit | None = None
    curtailed_share: float = 0.0
    most_curtailed: str = ""
    lowest_pu: float = np.nan
    highest_pu: float = np.nan
    tap_operations: int = 0
    loads: Loads | None = None
    worst_voltage: Instant | None = None
    worst_loading: Instant | None = None


def resized(scenario: Scenario, growing: Array, added_kw: float) -> Scenario:
    """The `growing` devices, each in proportion, with that much solar between them."""
    devices = scenario.devices
    factor = np.where(growing, added_kw / devices.kw[growing].sum(), 1)
    sized = {name: getattr(devices, name) for name in _SIZED}
    sized = {name: column * np.where(np.isfinite(column), factor, 1) for name, column in sized.items()}
    return replace(scenario, devices=replace(devices, **sized))


def try_size(scenario: Scenario, growing: Array, added_kw: float, rule: str, to_the_end: bool = False) -> Trial:
    scenario = resized(scenario, growing, added_kw)
    try:
        hosts = place(scenario, _HOSTS)
        watch = _Watch(scenario, hosts, to_the_end)
        run = RegionRun(scenario, VirtualCluster(scenario, rule, hosts, len(np.unique(hosts))), watch.see, _BLOCK_TICKS)
        while run.grid.tick + 1 < scenario.ticks and not watch.stopped:
            run.step()
        run.grid.close()
    except NoPowerFlow:
        return Trial(added_kw, Limit(VOLTAGE, "the power flow has no solution"))
    findings = watch.findings
    spells, accounts = findings.spells, findings.accounts
    if watch.failed:
        return Trial(added_kw, _where_out_of_band(findings, scenario), loads=findings.loads)
    lost_kwh = accounts["curtailed_kwh"] + accounts["tripped_kwh"]
    shares = lost_kwh / np.maximum(accounts["sun_kwh"], 1e-12)
    return Trial(
        added_kw,
        curtailed_share=float(lost_kwh.sum() / max(accounts["sun_kwh"].sum(), 1e-12)),
        most_curtailed=f"{quoted(findings.devices[shares.argmax()])} loses {shares.max():.0%}",
        lowest_pu=spells.lowest.v_pu,
        highest_pu=spells.highest.v_pu,
        tap_operations=findings.spent.tap_operations,
        loads=findings.loads,
        worst_voltage=watch.worst_voltage,
        worst_loading=watch.worst_loading,
    )


class _Watch:
    """Audits each block, and keeps the state of the feeder at the worst instants so far."""

    def __init__(self, scenario: Scenario, hosts: Array, to_the_end: bool) -> None:
        self._scenario, self._auditor, self._to_the_end = scenario, Auditor(scenario, hosts), to_the_end
        self.findings = self._auditor.findings()
        self.worst_voltage: Instant | None = None
        self.worst_loading: Instant | None = None

    @property
    def failed(self) -> bool:
        return self.findings.spells.longest_s > LONGEST_SPELL_S

    @property
    def stopped(self) -> bool:
        return self.failed and not self._to_the_end

    def see(self, block: Block) -> None:
        """Stops within a second of a failure, since verdicts on a feeder that is far out of band take minutes."""
        start = 0
        while start < len(block) and not self.stopped:
            safe_s = LONGEST_SPELL_S - self.findings.spells.longest_s
            stop = min(start + TICKS_PER_S * max(int(safe_s), 1), len(block))
            self._judge(cut(block, start, stop))
            start = stop

    def _judge(self, block: Block) -> None:
        self._auditor.feed(block)
        self.findings = findings = self._auditor.findings()
        center_pu = np.mean(self._scenario.band_pu)
        extreme = max(findings.spells.highest, findings.spells.lowest, key=lambda each: abs(each.v_pu - center_pu))
        self.worst_voltage = self._at(block, round((extreme.t_s or 0) * TICKS_PER_S)) or self.worst_voltage
        if findings.loads and len(findings.loads.peak):
            tick = int(findings.loads.peak_tick[findings.loads.peak.argmax()])
            self.worst_loading = self._at(block, tick) or self.worst_loading

    def _at(self, block: Block, tick: int) -> Instant | None:
        if (at := tick - block.first_tick) < 0:
            return None
        sun, load, source_pu = Weather(self._scenario).at(tick)
        point = Point(block.p_kw[at].copy(), block.q_kvar[at].copy(), load, source_pu, block.switches[at].copy())
        return Instant(tick / TICKS_PER_S, point, sun)


def _where_out_of_band(findings: Findings, scenario: Scenario) -> Limit:
    spells, (low_pu, high_pu) = findings.spells, scenario.band_pu
    if spells.rulings:
        first = min(spells.rulings, key=lambda ruling: ruling.from_s)
        bus, v_pu, t_s = first.buses[0], first.worst_pu, first.worst_s
    else:
        worst = spells.highest if spells.highest.v_pu - high_pu > low_pu - spells.lowest.v_pu else spells.lowest
        bus, v_pu, t_s = worst.bus, worst.v_pu, worst.t_s or 0
    return Limit(VOLTAGE, f"{quoted(bus)} is at {v_pu:.3f} pu at {t_s:g} s")
