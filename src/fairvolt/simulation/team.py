"""One process's share of a simulation, recorded and audited as it goes, on another core if there is one."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt import files, progress
from fairvolt.audit.auditor import Auditor
from fairvolt.audit.findings import Findings
from fairvolt.grid.block import Block
from fairvolt.grid.lasting import recall
from fairvolt.record import layout
from fairvolt.record.joined import share_of
from fairvolt.record.write import Recorder
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.parts import Edge, Part, Start
from fairvolt.simulation.region_run import Control, RegionRun, VirtualCluster
from fairvolt.simulation.stitch import since_seam
from fairvolt.units import BATTERY, Array
from fairvolt.workers import piped

_PIECE_BLOCKS = 10


@dataclass(frozen=True)
class Team:
    """Regions that one process steps as one, since each batch has a fixed cost. Each is recorded and audited alone."""

    whole: Scenario
    regions: list[Scenario]
    hosts: Array
    make_control: Callable[[Scenario], Control]
    out: Path
    light: bool
    block_ticks: int
    parts: list[Part]


@dataclass(frozen=True)
class Result:
    findings: list[Findings]  # of each region
    edges: tuple[Edge, Edge]
    requests: list[dict[str, Any]]  # the operator's log


def run_part(team: Team, part: Part, start: Start | None, core_to_spare: bool) -> Result:
    step = partial(_step, team, part, start)
    if core_to_spare:
        requests, judged = piped(step, partial(_judge_all, team, part, start))
        return Result(*judged, requests)
    judge = _Judge(team, part, start)
    requests = step(judge.take)
    return Result(*judge.finish(), requests)


def _step(team: Team, part: Part, start: Start | None, sink: Callable[[Block], None]) -> list[dict[str, Any]]:
    whole = start.applied(team.whole) if start else team.whole
    control = team.make_control(whole)
    run = RegionRun(whole, control, sink, team.block_ticks, part.warms_up_from)
    if start:
        recall(run.grid, start.equipment)
        if isinstance(control, VirtualCluster):
            control.start_with(run.grid.switches)
    for until_tick in (part.audited_from, part.first, part.stop):
        run.run(until_tick)
    return control.requests()


def _judge_all(
    team: Team, part: Part, start: Start | None, blocks: Iterator[Block]
) -> tuple[list[Findings], tuple[Edge, Edge]]:
    judge = _Judge(team, part, start)
    for block in blocks:
        judge.take(block)
    return judge.finish()


class _Judge:
    """Records and audits each region's share of a team's blocks."""

    def __init__(self, team: Team, part: Part, start: Start | None) -> None:
        self._out, self._part, regions = team.out, part, team.regions
        piece_ticks = _PIECE_BLOCKS * team.block_ticks * (layout.LIGHT_EVERY_TICKS if team.light else 1)
        self._recorders = [Recorder(team.out, region, light=team.light, piece_ticks=piece_ticks) for region in regions]
        self._shares = [np.searchsorted(team.whole.devices.id, region.devices.id) for region in regions]
        self._auditors = [
            Auditor(Start(start.soc[rows], {}).applied(region) if start else region, team.hosts[rows])
            for region, rows in zip(regions, self._shares, strict=True)
        ]
        self._is_battery = team.whole.devices.kind == BATTERY
        self._at_seam: list[Findings] = []
        self._edges: list[Edge] = []

    def take(self, block: Block) -> None:
        if block.first_tick < self._part.audited_from:
            return
        if block.first_tick == self._part.first:
            self._at_seam = [auditor.findings() for auditor in self._auditors if block.first_tick]
            self._edges = [self._edge(block, 0)]
        for rows, recorder, auditor in zip(self._shares, self._recorders, self._auditors, strict=True):
            auditor.feed(share := share_of(block, rows))
            if self._edges:
                with files.writing_to(self._out):
                    recorder(share)
        if self._edges:
            self._edges[1:] = [self._edge(block, -1)]
            progress.advance(block.v_pu.size + len(block))

    def finish(self) -> tuple[list[Findings], tuple[Edge, Edge]]:
        with files.writing_to(self._out):
            for recorder in self._recorders:
                recorder.close()
        findings, (first, last) = [auditor.findings() for auditor in self._auditors], self._edges
        return list(map(since_seam, findings, self._at_seam)) or findings, (first, last)

    def _edge(self, block: Block, at: int) -> Edge:
        return Edge(block.soc[at, self._is_battery], block.switches[at].copy())
