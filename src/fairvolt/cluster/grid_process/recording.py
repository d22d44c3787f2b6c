"""The grid process's helper: writes its record and plays the scenario's operator, away from the tick.

It ends when its input does, so it finishes the record even if the grid process is killed.
"""

import os
import signal
import sys
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path

from fairvolt.cluster.grid_process.feed import Feed, messages
from fairvolt.cluster.grid_process.missed_orders import Grid, MissedOrders
from fairvolt.cluster.grid_process.record import (
    note_joins,
    note_more_joins,
    note_restart,
    note_running,
    note_writer,
    recorded_end_tick,
)
from fairvolt.cluster.grid_process.record_disk import RecordDisk
from fairvolt.cluster.grid_process.recorder_process import OPERATES
from fairvolt.cluster.grid_process.roller import Roller, note_reached
from fairvolt.cluster.grid_process.share import GridShare
from fairvolt.cluster.grid_process.undone_joins import UndoneJoins
from fairvolt.cluster.grid_process.undone_orders import note_leap, note_restore, note_undone_orders
from fairvolt.cluster.grid_process.whole_fleet import whole_fleet
from fairvolt.control.orders.leaps import Leap
from fairvolt.errors import CutShort, InputError
from fairvolt.files import append_lines
from fairvolt.logs import json_log, log
from fairvolt.operator.log import Json
from fairvolt.operator.scripted import HttpOperator
from fairvolt.record import layout
from fairvolt.record.budget import Budget
from fairvolt.record.operator_absences import note_operator
from fairvolt.record.rolling_write import DetailRecorder
from fairvolt.record.starts import Restore
from fairvolt.record.write import Recorder
from fairvolt.scenario.events import parse_event
from fairvolt.scenario.model import Scenario
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.service import STOP_SIGNALS, usage

_NICENESS = 8  # each second's blocks come at once, and must not take the cores from that tick's commands
_WATCH_BLOCKS = 3  # of each region: a watcher that is further behind reads the rest from the record
_WATCH_PATIENCE_S = 2.0


@dataclass(frozen=True)
class Brief:
    index: int
    out: Path
    folder: ClusterFolder
    share: GridShare
    budget: Budget | None = None  # of a record that rolls
    has_record: bool = True


def main() -> None:
    for number in STOP_SIGNALS:
        signal.signal(number, signal.SIG_IGN)
    os.nice(_NICENESS)
    ready_fd, *watch_fds = map(int, sys.argv[1:])
    os.set_blocking(ready_fd, False)

    def tell_the_grid_process(word: bytes = b".") -> None:
        with suppress(OSError):
            os.write(ready_fd, word)

    inbox = messages(sys.stdin.buffer)
    for (brief,) in inbox:
        with json_log(recorder=brief.index):
            log("ready")
            tell_the_grid_process()  # which may wait for this
            disk = RecordDisk(brief.budget is not None, tell_the_grid_process)
            _serve(brief, inbox, disk, *watch_fds, on_operating=partial(tell_the_grid_process, OPERATES))
        os._exit(int(disk.has_failed))  # a normal exit is slow, and nobody commands meanwhile


def _serve(
    brief: Brief,
    inbox: Iterator[tuple],
    disk: RecordDisk,
    watch_fd: int | None = None,
    *,
    on_operating: Callable[[], None] = lambda: None,
) -> None:
    origin_s, operator, watcher, has_listed = time.monotonic(), None, None, False

    @cache
    def whole_scenario() -> Scenario:
        return brief.share.scenario if brief.share.is_whole else whole_fleet(brief.folder).regions.scenario

    def now_s() -> float:
        return time.monotonic() - origin_s

    def origin_unix_s() -> float:
        return time.time() - now_s()

    def log_request(line: Json) -> None:
        disk.write(append_lines, brief.out / layout.REQUESTS, [line])

    def note_events(lines: list[Json]) -> None:
        disk.write(append_lines, brief.out / layout.EVENTS, lines)

    def note_absence(regions: Mapping[int, Scenario], reached_tick: int, tick: int) -> None:
        number = min(regions)
        note_operator(
            brief.out, number, range(max(reached_tick, recorded_end_tick(brief.out, [regions[number]])), tick)
        )

    @cache
    def warn_once(problem: str) -> None:
        log("requests_not_sent", level="error", problem=f"{problem}. The scenario's changes and orders wait for it")

    def new_operator(held: ExitStack) -> HttpOperator | None:
        scenario = brief.share.requested or brief.share.scenario
        try:
            return held.enter_context(closing(HttpOperator(scenario, brief.folder, log_request, now_s)))
        except InputError as error:
            warn_once(str(error))
            return None

    if not brief.has_record:
        disk.give_up()
    disk.write(note_writer, brief.out, brief.index)
    if brief.budget:
        disk.write(partial(note_running, budget_bytes=brief.budget.total_bytes), brief.out, brief.index, True)
    own, regions = brief.share.scenario, {number: brief.share.regions[number] for number in brief.share.numbers}
    undone, missed, reached_tick = UndoneJoins(brief.out, list(regions)), None, 0
    with ExitStack() as held:
        zones = {region.zones[zone] for region in regions.values() for zone in set(region.devices.zone.tolist())}
        roller = brief.budget and Roller(brief.out, brief.index, regions, brief.budget, brief.share.for_audit)
        if roller:
            held.callback(roller.close)
        recorders = {
            part: DetailRecorder(brief.out, region, origin_unix_s) if roller else Recorder(brief.out, region)
            for part, region in regions.items()
        }
        for recorder in recorders.values():
            held.callback(disk.write, recorder.close)
        if watch_fd is not None:
            watcher = Feed(os.fdopen(watch_fd, "wb"), _WATCH_BLOCKS * len(recorders))
        for message in inbox:
            match message:
                case ("block", part, block):
                    disk.write(recorders[part], block)
                    reached_tick = block.first_tick + len(block)
                    if roller:
                        roller.reach(block.first_tick)
                    if watcher and not watcher.full:
                        watcher.put(part, block)
                case ("joins", joins):
                    if (first_id := undone.first_replaced_by(joins)) is not None:
                        for recorder in recorders.values():
                            disk.write(recorder.close)
                        disk.write(undone.strike_from, first_id)
                    disk.write(note_more_joins if has_listed else note_joins, brief.out, joins)
                    has_listed = True
                case ("restart", tick):
                    disk.write(note_restart, brief.out, brief.index, tick)
                    if brief.index == 0 and regions:
                        disk.write(note_absence, regions, reached_tick, tick)
                    if regions and not missed:
                        grid = Grid(brief.index, tick, now_s, disk.write, note_events)
                        missed = MissedOrders(brief.folder, brief.out, brief.share, zones, grid)
                        held.callback(missed.close)
                case ("leap", from_tick, ticks, next_tick):
                    disk.write(note_leap, brief.out, zones, Leap(from_tick, ticks), next_tick, own)
                case ("credential", credential) if missed:
                    missed.credential = credential
                case ("held_until", tick, first_tick, recorded_ticks):
                    disk.write(note_undone_orders, brief.out, zones, tick, first_tick, own)
                    disk.write(
                        note_restore, brief.out, brief.index, Restore(int(tick), int(first_tick)), recorded_ticks
                    )
                case ("ended",) if roller:
                    disk.write(note_running, brief.out, brief.index, False)
                case ("widen", part, region):
                    disk.write(recorders[part].widen, region)
                case ("hearing", line):
                    disk.write(append_lines, layout.hearing_path(brief.out, brief.index), [line])
                    if roller:
                        roller.hear(line)
                case ("origin", seconds, moved):
                    origin_s = seconds
                    if brief.index == 0 and not operator and (operator := new_operator(held)):
                        on_operating()
                    if operator:
                        operator.client.follow(moved)
                case ("request", table, number) if operator:
                    try:
                        operator.add(parse_event(table, whole_scenario(), number), whole_scenario().devices)
                    except (InputError, CutShort) as error:
                        log("bad_event", level="warning", file=str(brief.out / layout.EVENTS), problem=str(error))
    if roller and disk.has_failed:
        with suppress(OSError, InputError):  # then nothing can mark the record as stopped either
            note_reached(brief.out, brief.index, reached_tick)
    if watcher:
        watcher.close(_WATCH_PATIENCE_S)
    log("stopped", **usage())
