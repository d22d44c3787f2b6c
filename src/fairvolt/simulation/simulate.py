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
from fairvolt.commissioning.commission import commission
from fairvolt.commissioning.placement import place
from fairvolt.control.rules import DEFAULT_RULE, find_rule
from fairvolt.errors import InputError
from fairvolt.grid.block import Block
from fairvolt.operator.log import append_lines
from fairvolt.record import layout
from fairvolt.record.bundles import bundled_regions, merged
from fairvolt.record.joined import share_of
from fairvolt.record.write import Recorder, finish_record, keep_summary, start_record
from fairvolt.scenario.limits import MAX_HOSTS, MAX_SEED
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.region_run import Control, RegionRun, VirtualCluster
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
    """Regions that one process steps as one, since each batch has a fixed cost. Each is recorded and audited alone."""

    whole: Scenario
    regions: list[Scenario]
    hosts: Array
    make_control: Callable[[], Control]
    out: Path
    light: bool
    block_ticks: int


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
    if hosts > MAX_HOSTS:
        raise InputError(f"hosts: at most {MAX_HOSTS:,}, not {hosts:,}")
    host = place(scenario, hosts)
    info = {"mode": "simulate", "control": control, "hosts": hosts, "bundle_devices": BUNDLE_DEVICES}
    teams = _teams(scenario, out, control, host, jobs, record == "light", node_factory)
    with start_record(out, scenario, record, host, **info):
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
        teams.append(_Team(whole, share, host[rows], make_control, out, light, block_ticks))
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
    piece_ticks = _PIECE_BLOCKS * team.block_ticks * (layout.LIGHT_EVERY_TICKS if team.light else 1)
    recorders = [Recorder(team.out, region, light=team.light, piece_ticks=piece_ticks) for region in team.regions]
    shares = [np.searchsorted(team.whole.devices.id, region.devices.id) for region in team.regions]
    auditors = [Auditor(region, hosts=team.hosts[rows]) for region, rows in zip(team.regions, shares, strict=True)]

    def sink(block: Block) -> None:
        for rows, recorder, auditor in zip(shares, recorders, auditors, strict=True):
            share = share_of(block, rows)
            recorder(share)
            auditor.feed(share)

    control = team.make_control()
    try:
        RegionRun(team.whole, control, sink, team.block_ticks).run()
        for recorder in recorders:
            recorder.close()
    except OSError as error:
        raise InputError(f"cannot write the record in {team.out}: {error}") from error
    return [auditor.findings() for auditor in auditors], control.requests()
