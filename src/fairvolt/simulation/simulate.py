"""A whole scenario in virtual time: its regions side by side, each recorded and audited as it goes."""

import math
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from operator import itemgetter
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.audit.summary import summarize, write_summary
from fairvolt.commissioning.commission import commission
from fairvolt.commissioning.placement import place
from fairvolt.control.rule import Rule
from fairvolt.control.rules import DEFAULT_RULE, find_rule, rule_name
from fairvolt.control.settings import Fleet
from fairvolt.errors import InputError
from fairvolt.operator.log import append_lines
from fairvolt.progress import Progress
from fairvolt.record import layout
from fairvolt.record.bundles import bundled_regions, merged
from fairvolt.record.size import usual_kind
from fairvolt.record.write import claim_record, finish_record, keep_summary, starting_record
from fairvolt.scenario.limits import MAX_HOSTS
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.options import varied
from fairvolt.simulation.region_run import Control, VirtualCluster
from fairvolt.simulation.team import Result, Team, run_team
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.workers import in_parallel, job_count

ControlFactory = Callable[[Scenario, str, Array, int], Control]  # as VirtualCluster

BUNDLE_DEVICES = 2_000
_TEAM_DEVICES = 12_000
_BLOCK_ROWS = 150_000
_LONGEST_BLOCK_S = 60


@dataclass(frozen=True)
class Order:
    """One simulation."""

    scenario: Scenario
    out: Path
    control: str
    record: str
    hosts: int = 3
    node_factory: ControlFactory = VirtualCluster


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
    scenario = varied(scenario, seed, regulators)
    control = rule_name(control) if node_factory is VirtualCluster else str(control)
    order = Order(scenario, Path(out), control, record or usual_kind(scenario), hosts, node_factory)
    return simulate_all([order], jobs)[0]


def simulate_all(orders: Sequence[Order], jobs: int | None = None) -> list[dict[str, Any]]:
    """Their summaries. They share one pool of workers, which starts from the last: give the costliest last."""
    began_s, jobs = time.monotonic(), job_count(jobs)
    for order in orders:
        if order.hosts > MAX_HOSTS:
            raise InputError(f"hosts: at most {MAX_HOSTS:,}, not {order.hosts:,}")
    # Orders differ in cost, so several are cut finer than one would be.
    parts = jobs if jobs == 1 or len(orders) == 1 else math.ceil(2 * jobs / len(orders))
    placements = [place(order.scenario, order.hosts) for order in orders]
    # Commissioned once, so that not even rounding depends on who shares a process.
    scenarios = {id(order.scenario): order.scenario for order in orders}
    fleets = {key: commission(scenario) for key, scenario in scenarios.items()}
    teams = [
        _teams(order, fleets[id(order.scenario)], host, parts) for order, host in zip(orders, placements, strict=True)
    ]
    tasks = [team for own in teams for team in own]
    with ExitStack() as held:
        claims = [held.enter_context(claim_record(order.out)) for order in orders]  # all before any is replaced
        for order, claim, host in zip(orders, claims, placements, strict=True):
            info = {"mode": "simulate", "control": order.control, "hosts": order.hosts, "radio": _has_radio(order)}
            with starting_record(claim, order.scenario, order.record, host, info | {"bundle_devices": BUNDLE_DEVICES}):
                pass
        with Progress("Simulating", sum(team.whole.ticks * (len(team.hosts) + 1) for team in tasks)):
            results = list(in_parallel(partial(run_team, core_to_spare=len(tasks) < jobs), tasks[::-1], jobs))
        wall_s = round(time.monotonic() - began_s, 3)
        return [_finish(order, [results.pop() for _ in own], wall_s) for order, own in zip(orders, teams, strict=True)]


def _has_radio(order: Order) -> bool:
    """Whatever stands in for the controllers is held to every promise."""
    return order.node_factory is not VirtualCluster or bool(find_rule(order.control).payload)


def _finish(order: Order, results: list[Result], wall_s: float) -> dict[str, Any]:
    findings = [found for team_findings, _ in results for found in team_findings]
    requests = sorted((line for _, log in results for line in log), key=itemgetter("t_s", "device"))
    append_lines(order.out / layout.REQUESTS, requests)
    summary = summarize(findings, requests, finish_record(order.out, ticks=order.scenario.ticks, wall_s=wall_s))
    write_summary(order.out, summary, findings)
    if order.record == "light":
        keep_summary(order.out, summary)
    return summary


def _teams(order: Order, fleet: Fleet, host: Array, jobs: int) -> list[Team]:
    scenario, node_factory = order.scenario, order.node_factory
    regions = bundled_regions(scenario, BUNDLE_DEVICES)
    block_s = _BLOCK_ROWS // (TICKS_PER_S * max(len(region.devices) for region in regions) + 1)
    shares, block_ticks = _share_out(regions, jobs), TICKS_PER_S * min(max(block_s, 1), _LONGEST_BLOCK_S)
    if node_factory is not VirtualCluster:
        shares = [[region] for share in shares for region in share]
    host_count, teams = len(np.unique(host)), []
    for whole, share in zip(merged(scenario, shares), shares, strict=True):
        rows = np.searchsorted(scenario.devices.id, whole.devices.id)
        factory = partial(VirtualCluster, fleet=fleet.take(rows)) if node_factory is VirtualCluster else node_factory
        make_control = partial(factory, whole, order.control, host[rows], host_count)
        teams.append(Team(whole, share, host[rows], make_control, order.out, order.record == "light", block_ticks))
    return teams


def _share_out(regions: list[Scenario], jobs: int) -> list[list[Scenario]]:
    """Consecutive regions in teams of about equal size, the same number of teams for each job."""
    sizes = np.array([len(region.devices) for region in regions]) + 1
    count = jobs * math.ceil(sizes.sum() / jobs / _TEAM_DEVICES)
    if count >= len(regions):
        return [[region] for region in regions]
    team = (np.cumsum(sizes) - sizes / 2) * count // sizes.sum()
    return [[regions[at] for at in np.flatnonzero(team == number)] for number in np.unique(team)]
