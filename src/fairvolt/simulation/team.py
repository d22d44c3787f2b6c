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
from fairvolt.record import layout
from fairvolt.record.joined import share_of
from fairvolt.record.write import Recorder
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.region_run import Control, RegionRun
from fairvolt.units import Array
from fairvolt.workers import piped

_PIECE_BLOCKS = 10

Result = tuple[list[Findings], list[dict[str, Any]]]  # and the operator's log


@dataclass(frozen=True)
class Team:
    """Regions that one process steps as one, since each batch has a fixed cost. Each is recorded and audited alone."""

    whole: Scenario
    regions: list[Scenario]
    hosts: Array
    make_control: Callable[[], Control]
    out: Path
    light: bool
    block_ticks: int


def run_team(team: Team, core_to_spare: bool) -> Result:
    if core_to_spare:
        requests, findings = piped(partial(_step, team), partial(_judge_all, team))
        return findings, requests
    judge = _Judge(team)
    requests = _step(team, judge.take)
    return judge.findings(), requests


def _step(team: Team, sink: Callable[[Block], None]) -> list[dict[str, Any]]:
    control = team.make_control()
    RegionRun(team.whole, control, sink, team.block_ticks).run()
    return control.requests()


def _judge_all(team: Team, blocks: Iterator[Block]) -> list[Findings]:
    judge = _Judge(team)
    for block in blocks:
        judge.take(block)
    return judge.findings()


class _Judge:
    """Records and audits each region's share of a team's blocks."""

    def __init__(self, team: Team) -> None:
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
