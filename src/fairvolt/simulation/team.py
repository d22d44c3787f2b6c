"""One process's share of a simulation, recorded and audited as it goes, on another core if there is one."""

import logging
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt import files, progress
from fairvolt.audit.auditor import Auditor
from fairvolt.audit.results.findings import Findings
from fairvolt.audit.results.stitch import since_seam
from fairvolt.grid.block import Block
from fairvolt.grid.lasting import recall
from fairvolt.record import layout
from fairvolt.record.joined import share_of
from fairvolt.record.write import Recorder
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.checkpoints import Checkpoints
from fairvolt.simulation.parts import Edge, Part, Start
from fairvolt.simulation.region_run import Control, RegionRun
from fairvolt.simulation.snapshots import frozen, thawed
from fairvolt.units import BATTERY, Array
from fairvolt.workers import piped

KEEP_EVERY_S = 30.0  # on the clock, at the next end of a piece of the record; more rarely if it takes over 1 s
_PIECE_BLOCKS = 10

_log = logging.getLogger(__name__)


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
    kept: Checkpoints

    @property
    def piece_ticks(self) -> int:
        return _PIECE_BLOCKS * self.block_ticks * (layout.LIGHT_EVERY_TICKS if self.light else 1)

    def key(self, part: Part) -> tuple:
        """Of its checkpoint. Another number of jobs may make other teams."""
        return tuple(map(layout.region_prefix, self.regions)), part.first


@dataclass(frozen=True)
class Result:
    findings: list[Findings]  # of each region
    edges: tuple[Edge, Edge]
    requests: list[dict[str, Any]]  # the operator's log


@dataclass(frozen=True)
class Reached:
    """Snapshots of a part that is under way. Its record is on disk up to `tick`."""

    tick: int
    run: bytes
    audit: bytes = b""


Origin = Start | Reached | None


def run_part(team: Team, part: Part, origin: Origin, core_to_spare: bool) -> Result:
    step = partial(_step, team, part, origin)
    if core_to_spare:
        requests, judged = piped(step, partial(_judge_all, team, part, origin))
        return Result(*judged, requests)
    judge = _Judge(team, part, origin)
    requests = step(judge.take)
    return Result(*judge.finish(), requests)


def _step(team: Team, part: Part, origin: Origin, sink: Callable[[Block | Reached], None]) -> list[dict[str, Any]]:
    run: RegionRun = thawed(origin.run, sink) if isinstance(origin, Reached) else _warmed_up(team, part, origin, sink)
    due_s = time.monotonic() + KEEP_EVERY_S
    for until_tick in range(run.grid.tick + 1 + team.piece_ticks, part.stop, team.piece_ticks):
        run.run(until_tick)
        if (began_s := time.monotonic()) >= due_s:
            try:
                snapshot = frozen(run, sink)
            except Exception as error:  # a user's rule may hold anything
                _log.warning("This run could not go on after an interrupt, since its state cannot be saved: %s", error)
                break
            sink(Reached(until_tick, snapshot))
            due_s = (now_s := time.monotonic()) + KEEP_EVERY_S * max(now_s - began_s, 1)
    run.run(part.stop)
    return run.control.requests()


def _warmed_up(team: Team, part: Part, start: Start | None, sink: Callable[[Block], None]) -> RegionRun:
    whole = start.applied(team.whole) if start else team.whole
    control = team.make_control(whole)
    run = RegionRun(whole, control, sink, team.block_ticks, part.warms_up_from)
    if start:
        recall(run.grid, start.equipment)
    run.run(part.audited_from)
    run.run(part.first)
    return run


def _judge_all(
    team: Team, part: Part, origin: Origin, blocks: Iterator[Block | Reached]
) -> tuple[list[Findings], tuple[Edge, Edge]]:
    judge = _Judge(team, part, origin)
    for block in blocks:
        judge.take(block)
    return judge.finish()


class _Judge:
    """Records and audits each region's share of a team's blocks."""

    def __init__(self, team: Team, part: Part, origin: Origin) -> None:
        self._team, self._part, regions = team, part, team.regions
        self._recorders = [
            Recorder(team.out, each, light=team.light, piece_ticks=team.piece_ticks, syncs=False) for each in regions
        ]
        self._shares = [np.searchsorted(team.whole.devices.id, region.devices.id) for region in regions]
        self._is_battery = team.whole.devices.kind == BATTERY
        self._at_seam: list[Findings] = []
        self._edges: list[Edge] = []
        if isinstance(origin, Reached):
            self._auditors, self._at_seam, self._edges = thawed(origin.audit)
        else:
            self._auditors = [
                Auditor(Start(origin.soc[rows], {}).applied(region) if origin else region, team.hosts[rows])
                for region, rows in zip(regions, self._shares, strict=True)
            ]
            if origin:  # its relays are in the order of the whole team's devices
                for auditor in self._auditors:
                    ticks = range(part.warms_up_from, part.audited_from)
                    auditor.lead_in(ticks, origin.equipment if len(regions) == 1 else {})

    def take(self, block: Block | Reached) -> None:
        if isinstance(block, Reached):
            audit = frozen((self._auditors, self._at_seam, self._edges))
            self._team.kept.keep(self._team.key(self._part), replace(block, audit=audit))
            return
        if block.first_tick < self._part.audited_from:
            return
        if block.first_tick == self._part.first:
            self._at_seam = [auditor.findings() for auditor in self._auditors if block.first_tick]
            self._edges = [self._edge(block, 0)]
        for rows, recorder, auditor in zip(self._shares, self._recorders, self._auditors, strict=True):
            auditor.feed(share := share_of(block, rows))
            if self._edges:
                with files.writing_to(self._team.out):
                    recorder(share)
        if self._edges:
            self._edges[1:] = [self._edge(block, -1)]
            progress.advance(block.v_pu.size + len(block))

    def finish(self) -> tuple[list[Findings], tuple[Edge, Edge]]:
        with files.writing_to(self._team.out):
            for recorder in self._recorders:
                recorder.close()
        findings, (first, last) = [auditor.findings() for auditor in self._auditors], self._edges
        return list(map(since_seam, findings, self._at_seam)) or findings, (first, last)

    def _edge(self, block: Block, at: int) -> Edge:
        return Edge(block.soc[at, self._is_battery], block.steppers[at].copy())
