"""A finished run as one HTML file that needs nothing else."""

import math
import os
from collections.abc import Mapping, Sequence
from functools import partial, reduce
from itertools import compress
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt import files
from fairvolt.audit.durability.requests import parse
from fairvolt.audit.groups.history import groups_at
from fairvolt.audit.results.series import Series
from fairvolt.errors import InputError
from fairvolt.record import layout
from fairvolt.record.read import Record
from fairvolt.scenario.limits import NEVER_S
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.web.audited import results_of
from fairvolt.web.events import events_for_page
from fairvolt.web.film import Camera, Frame, film_for_page
from fairvolt.web.packing import pack_exactly
from fairvolt.web.page import report_page
from fairvolt.web.requests import requests_for_page
from fairvolt.web.standing import standing_for_page
from fairvolt.web.steppers import Moves, moves_for_page, ticks_of_moves
from fairvolt.web.trends import extremes_to_next_frame, trends_for_page
from fairvolt.web.world import World, with_new_customers
from fairvolt.workers import in_parallel, job_count

_MOST_BEHIND_S = 60
_MOST_FRAMES = 600
_LEAST_FRAMES = 10
_MOST_CELLS = 6_000_000  # frames times buses and devices: it bounds the file, and the browser's memory


def write_report(
    folder: Path | str, out: Path | str | None = None, jobs: int | None = None, until_s: float | None = None
) -> Path:
    if until_s is not None and not (1 <= until_s <= NEVER_S and Record(folder).rolls):
        raise InputError("--until-s: give a time of the run, in seconds, and a record that rolls")
    record = Record(folder, None if until_s is None else round(until_s * TICKS_PER_S))
    path = record.folder / layout.REPORT if out is None else Path(out)
    if out is not None:
        files.require_replaceable(path, "report")
    elif not os.access(record.folder, os.W_OK):
        raise InputError(f"{record.folder}: is read-only; name another place for the report with --out")
    with record.lock():
        page = report_page(record.scenario.name, _data(record, jobs))
        record.require_in_place()
        files.write_text(path, page.html, "report", set_aside=out is None)
    return path


def _data(record: Record, jobs: int | None) -> dict[str, Any]:
    summary, series, accounts = results_of(record, jobs)
    regions, standing = [with_new_customers(region) for region in record.regions()], standing_for_page(summary)
    regions, series, accounts, hosts = _of_pictured_regions(record, regions, series, accounts, standing)
    if record.rolls:
        seconds = reduce(np.intersect1d, [part.t_s[_is_held(part)] for part in series])
        ticks = _frame_ticks(record, standing, seconds.astype(int) * TICKS_PER_S)
    else:
        ticks = _frame_ticks(record, standing, np.arange(0, record.scenario.ticks, TICKS_PER_S))
    film_of = partial(_film, Record(record.folder, int(ticks.max(initial=0)) + 1), ticks)
    with record.progress("Drawing"):
        frames, moves, extremes = zip(*in_parallel(film_of, list(zip(regions, series, strict=True)), jobs), strict=True)
    if not all(frames):
        which = " of one of its regions; `fairvolt check` reads the others" * any(frames)
        raise InputError(f"{record.folder}: the record holds no tick to show{which}")
    world, film = World(regions, hosts), film_for_page(frames, job_count(jobs))
    requests = requests_for_page(parse(record.requests()), summary["requests"].get("unlogged", ()))
    reached_s = max(part.t_s[_is_held(part)].max(initial=0) for part in series) + 1
    return {
        "world": world.for_page(record.info),
        "film": film,
        "toNextFrame": extremes_to_next_frame(world, series, extremes, film["t_s"]),
        "accounts": accounts
        and {name: pack_exactly(column.astype(float).round(6) + 0) for name, column in accounts.items()},
        "startFrame": _most_stressed(frames),
        "trends": trends_for_page(world, series),
        "standing": standing,
        "events": events_for_page(regions, (region.events for region in regions), requests, reached_s),
        "moves": moves_for_page(each.made for each in moves),
    }


def _is_held(series: Series) -> Array:
    return np.isfinite(series.islands.sum(axis=1))


def _of_pictured_regions(
    record: Record, regions: list[Scenario], series: list[Series], accounts: Any, standing: Mapping[str, Any]
) -> tuple[list[Scenario], list[Series], Any, Array | None]:
    """A frame needs all its regions, so one whose record has ended would take the pictures of the others with it."""
    ends_s = np.array([part.t_s[_is_held(part)].max(initial=-np.inf) for part in series])
    pictured = ends_s >= (ends_s.max() - _MOST_BEHIND_S if record.rolls else min(ends_s.max(), 0))
    if pictured.all():
        return regions, series, accounts, record.hosts()
    standing["remarks"].append(
        f"The pictures and accounts leave out {(~pictured).sum()} region(s), whose record ends earlier."
    )
    has_device = np.repeat(pictured, [len(region.devices) for region in regions])
    regions, series, hosts = list(compress(regions, pictured)), list(compress(series, pictured)), record.hosts()
    ids = np.concatenate([region.devices.id for region in regions])
    hosts = None if hosts is None else hosts[np.isin(record.scenario.devices.id, ids)]
    return regions, series, {name: column[has_device] for name, column in accounts.items()}, hosts


def _frame_ticks(record: Record, standing: Mapping[str, Any], whole_seconds: Array) -> Array:
    """Evenly spaced ones, and as many again for the extremes and the verdicts: on either side, in a light record."""
    scenario, held = record.scenario, layout.LIGHT_EVERY_TICKS if record.light else 1
    most = int(np.clip(_MOST_CELLS // (len(scenario.buses) + len(scenario.devices)), _LEAST_FRAMES, _MOST_FRAMES))
    even = whole_seconds[:: max(math.ceil(len(whole_seconds) / most), 1)]
    moments_s = [*(end["t_s"] for end in standing["extremes"]), *(case["shown_s"] for case in standing["verdicts"])]
    sides = (math.floor, math.ceil)
    moments = dict.fromkeys(held * side(round(t_s * TICKS_PER_S) / held) for t_s in moments_s for side in sides)
    wanted = [tick for tick in moments if not record.rolls or tick in whole_seconds]
    return np.union1d(even, wanted[:most]).astype(int)


def _film(record: Record, wanted: Array, task: tuple[Scenario, Series]) -> tuple[list[Frame], Moves, dict[int, Array]]:
    """Also the extremes at each tick of the seconds that a frame parts: the audit's series has only whole ones."""
    region, series = task
    camera = Camera(region)
    camera.air.read_ahead(record, wanted)
    frames, moves, extremes = [], Moves(region), {}
    parted = np.unique(wanted[wanted % TICKS_PER_S > 0] // TICKS_PER_S)
    closely = (parted[:, None] * TICKS_PER_S + np.arange(TICKS_PER_S)).ravel()
    moving = ticks_of_moves(record.signal(region, "steppers") if region.circuit else ())
    for block in record.blocks(region, only_ticks=np.union1d(np.union1d(wanted, closely), moving)):
        moves.note(block)
        if block.first_tick in closely:
            extremes[block.first_tick] = camera.extremes(block, 0)
        if block.first_tick in wanted:
            frames.append(camera.take(block, 0, groups_at(series.group_history, block.first_tick, len(region.devices))))
    return frames, moves, extremes


def _most_stressed(frames_by_region: Sequence[Sequence[Frame]]) -> int:
    return int(
        np.argmax([max(frame.stress_pu for frame in instant) for instant in zip(*frames_by_region, strict=False)])
    )
