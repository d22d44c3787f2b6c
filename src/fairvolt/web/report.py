"""A finished run as one HTML file that needs nothing else."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt import files
from fairvolt.audit.series import Series
from fairvolt.errors import InputError
from fairvolt.record import layout
from fairvolt.record.read import Record
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S
from fairvolt.web.audited import audited
from fairvolt.web.film import Camera, Frame, film_for_page
from fairvolt.web.page import report_page
from fairvolt.web.standing import standing_for_page
from fairvolt.web.trends import trends_for_page
from fairvolt.web.world import World
from fairvolt.workers import in_parallel, job_count

_MOST_FRAMES = 600
_LEAST_FRAMES = 10
_MOST_CELLS = 6_000_000  # frames times buses and devices: it bounds the file, and the browser's memory


def write_report(folder: Path | str, out: Path | str | None = None, jobs: int | None = None) -> Path:
    record = Record(folder)
    path = record.folder / layout.REPORT if out is None else Path(out)
    if out is not None:
        files.require_replaceable(path, "report")
    with record.lock():
        page = report_page(record.scenario.name, _data(record, jobs))
        files.write_text(path, page.html, "report", set_aside=out is None)
    return path


def _data(record: Record, jobs: int | None) -> dict[str, Any]:
    summary, series = audited(record, jobs)
    regions = record.regions()
    every_ticks = _every_ticks(record.scenario)
    tasks = [(record.folder, region, part, every_ticks) for region, part in zip(regions, series, strict=True)]
    with record.progress("Drawing"):
        frames = list(in_parallel(_film, tasks, jobs))
    if not all(frames):
        raise InputError(f"{record.folder}: the record holds no tick to show")
    world = World(regions)
    return {
        "world": world.for_page(record.info),
        "film": film_for_page(frames, job_count(jobs)),
        "startFrame": _most_stressed(frames),
        "trends": trends_for_page(world, series),
        "standing": standing_for_page(summary),
        "events": world.events_for_page(region.events for region in regions),
    }


def _every_ticks(scenario: Scenario) -> int:
    frames = np.clip(_MOST_CELLS // (len(scenario.buses) + len(scenario.devices)), _LEAST_FRAMES, _MOST_FRAMES)
    return TICKS_PER_S * int(np.ceil(scenario.duration_s / frames))


def _film(task: tuple[Path, Scenario, Series, int]) -> list[Frame]:
    folder, region, series, every_ticks = task
    camera, (ticks, labels) = Camera(region), series.group_history
    frames = []
    for block in Record(folder).blocks(region, every_ticks):
        known = max(int(np.searchsorted(ticks, block.first_tick, side="right")) - 1, 0)
        frames.append(camera.take(block, 0, labels[known] if len(labels) else np.full(len(region.devices), -1)))
    return frames


def _most_stressed(frames_by_region: Sequence[Sequence[Frame]]) -> int:
    return int(
        np.argmax([max(frame.stress_pu for frame in instant) for instant in zip(*frames_by_region, strict=False)])
    )
