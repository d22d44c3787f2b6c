"""A whole scenario in virtual time: its regions side by side, each recorded and audited as it goes."""

import math
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from operator import itemgetter
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt import files, progress
from fairvolt.audit.auditor import Auditor
from fairvolt.audit.findings import Findings
from fairvolt.audit.summary import summarize, write_summary
from fairvolt.commissioning.commission import commission
from fairvolt.commissioning.placement import place
from fairvolt.control.rule import Rule
from fairvolt.control.rules import DEFAULT_RULE, rule_name
from fairvolt.errors import InputError
from fairvolt.grid.block import Block
from fairvolt.operator.log import append_lines
from fairvolt.record import layout
from fairvolt.record.bundles import bundled_regions, merged
from fairvolt.record.joined import share_of
from fairvolt.record.size import usual_kind
from fairvolt.record.write import Recorder, finish_record, keep_summary, start_record
from fairvolt.scenario.limits import MAX_HOSTS
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.options import varied
from fairvolt.simulation.region_run import Control, RegionRun, VirtualCluster
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.workers import in_parallel, job_count, piped

ControlFactory = Callable[[Scenario, str, Array, int], Control]  # as VirtualCluster

BUNDLE_DEVICES = 2_000
_TEAM_DEVICES = 12_000
_BLOCK_ROWS = 150_000
_LONGEST_BLOCK_S = 60
_PIECE_BLOCKS = 10


@dataclass(frozen=True)
class _Team:
    """Regions that one process steps as one, since each batch has a fixed cost. Each is recorded and audited alone."""

    whole: Scenario
    regions: list[Scenario]
    hosts: Array
    make_control: Callable[[], Control]
    out: Path
    light: bool
    block_ticks: int
    core_to_spare: bool


def simulate(
    scenario: Scenario,
    out: Path | str,
    control: str | type[Rule] = DEFAULT_RULE,
    seed: int | None = None,
    hosts: int = 3,
    jobs: int | None = None,
    record: str | None = None,
    node_factory: ControlFactory = VirtualCluster,
    regulators: str | None = None,
) -> dict[str, Any]:
    """Writes the record and summary.json to `out` and returns the summary. Only `wall_s` depends on `jobs`."""
    began_s, out, jobs = time.monotonic(), Path(out), job_count(jobs)
    scenario, record = varied(scenario, seed, regulators), record or usual_kind(scenario)
    control = rule_name(control) if node_factory is VirtualCluster else str(control)
    if hosts > MAX_HOSTS:
        raise InputError(f"hosts: at most {MAX_HOSTS:,}, not {hosts:,}")
    host = place(scenario, hosts)
    info = {"mode": "simulate", "control": control, "hosts": hosts, "bundle_devices": BUNDLE_DEVICES}
    teams = _teams(scenario, out, control, host, jobs, record == "light", node_factory)
    with start_record(out, scenario, record, host, **info):
        with progress.Progress("Simulating", scenario.ticks * sum(len(team.hosts) + 1 for team in teams)):
            results = list(in_parallel(_run_team, teams, jobs))
        findings = [found for team_findings, _ in results for found in team_findings]
        requests = sorted((line for _, log in results for line in log), key=itemgetter("t_s", "device"))
        append_lines(out / layout.REQUESTS, requests)
        info = finish_record(out, ticks=scenario.ticks, wall_s=round(time.monotonic() - began_s, 3))
        summary = summarize(findings, requests, info)
        write_summary(out, summary, findings)
        if record == "light":
            keep_summary(out, summary)
    return summary


def _teams(
    scenario: Scenario, out: Path, control: str, host: Array, jobs: int, light: bool, node_factory: ControlFactory
) -> list[_Team]:
    regions = bundled_regions(scenario, BUNDLE_DEVICES)
    block_s = _BLOCK_ROWS // (TICKS_PER_S * max(len(region.devices) for region in regions) + 1)
    shares, block_ticks = _share_out(regions, jobs), TICKS_PER_S * min(max(block_s, 1), _LONGEST_BLOCK_S)
    if node_factory is not VirtualCluster:
        shares = [[region] for share in shares for region in share]
    # Commissioned once, so that not even rounding depends on who shares a process.
    fleet, host_count, teams = commission(scenario), len(np.unique(host)), []
    for whole, share in zip(merged(scenario, shares), shares, strict=True):
        rows = np.searchsorted(scenario.devices.id, whole.devices.id)
        factory = partial(VirtualCluster, fleet=fleet.take(rows)) if node_factory is VirtualCluster else node_factory
        make_control = partial(factory, whole, control, host[rows], host_count)
        teams.append(_Team(whole, share, host[rows], make_control, out, light, block_ticks, len(shares) < jobs))
    return teams


def _share_out(regions: list[Scenario], jobs: int) -> list[list[Scenario]]:
    """Consecutive regions in teams of about equal size, the same number of teams for each job."""
    sizes = np.array([len(region.devices) for region in regions]) + 1
    count = jobs * math.ceil(sizes.sum() / jobs / _TEAM_DEVICES)
    if count >= len(regions):
        return [[region] for region in regions]
    team = (np.cumsum(sizes) - sizes / 2) * count // sizes.sum()
    return [[regions[at] for at in np.flatnonzero(team == number)] for number in np.unique(team)]


def _run_team(team: _Team) -> tuple[list[Findings], list[dict[str, Any]]]:
    if team.core_to_spare:
        requests, findings = piped(partial(_step, team), partial(_judge_all, team))
        return findings, requests
    judge = _Judge(team)
    requests = _step(team, judge.take)
    return judge.findings(), requests


def _step(team: _Team, sink: Callable[[Block], None]) -> list[dict[str, Any]]:
    control = team.make_control()
    RegionRun(team.whole, control, sink, team.block_ticks).run()
    return control.requests()


def _judge_all(team: _Team, blocks: Iterator[Block]) -> list[Findings]:
    judge = _Judge(team)
    for block in blocks:
        judge.take(block)
    return judge.findings()


class _Judge:
    """Records and audits each region's share of a team's blocks."""

    def __init__(self, team: _Team) -> None:
        self._out, regions = team.out, team.regions
        piece_ticks = _PIECE_BLOCKS * team.block_ticks * (layout.LIGHT_EVERY_TICKS if team.light else 1)
        self._recorders = [Recorder(team.out, region, light=team.light, piece_ticks=piece_ticks) for region in regions]
        self._shares = [np.searchsorted(team.whole.devices.id, region.devices.id) for region in regions]
        self._auditors = [Auditor(region, team.hosts[rows]) for region, rows in zip(regions, self._shares, strict=True)]

    def take(self, block: Block) -> None:
        for rows, recorder, auditor in zip(self._shares, self._recorders, self._auditors, strict=True):
            share = share_of(block, rows)
            with files.writing_to(self._out):
                recorder(share)
            auditor.feed(share)
        progress.advance(block.v_pu.size + len(block))

    def findings(self) -> list[Findings]:
        with files.writing_to(self._out):
            for recorder in self._recorders:
                recorder.close()
        return [auditor.findings() for auditor in self._auditors]
