"""A whole scenario in virtual time: its regions side by side, each recorded and audited as it goes."""

import math
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from operator import itemgetter
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.findings import Findings
from fairvolt.audit.summary import summarize, write_summary
from fairvolt.control.rules import DEFAULT_RULE, find_rule
from fairvolt.errors import InputError
from fairvolt.grid.simulator import Grid
from fairvolt.launch.commission import commission
from fairvolt.launch.operator_log import append_lines
from fairvolt.launch.placement import place
from fairvolt.launch.region_run import Control, TeamRun, VirtualCluster
from fairvolt.record import layout
from fairvolt.record.block import Block
from fairvolt.record.bundles import bundled_regions, merged
from fairvolt.record.write import Recorder, finish_record, keep_summary, start_record
from fairvolt.scenario.limits import MAX_SEED
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.workers import in_parallel, job_count

ControlFactory = Callable[[Scenario, str, Array, int], Control]  # as VirtualCluster

BUNDLE_DEVICES = 2_000
_TEAM_DEVICES = 12_000
_BLOCK_ROWS = 150_000
_LONGEST_BLOCK_S = 60
_PIECE_BLOCKS = 10


@dataclass(frozen=True)
class _Team:
    """The regions that one process steps together."""

    whole: Scenario
    regions: list[Scenario]
    make_control: Callable[[], Control]
    out: Path
    light: bool


def simulate(
    scenario: Scenario,
    out: Path | str,
    control: str = DEFAULT_RULE,
    seed: int | None = None,
    hosts: int = 3,
    jobs: int | None = None,
    record: str = "full",
    node_factory: ControlFactory = VirtualCluster,
) -> dict[str, Any]:
    """Writes the record and summary.json to `out` and returns the summary. Only `wall_s` depends on `jobs`."""
    began_s, out, jobs = time.monotonic(), Path(out), job_count(jobs)
    if seed is not None:
        if not 0 <= seed <= MAX_SEED:
            raise InputError(f"seed: must be from 0 to {MAX_SEED}, not {seed}")
        scenario = replace(scenario, seed=seed)
    if node_factory is VirtualCluster:
        find_rule(control)
    host = place(scenario, hosts)
    start_record(out, scenario, record, mode="simulate", control=control, hosts=hosts, bundle_devices=BUNDLE_DEVICES)

    shares = _share_out(bundled_regions(scenario, BUNDLE_DEVICES), jobs)
    if node_factory is not VirtualCluster:
        shares = [[region] for share in shares for region in share]
    # Commissioned once, so that not even rounding depends on who shares a process.
    fleet, host_count, teams = commission(scenario), len(np.unique(host)), []
    for whole, regions in zip(merged(scenario, shares), shares, strict=True):
        rows = np.searchsorted(scenario.devices.id, whole.devices.id)
        factory = partial(VirtualCluster, fleet=fleet.take(rows)) if node_factory is VirtualCluster else node_factory
        make_control = partial(factory, whole, control, host[rows], host_count)
        teams.append(_Team(whole, regions, make_control, out, record == "light"))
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


def _share_out(regions: list[Scenario], jobs: int) -> list[list[Scenario]]:
    """Consecutive regions in teams of about equal size, the same number of teams for each job."""
    sizes = np.array([len(region.devices) for region in regions]) + 1
    count = jobs * math.ceil(sizes.sum() / jobs / _TEAM_DEVICES)
    if count >= len(regions):
        return [[region] for region in regions]
    team = (np.cumsum(sizes) - sizes / 2) * count // sizes.sum()
    return [[regions[at] for at in np.flatnonzero(team == number)] for number in np.unique(team)]


def _run_team(team: _Team) -> tuple[list[Findings], list[dict[str, Any]]]:
    control, watchers = team.make_control(), [_Watcher(region, team.out, team.light) for region in team.regions]
    grids = [Grid(region, sink, sink.block_ticks) for region, sink in zip(team.regions, watchers, strict=True)]
    try:
        TeamRun(team.whole, control, grids).run()
        return [watcher.finish() for watcher in watchers], control.requests()
    except OSError as error:
        raise InputError(f"cannot write the record in {team.out}: {error}") from error


class _Watcher:
    """A sink that records a region and audits the very arrays that it records."""

    def __init__(self, region: Scenario, out: Path, light: bool) -> None:
        block_s = _BLOCK_ROWS // (TICKS_PER_S * len(region.devices) + 1)
        self.block_ticks = TICKS_PER_S * min(max(block_s, 1), _LONGEST_BLOCK_S)
        piece_ticks = _PIECE_BLOCKS * self.block_ticks * (layout.LIGHT_EVERY_TICKS if light else 1)
        self._recorder, self._auditor = Recorder(out, region, light=light, piece_ticks=piece_ticks), Auditor(region)

    def __call__(self, block: Block) -> None:
        self._recorder(block)
        self._auditor.feed(block)

    def finish(self) -> Findings:
        self._recorder.close()
        return self._auditor.findings()
