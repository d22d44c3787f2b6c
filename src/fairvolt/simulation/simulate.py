"""A whole scenario in virtual time: its regions side by side, each recorded and audited as it goes."""

import json
import math
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass, replace
from functools import cached_property, partial
from operator import itemgetter
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt import files
from fairvolt.audit.results.stitch import stitched
from fairvolt.audit.results.summary import summarize, write_summary
from fairvolt.commissioning.commission import commission
from fairvolt.commissioning.placement import place
from fairvolt.control.rule import Rule
from fairvolt.control.rules import DEFAULT_RULE, find_rule, rule_name
from fairvolt.control.settings import Fleet
from fairvolt.errors import InputError
from fairvolt.files import append_lines
from fairvolt.precompile import precompile
from fairvolt.record import layout
from fairvolt.record.bundles import bundled_regions, merged
from fairvolt.record.size import usual_kind
from fairvolt.record.write import claim_record, finish_record, keep_summary, starting_record
from fairvolt.scenario.limits import MAX_HOSTS
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.checkpoints import Checkpoints, discard_checkpoints
from fairvolt.simulation.dispatch import run_teams
from fairvolt.simulation.options import varied
from fairvolt.simulation.parts import Part, cut_into_parts, seam_figures, seam_note
from fairvolt.simulation.region_run import Control, VirtualCluster
from fairvolt.simulation.team import Result, Team
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.workers import job_count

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
    part_count: int | None = None

    @cached_property
    def parts(self) -> list[Part]:
        return cut_into_parts(self.scenario, self.record, self.part_count)

    @cached_property
    def kept(self) -> Checkpoints:
        rules = [find_rule(self.control)] if self.node_factory is VirtualCluster else []
        inputs = self.scenario, self.control, self.record, self.hosts, self.parts
        return Checkpoints(self.out, inputs, rules, (layout.SCENARIO, layout.HOSTS, layout.DEVICES, layout.SIGNALS))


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
    parts: int | None = None,
) -> dict[str, Any]:
    """Writes the record and summary.json to `out` and returns the summary. Only `wall_s` depends on `jobs`."""
    scenario.require_end()
    scenario = varied(scenario, seed, regulators)
    control = rule_name(control) if node_factory is VirtualCluster else str(control)
    record = record or ("light" if (parts or 1) > 1 else usual_kind(scenario))
    return simulate_all([Order(scenario, Path(out), control, record, hosts, node_factory, parts)], jobs)[0]


def simulate_all(orders: Sequence[Order], jobs: int | None = None) -> list[dict[str, Any]]:
    """Their summaries. They share one pool of workers, which starts from the last: give the costliest last."""
    began_s, jobs = time.monotonic(), job_count(jobs)
    for order in orders:
        if order.hosts > MAX_HOSTS:
            raise InputError(f"hosts: at most {MAX_HOSTS:,}, not {order.hosts:,}")
    if jobs > 1:
        precompile(jobs)
    with ExitStack() as held:
        claims = [held.enter_context(claim_record(order.out)) for order in orders]  # all before any is replaced
        results = _run(orders, claims, jobs)
        wall_s = round(time.monotonic() - began_s, 3)
        return [_finish(order, own, wall_s) for order, own in zip(orders, results, strict=True)]


def _run(orders: Sequence[Order], claims: list[files.Claim], jobs: int) -> list[list[list[Result]]]:
    # Orders differ in cost, so several are cut finer than one would be.
    pieces = jobs if jobs == 1 or len(orders) == 1 else math.ceil(2 * jobs / len(orders))
    # Commissioned once, so that not even rounding depends on who shares a process.
    scenarios = {id(order.scenario): order.scenario for order in orders}
    fleets = {key: commission(scenario) for key, scenario in scenarios.items()}
    placements = [place(order.scenario, order.hosts, fleets[id(order.scenario)].settings) for order in orders]
    teams = [
        _teams(order, fleets[id(order.scenario)], host, pieces if len(order.parts) == 1 else 1)
        for order, host in zip(orders, placements, strict=True)
    ]
    for each in zip(orders, claims, placements, strict=True):
        _begin(*each)
    return run_teams(teams, jobs)


def _begin(order: Order, claim: files.Claim, host: Array) -> None:
    """Starts the record, unless it holds the whole beginning of this very order."""
    with suppress(OSError, ValueError):
        earlier = json.loads((order.out / layout.INFO).read_bytes())
        if earlier.get("fingerprint") == order.kept.fingerprint and not earlier["complete"] and order.kept.can_go_on():
            files.remove_drafts(order.out)
            for name in layout.DERIVED:  # they speak of the interrupted run
                files.withdraw(order.out / name)
            return
    info = {"mode": "simulate", "control": order.control, "hosts": order.hosts, "bundle_devices": BUNDLE_DEVICES}
    is_rule = order.node_factory is VirtualCluster
    info["radio"] = not is_rule or bool(find_rule(order.control).payload)  # a stand-in is held to every promise
    with starting_record(claim, order.scenario, order.record, host, info | {"fingerprint": order.kept.fingerprint}):
        discard_checkpoints(order.out)


def _finish(order: Order, teams: list[list[Result]], wall_s: float) -> dict[str, Any]:
    findings = [stitched(region) for parts in teams for region in zip(*(part.findings for part in parts), strict=True)]
    requests = [line for parts in teams for part in parts for line in part.requests]
    requests.sort(key=itemgetter("t_s", "device"))
    (order.out / layout.REQUESTS).unlink(missing_ok=True)  # of a command that was killed just here
    append_lines(order.out / layout.REQUESTS, requests)
    seams = seam_figures([[part.edges for part in parts] for parts in teams]) if len(order.parts) > 1 else None
    labels = {"parts": seams, "notes": [seam_note(seams)]} if seams else {}
    info = finish_record(order.out, ticks=order.scenario.ticks, wall_s=wall_s, **labels)
    summary = summarize(findings, requests, info, order.scenario) | ({"parts": seams} if seams else {})
    write_summary(order.out, summary, findings)
    if order.record == "light":
        keep_summary(order.out, summary)
    discard_checkpoints(order.out)
    return summary


def _teams(order: Order, fleet: Fleet, host: Array, jobs: int) -> list[Team]:
    scenario = order.scenario
    regions = bundled_regions(scenario, BUNDLE_DEVICES)
    block_s = _BLOCK_ROWS // (TICKS_PER_S * max(len(region.devices) for region in regions) + 1)
    shares, block_ticks = _share_out(regions, jobs), TICKS_PER_S * min(max(block_s, 1), _LONGEST_BLOCK_S)
    if order.node_factory is not VirtualCluster:
        shares = [[region] for share in shares for region in share]
    light, teams = order.record == "light", []
    for whole, share in zip(merged(scenario, shares), shares, strict=True):
        rows = np.searchsorted(scenario.devices.id, whole.devices.id)
        make_control = partial(_control, order, host[rows], fleet.take(rows))
        teams.append(
            Team(whole, share, host[rows], make_control, order.out, light, block_ticks, order.parts, order.kept)
        )
    return teams


def _control(order: Order, hosts: Array, fleet: Fleet, region: Scenario) -> Control:
    """A later part's region has other charges than those that were commissioned."""
    if order.node_factory is not VirtualCluster:
        return order.node_factory(region, order.control, hosts, order.hosts)
    settings = fleet.settings.copy()
    settings["soc"], settings["soc_target"] = region.devices.soc, region.devices.soc_target
    return VirtualCluster(region, order.control, hosts, order.hosts, replace(fleet, settings=settings))


def _share_out(regions: list[Scenario], jobs: int) -> list[list[Scenario]]:
    """Consecutive regions in teams of about equal size, the same number of teams for each job."""
    sizes = np.array([len(region.devices) for region in regions]) + 1
    count = jobs * math.ceil(sizes.sum() / jobs / _TEAM_DEVICES)
    if count >= len(regions):
        return [[region] for region in regions]
    team = (np.cumsum(sizes) - sizes / 2) * count // sizes.sum()
    return [[regions[at] for at in np.flatnonzero(team == number)] for number in np.unique(team)]
