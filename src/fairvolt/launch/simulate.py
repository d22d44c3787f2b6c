"""A whole scenario in virtual time: its regions side by side, each recorded and audited as it goes."""

import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.findings import Findings
from fairvolt.audit.summary import summarize, write_summary
from fairvolt.control.rules import DEFAULT_RULE, find_rule
from fairvolt.errors import InputError
from fairvolt.launch.operator_log import append_lines
from fairvolt.launch.placement import place
from fairvolt.launch.region_run import Control, RegionRun, VirtualCluster
from fairvolt.record import layout
from fairvolt.record.block import Block
from fairvolt.record.write import Recorder, finish_record, keep_summary, start_record
from fairvolt.scenario.limits import MAX_SEED
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.regions import split
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.workers import in_parallel, job_count

ControlFactory = Callable[[Scenario, str, Array, int], Control]  # as VirtualCluster

_BLOCK_ROWS = 150_000
_BLOCK_S = 60
_PIECE_BLOCKS = 10


@dataclass(frozen=True)
class _Task:
    region: Scenario
    control: str
    hosts: Array
    host_count: int
    node_factory: ControlFactory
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
    start_record(out, scenario, record, mode="simulate", control=control, hosts=hosts)

    tasks, host_count = [], len(np.unique(host))
    for region in split(scenario):
        rows = np.searchsorted(scenario.devices.id, region.devices.id)
        tasks.append(_Task(region, control, host[rows], host_count, node_factory, out, record == "light"))
    findings, logs = zip(*in_parallel(_run_region, tasks, jobs), strict=True)
    requests = [line for log in logs for line in log]
    append_lines(out / layout.REQUESTS, requests)
    info = finish_record(out, ticks=scenario.ticks, wall_s=round(time.monotonic() - began_s, 3))
    summary = summarize(findings, requests, info)
    write_summary(out, summary, findings)
    if record == "light":
        keep_summary(out, summary)
    return summary


def _run_region(task: _Task) -> tuple[Findings, list[dict[str, Any]]]:
    region = task.region
    block_ticks = TICKS_PER_S * int(np.clip(_BLOCK_ROWS // (TICKS_PER_S * len(region.devices) + 1), 1, _BLOCK_S))
    piece_ticks = _PIECE_BLOCKS * block_ticks * (layout.LIGHT_EVERY_TICKS if task.light else 1)
    auditor = Auditor(region)
    recorder = Recorder(task.out, region, light=task.light, piece_ticks=piece_ticks)

    def sink(block: Block) -> None:
        recorder(block)
        auditor.feed(block)

    control = task.node_factory(region, task.control, task.hosts, task.host_count)
    try:
        RegionRun(region, control, sink, block_ticks).run()
        recorder.close()
    except OSError as error:
        raise InputError(f"cannot write the record in {task.out}: {error}") from error
    return auditor.findings(), control.requests()
