"""A grid process: steps its regions in real time, and exchanges measurements and commands with their hosts."""

import json
import math
import os
import secrets
import signal
import threading
import time
from collections.abc import Callable, Collection
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from functools import cache, partial
from pathlib import Path

import numpy as np

from fairvolt.cluster.grid_process.backing import Replaced, voters
from fairvolt.cluster.grid_process.closing import ENDED
from fairvolt.cluster.grid_process.feed import Feed
from fairvolt.cluster.grid_process.head_start import HeadStart
from fairvolt.cluster.grid_process.holders import holders_of, keepers_of
from fairvolt.cluster.grid_process.install import Company, InstallApi
from fairvolt.cluster.grid_process.inverter_state import InverterState
from fairvolt.cluster.grid_process.leap_guard import LeapGuard
from fairvolt.cluster.grid_process.names import NAME, OtherCells
from fairvolt.cluster.grid_process.order_notes import answer_about_orders
from fairvolt.cluster.grid_process.pace import PACE, Pace, turn_s
from fairvolt.cluster.grid_process.part import Part
from fairvolt.cluster.grid_process.planner import Planner
from fairvolt.cluster.grid_process.recollection.recollection import RECOLLECTED
from fairvolt.cluster.grid_process.record import (
    asked_budget,
    close_record,
    earlier_joins,
    has_other_writers,
    ledger_path,
    note_running,
    open_record,
    recorded_end_tick,
    shelved_end_tick,
)
from fairvolt.cluster.grid_process.recorder_process import OPERATES, RecorderProcess
from fairvolt.cluster.grid_process.recording import Brief
from fairvolt.cluster.grid_process.scout import Scout
from fairvolt.cluster.grid_process.share import share_from_tables, stored_share
from fairvolt.cluster.grid_process.shelving import last_record, seal_shelved, stage_in, stage_of, writing
from fairvolt.cluster.grid_process.stand_in import StandIn
from fairvolt.cluster.grid_process.timing import LATE_S, Timing
from fairvolt.cluster.grid_process.upgrade import take_over_joins
from fairvolt.cluster.grid_process.whole_fleet import copies_for_a_record, whole_fleet
from fairvolt.compiled import load_kernels
from fairvolt.control.registry.placement import Placement
from fairvolt.errors import InputError
from fairvolt.host.api_messages import ORDERS_PATH
from fairvolt.host.changeover import Changeover
from fairvolt.host.last_save import note_path
from fairvolt.logs import log
from fairvolt.memory import give_memory_back, reuse_large_arrays
from fairvolt.operator.request_labels import REQUEST_KINDS
from fairvolt.precompile import ready_kernels
from fairvolt.record import layout
from fairvolt.record.budget import Budget
from fairvolt.record.part import record_in
from fairvolt.record.read import Record
from fairvolt.saving import Saver
from fairvolt.scenario.events import parse_event
from fairvolt.scenario.join import Join
from fairvolt.units import TICK_S, TICKS_PER_S, Array
from fairvolt.wire.addresses import grid_number, listening
from fairvolt.wire.answers import ANSWER
from fairvolt.wire.cell_names import CellNames
from fairvolt.wire.changed_limits import ChangedLimits, edition_on_wire
from fairvolt.wire.datagram import Kind
from fairvolt.wire.endpoint import DISPLACED_S, Endpoint, rows_of
from fairvolt.wire.folder import ClusterFolder, edition_id, same_tables
from fairvolt.wire.hearing import UNHEARD, HearingLog
from fairvolt.wire.ledger import HELD, PIECE, Superseded
from fairvolt.wire.service import Stop, Tail, give_way, must_restart, short_collections, usage

CUT_SHORT_EXIT = 3
_RECORD_BACKLOG_S = 20  # past this, a cluster's record gets a hole. Under a launcher the ticks wait instead
_CATCH_UP_GAP_S = TICK_S / 4  # hosts still get to answer while a grid that was held up makes good the time
_MOST_WAIT_S = 0.8 * LATE_S
_CHORES_AFTER_S = TICK_S / 2  # or once the answers are in, which would otherwise lie unread meanwhile
# Nobody commands during a start's questions and answers, so its first rounds are quick. Only a few are, since waits
# count in rounds.
_QUICK_ROUNDS_S = [TICK_S / 4] * 6
_MOST_LAG_S = 5.0
_USUAL_WAIT_S, _BEAT_WAIT_S = 60.0, 0.5
_MOST_ROUND_TICKS = 15  # it waits for the rest of a round of installations, since each growth rebuilds the regions
_END_OF_IDS = 0xFFFF0000  # where those of backup hosts begin
_GRACE_S = 1.0  # for its hosts to answer once another grid process has begun, and for their disks
_FROM_HOST = {
    Kind.ANSWERS: ANSWER,
    Kind.UNHEARD: UNHEARD,
    Kind.LEDGER_HELD: HELD,
    Kind.LEDGER_PIECES: PIECE,
    **RECOLLECTED,
}


class GridProcess:
    def __init__(
        self,
        folder: ClusterFolder,
        index: int,
        out: Path,
        data: Path | None = None,
        listen: str | None = None,
        watch_fd: int | None = None,
        given_up: Collection[int] = (),
        generation: int = 0,
        record: str | None = None,
        record_gb: float | None = None,
        head_start: HeadStart | None = None,
    ) -> None:
        self._record_options = record, record_gb
        self._head_start = head_start = head_start or HeadStart()
        self._plan = plan = folder.plan()
        if not 0 <= index < plan["grids"]:
            raise InputError(f"there is no grid process {index}: this cluster has 0 to {plan['grids'] - 1}")
        for host in set(given_up).difference(range(plan["hosts"])):
            raise InputError(f"there is no host {host}: this cluster has hosts 0 to {plan['hosts'] - 1}")
        if "launched" not in plan and (edit := folder.scenario_edit(at_a_glance=True)):
            raise InputError(edit)
        ready_kernels()
        addresses = folder.addresses()
        name, port = addresses.grids[index]
        self._folder, self._index, self._out = folder, index, out
        self._note = None if "launched" in plan else note_path(plan["cluster"], index)
        self._numbers = [number for number, grid in enumerate(plan["region_grids"]) if grid == index]
        others = {grid_number(other): address for other, address in enumerate(addresses.grids) if other != index}
        self._others = list(others)
        self._pace, self._timing = Pace(self._others, turn_s(folder.cells(), index) * ("launched" in plan)), Timing()
        self._round_ticks, self._awaited = 0, set[int]()  # the hosts that answered the last tick, but not this one yet
        self._arriving: list[Join] = []
        self._blocks: list[tuple] = []  # each with its region's number
        self._run = secrets.randbits(31) + 1  # names this start, for `shows_handover`
        self._has_noted_run: Callable[[int], bool] = lambda run: True
        self._is_recorder_loading = True
        self._stand_in: StandIn | None = None
        self._is_idle = threading.Event()
        self._is_idle.set()
        with ExitStack() as self._held:
            self._keyring = keyring = self._held.enter_context(folder.keyring("grid", index, data))
            self._endpoint = Endpoint(
                grid_number(index), (listen or name, port), keyring, generation, "launched" in plan
            )
            self._held.callback(self._endpoint.close)
            self._take_recorder(head_start.recorder() or RecorderProcess.start(watch_fd))
            self._load(folder.claim_data("grid", index, data), given_up)
            load_kernels()  # its kind of network has brought more
            self._endpoint.unjudged.update(self._part.host_rows)
            for host in (*self._part.host_rows, *self._keepers):
                # A drained host may be switched off for good.
                self._endpoint.add_peer(host, addresses.hosts[host], _FROM_HOST, vouches=host not in plan["spare"])
            for number, address in others.items():
                self._endpoint.add_peer(number, address, {Kind.PACE: PACE, Kind.NAME: NAME})
            # Nobody commands during a restart, so it does not wait for the recorder. The first ticks queue in the feed.
            self._is_recorder_loading = bool(self._tick) and "launched" not in plan
            self._recorders_word.read(0 if self._is_recorder_loading else 1)
            os.set_blocking(self._recorders_word.fileno(), False)
            self._held = self._held.pop_all()
        self._live_events, self._event_number = Tail(out / layout.EVENTS), len(self._scenario.events)
        self._answering: set[int] = set()  # the hosts that have answered since the last tick
        self._first_tick = 0
        self._heard: set[int] = set()
        self._may_skip = False

    def _take_recorder(self, recorder: RecorderProcess) -> None:
        self._recorder, self._recorders_word = recorder.child, self._held.enter_context(recorder.word)
        most_waiting = _RECORD_BACKLOG_S * (len(self._numbers) + 2)
        self._feed = Feed(recorder.input, most_waiting, waits="launched" in self._plan)
        self._drops_blocks = self._has_run_its_course = False
        self._held.callback(self._end_recorder)

    def _end_recorder(self) -> None:
        """Nobody commands until this process has begun again, so a recorder that hangs is not waited for."""
        if "launched" in self._plan or self._has_run_its_course:
            self._feed.close()
            self._recorder.wait()
            return
        patience_s = _GRACE_S if self._feed.full else _RECORD_BACKLOG_S
        until_s = time.monotonic() + patience_s
        self._feed.close(patience_s)
        while self._recorder.poll() is None and time.monotonic() < until_s:
            time.sleep(0.01)
        if self._recorder.poll() is None:
            self._recorder.send_signal(signal.SIGKILL)
            log("record_failed", level="error", problem="its writer hangs, so the last ticks go unrecorded")

    def _load(self, data: Path, given_up: Collection[int]) -> None:
        folder, index, out, plan = self._folder, self._index, self._out, self._plan
        self._endpoint.generations.keep_in(data)
        self._endpoint.generations.edition, self._limits = edition_on_wire(plan, plan["edition"]), ChangedLimits(plan)
        self._share = share = stored_share(folder, index) or share_from_tables(folder, index)
        if (later := folder.following() or folder.after_other_cells()) and stage_of(later.plan()) != stage_of(plan):
            self._head_start.prepare()
        self._scenario = scenario = share.scenario
        asked_bytes = asked_budget(out, plan["cluster"], scenario, *self._record_options, share.region_sizes)
        self._state = state = InverterState(data, self._note)
        self._part = part = Part(
            scenario, share.host, self._numbers, lambda *sunk: self._blocks.append(sunk), self._tick, share.regions
        )
        address, hosts = self._endpoint.address, list(part.host_rows)
        recorded = earlier_joins(out, self._plan["cluster"], state.predates_ledger)
        ledger = ledger_path(data, out)
        if state.found and state.predates_ledger:
            take_over_joins(recorded, scenario, state.found.nameplates["device"], ledger)
        self._budget, has_record = None, True
        try:
            fleet = partial(copies_for_a_record, folder, sum(share.region_sizes.values())), partial(whole_fleet, folder)
            self._held.enter_context(open_record(out, scenario, plan, share.host, asked_bytes, self._tick, *fleet))
        except (InputError, OSError) as error:
            if not last_record(out, plan["cluster"]):
                raise
            log("record_failed", level="error", problem=f"{error}. Control goes on, unrecorded until the next start")
            has_record = False
        else:
            self._budget = self._budget_of(asked_bytes)
        self._feed.put(Brief(index, out, folder.of_whole_fleet(), replace(share), self._budget, has_record))

        ids = range(share.last_id + 1 + index, _END_OF_IDS, self._plan["grids"])
        cell = (cells := folder.cells()).of_grid(index)
        ring = Placement.ring(plan["hosts"], plan["spare"], cell.hosts)
        self._keepers = keepers_of(holders := holders_of(part, ring, plan["edition"] > 0))
        send = self._endpoint.send
        planner = self._held.enter_context(closing(Planner()))
        voting, await_idle = voters(hosts, self._keepers), partial(self._is_idle.wait, TICK_S)
        elsewhere = set(self._others).difference(map(grid_number, cell.grids))
        self._endpoint.generations.elsewhere = elsewhere
        self._leap_guard, self._is_alone_in_its_cell = LeapGuard(elsewhere, state.is_apart), len(cell.grids) == 1
        outside = OtherCells(CellNames(len(cells), cell.number), elsewhere, self._endpoint.missing)
        company = Company(voting, self._others, send, self._endpoint.wake, planner.plan, await_idle, outside)
        with listening(address):
            sites = scenario, share.host, ids, ledger, folder.device_names(), company, same_tables(plan).last_id
            self._site = InstallApi(address, self._keyring, *sites)
        self._held.callback(self._site.close)
        self._site.recorded, self._site.last_table_id = recorded, share.last_id
        self._site.closing.is_tied_to_the_fleet = lambda: self.plays_operator or has_other_writers(out, index)
        self._site.closing.edition, self._site.closing.placement = plan["edition"], plan["placement"]
        self._site.closing.may_move = bool(folder.following()) and plan["coming_placement"] > plan["placement"]
        self._site.closing.edition_id = edition_id(plan, plan["edition"])
        self._site.closing.awaits_handover = plan["coming_placement"] > plan["placement"] or bool(folder.following())
        self._site.closing.tick = lambda: self._tick
        self._site.other_posts[ORDERS_PATH] = partial(answer_about_orders, out, scenario, lambda: self._tick)
        self._install()
        self._recorded_ticks = recorded_ticks = recorded_end_tick(out, list(part.regions.values()))
        if not recorded_ticks:
            state.shelved_ticks = cache(partial(shelved_end_tick, out, plan["cluster"]))
        former = moves.former_holders(np.isin(moves.ids, part.ids)) if (moves := folder.moves()) else set()
        self._keepers += former.difference(hosts, self._keepers)
        state.begin(part, self._site.backing, self._send_in_run, holders, given_up, recorded_ticks, former)
        self._held.callback(state.close)
        self._saved_tick, self._gives_up = state.found.tick if state.found else None, bool(given_up)
        self._recollection, self._hearing = state.recollection, HearingLog(resumed=self._tick > 0)
        self._scout = self._held.enter_context(closing(Scout(folder, self._keyring, self._endpoint.generations, data)))
        self._recollection.await_new_hosts(self._scout.awaited())

    def _budget_of(self, asked_bytes: int | None) -> Budget | None:
        """A record stays of its kind, and keeps its budget until another is given."""
        record, (kind, gigabytes) = Record(self._out), self._record_options
        if kind == "full" if record.rolls else asked_bytes:
            raise InputError(
                f"{self._out}: this cluster's record there is {record.info['record']}; choose another --out"
            )
        if not record.rolls:
            return None
        total_bytes = asked_bytes if gigabytes and asked_bytes else record.info["budget_bytes"]
        return Budget(self._out, self._share.region_sizes, total_bytes)

    @property
    def _tick(self) -> int:
        """The next one."""
        return self._state.tick

    @property
    def plays_operator(self) -> bool:
        return self._index == 0 and any(event.kind in (*REQUEST_KINDS, "order") for event in self._scenario.events)

    def take_part_in(self, changeover: Changeover) -> None:
        changeover.generations, changeover.awaits = self._endpoint.generations, self._handover_wait
        changeover.get_ready = lambda _: self._head_start.prepare()
        self._site.first_route, self._has_noted_run = changeover.route, changeover.has_noted_run

    def _handover_wait(self) -> str:
        """A stop would have to wait for a recorder that is still loading, so no handover begins until it has."""
        return self._recollection.handover_wait() or "its recorder is starting" * self._is_recorder_loading

    def _send_in_run(self, host: int, kind: Kind, tick: int, rows: Array) -> None:
        """No change is acknowledged until this run is noted on disk. A host asks until it is answered."""
        if kind != Kind.WITNESSED:
            self._endpoint.send(host, kind, tick, rows)
        elif self._has_noted_run(self._run):
            self._endpoint.send(host, kind, self._run, rows)

    def serve(self, stop: Stop, wait_s: float | None) -> int:
        try:
            with writing(self._out):  # until it has noted its stop
                return self._serve(stop, wait_s)
        except (Superseded, OSError) as error:
            return must_restart(error)
        except Replaced:
            is_displaced = any(map(self._endpoint.displaced_for_s, self._part.host_rows))
            return give_way(self._endpoint.generations, is_displaced)

    def _serve(self, stop: Stop, wait_s: float | None) -> int:
        log("ready", hosts=len(self._part.host_rows), first_tick=self._tick, **usage())
        give_memory_back()
        reuse_large_arrays()
        self._held.enter_context(short_collections())
        with self._held:
            self._gather(stop, wait_s)
            if self._tick >= self._scenario.ticks:
                return self._await_next_edition(stop)
            self._first_tick = self._tick
            # Nobody would command while it replayed the ticks that the others ran without it, so it may skip them. Only
            # a launcher's first start runs every tick.
            self._may_skip = self._tick > 0 or "launched" not in self._plan
            self._feed.put("restart", self._tick)
            self._pace.take_gain_s()
            began_s, stepped_s = time.monotonic(), -math.inf
            while self._tick < self._scenario.ticks and not self._feed.broken:
                # The next start begins on a whole second, so a record that goes on has no hole.
                if stop.asked and not self._tick % TICKS_PER_S:
                    break
                self._listen(stepped_s)
                stepped_s = time.monotonic()
                self._step()
            wall_s = time.monotonic() - began_s
            self._has_run_its_course = self._tick >= self._scenario.ticks
            self._part.close()
            self._record_blocks()
        if self._note and self._has_run_its_course:
            self._note.unlink(missing_ok=True)
        has_ended = self._tick >= self._scenario.ticks or (self._scenario.is_endless and stop.asked)
        if (whole := has_ended and self._recorder.returncode == 0) and not self._budget:
            close_record(self._out, self._index, self._tick, wall_s)
        if self._budget and (has_ended or stop.asked):
            with suppress(InputError):  # on a full disk
                note_running(self._out, self._index, False)
        figures = self._timing.figures() | {"refused": self._part.refused, "dropped": self._endpoint.dropped()}
        log("finished" if whole else "stopped", tick=self._tick, wall_s=round(wall_s, 2), **figures, **usage())
        if self._tick < self._scenario.ticks and not stop.asked:
            return must_restart(BrokenPipeError("the process that writes its record has died"))
        return 0 if whole else CUT_SHORT_EXIT

    def _await_next_edition(self, stop: Stop) -> int:
        """Only a grid process, with its hosts, can tell `prepare` what was installed. So it stays up after the end."""
        log("has_ended", level="warning", advice=ENDED)
        self._feed.put("ended")
        self._recollection.begin()  # the end may have come before a handover
        while not stop.asked:
            self._endpoint.greet_silent()
            self._hear_recorder()
            until_s = time.monotonic() + TICK_S
            while time.monotonic() < until_s:
                self._receive(until_s)
            self._catch_up()
        return 0

    def log_verdict(self) -> None:
        """Logs the verdict on its own regions, if its record rolls. Call it once the process has stopped."""
        with suppress(OSError, InputError):
            seal_shelved(self._out)
        if not self._budget:
            return
        from fairvolt.audit.rolling.sealing import seal
        from fairvolt.audit.rolling.so_far import Scope, verdict_so_far

        with writing(self._out):
            if stage_in(self._out, self._plan["cluster"]) != stage_of(self._plan):
                return  # whoever has shelved it seals it
            with suppress(OSError, InputError):  # a full disk still gets its verdict
                seal(self._out, self._numbers, self._tick, tables=self._share.for_audit)
            record = record_in(self._out, self._share.for_audit)
            summary, _ = verdict_so_far(record, 1, Scope(regions=self._numbers))
            states = {name: promise["state"] for name, promise in summary["promises"].items()}
            log("verdict", promises=states, audited_s=summary["audited_s"], recovery_s=summary["recovery_s"])

    def _gather(self, stop: Stop, wait_s: float | None) -> None:
        """Catch up with the hosts, and then wait for the other grid processes, unless one of those has begun."""
        silent, answered_s = self._recollection.silent, math.inf
        quick_rounds_s = iter(_QUICK_ROUNDS_S)
        until_s = (began_s := time.monotonic()) + (_USUAL_WAIT_S if wait_s is None else wait_s)
        while not stop.asked:
            self._endpoint.greet_silent()
            are_all_there = self._part.host_rows.keys().isdisjoint(self._endpoint.missing())
            round_s = next(quick_rounds_s, TICK_S) if are_all_there else TICK_S
            begun, turn_ends_s = self._pace.origin_s is not None, time.monotonic() + round_s
            while time.monotonic() < turn_ends_s and (begun or self._pace.origin_s is None):
                self._receive(turn_ends_s)
            self._catch_up()
            silent = self._recollection.silent
            answered_s = math.inf if silent else min(answered_s, turn_ends_s)
            ready = not silent and (self._recollection.has_reserved or turn_ends_s >= answered_s + _GRACE_S)
            # Nobody commands meanwhile. Hosts that have run on need no other, and the rest can join at any tick.
            ready |= wait_s is None and self._recollection.lets_hosts_run_on
            if wait_s is None and silent and self._tick and self._recollection.knows_epochs:
                until_s = min(until_s, turn_ends_s + _GRACE_S)
            overdue = turn_ends_s >= until_s
            # Nor does it wait long for another grid process. One that runs has told its beat by then, and a later one
            # takes this beat.
            goes_alone = wait_s is None and self._tick and turn_ends_s >= began_s + _BEAT_WAIT_S
            if (ready and (self._pace.others_ready or goes_alone)) or overdue:
                self._pace.begin(self._tick, time.monotonic() + TICK_S)
            if ready or overdue:
                self._tell_pace()
            if self._pace.origin_s is not None:
                if ready or overdue:
                    break
                until_s = min(until_s, turn_ends_s + _GRACE_S)
        self._pace.skip_to(self._tick, time.monotonic() + TICK_S)  # one that began first may be far behind
        if (origin_s := self._pace.origin_s) is not None:
            origin_time = round(time.time() - time.monotonic() + origin_s, 3)
            beat = {"origin_time": origin_time, "origin_monotonic_s": origin_s}
            log("started", first_tick=self._tick, **beat, silent_hosts=silent[:100])

    def _listen(self, stepped_s: float) -> None:
        self._receive(0)
        while time.monotonic() < (until_s := max(self._pace.due_s(self._tick), stepped_s + _CATCH_UP_GAP_S)):
            self._receive(until_s)
        # A tick that began behind its time must not cut short the hosts' time to answer, unless the next would be late.
        self._read_answers(min(stepped_s + TICK_S, self._pace.due_s(self._tick) + _MOST_WAIT_S))

    def _receive(self, until_s: float) -> None:
        arrived = self._endpoint.receive(until_s - time.monotonic())
        now_s = time.monotonic()
        for datagram in arrived:
            if datagram.kind == Kind.PACE:
                elapsed_s, own_s = float(rows_of([datagram], PACE)[0]), self._pace.word(now_s).item()
                allowed_s = self._leap_guard.allowed(datagram.sender, elapsed_s, own_s, self._tick * TICK_S)
                self._pace.hear(datagram.sender, allowed_s, now_s)
                if math.isnan(elapsed_s) and self._pace.origin_s is not None:  # it waits for the beat
                    self._endpoint.send(datagram.sender, Kind.PACE, 0, self._pace.word(now_s))
            elif datagram.kind == Kind.NAME:
                self._site.names.hear(datagram)
            elif datagram.kind in RECOLLECTED:
                self._recollection.hear(datagram)
            elif datagram.kind in (Kind.LEDGER_HELD, Kind.LEDGER_PIECES):
                self._site.backing.hear(datagram)
            elif datagram.kind == Kind.UNHEARD:
                line = self._hearing.line(datagram.sender, datagram.tick, rows_of([datagram], UNHEARD))
                if line and (self._budget or datagram.sender not in self._share.hosts_of_earlier_regions):
                    self._feed.put("hearing", line)
            else:
                self._part.hear(answers := np.frombuffer(datagram.rows, ANSWER), datagram.sender)
                self._answering.add(datagram.sender)
                self._heard.add(datagram.sender)
                self._awaited.discard(datagram.sender)
                self._timing.answered(datagram.tick, len(answers), now_s)
        self._site.tend(now_s)
        if not (self._awaited or self._endpoint.has_more()):
            self._is_idle.set()

    def _step(self) -> None:
        part, tick = self._part, self._tick
        self._is_idle.clear()
        self._awaited, self._answering = self._answering, set()
        self._leap_guard.note_tick(len(self._awaited), len(part.host_rows))
        self._state.is_apart = self._leap_guard.may_be_apart or (self._state.is_apart and self._beat_tick(tick) > tick)
        for line in self._live_events.lines():
            self._add_event(line)
        part.accept()
        self._tell_leaps()
        due_s, now_s = self._pace.due_s(tick), time.monotonic()
        self._timing.tick(tick, due_s, now_s)
        read_answers = partial(self._read_answers, due_s + _CHORES_AFTER_S)
        for host, rows in self._state.step(now_s - due_s, read_answers):
            safe = self._limits.same_in(self._endpoint.edition_of(host), rows)
            if len(safe) and self._beat_tick(tick) <= tick:  # or a host would date an order by a time long past
                self._endpoint.send(host, Kind.MEASUREMENTS, tick, safe)
        read_answers()
        self._record_blocks()
        if self._catch_up():
            self._feed.put("restart", self._tick)
        if tick == self._first_tick or self._tick % TICKS_PER_S == 0:
            self._report()

    def _tell_leaps(self) -> None:
        """A host that has just started has yet to answer. It may have missed a leap, and hear no peer."""
        for host in self._part.host_rows if len(self._state.leaps) else ():
            if host not in self._awaited or self._tick % TICKS_PER_S == 0:
                self._endpoint.send(host, Kind.LEAPS, self._tick, self._state.leaps)

    def _read_answers(self, until_s: float) -> None:
        while self._awaited and time.monotonic() < until_s:
            self._receive(until_s)

    def _record_blocks(self) -> None:
        """Never call it within a step, whose measurements would then wait for the feed's thread."""
        if self._blocks and "launched" not in self._plan:
            self._mind_the_backlog()
        while self._blocks:
            self._feed.put("block", *self._blocks.pop(0))

    def _mind_the_backlog(self) -> None:
        was_behind, self._drops_blocks = self._drops_blocks, self._feed.full
        if self._drops_blocks:
            self._blocks.clear()
            if not was_behind:
                log("record_failed", level="error", problem="its disk is too slow, so ticks go unrecorded")
        elif was_behind:
            self._feed.put("restart", self._blocks[0][1].first_tick)

    def _note_age_of_disks(self) -> None:
        """Once, when its hosts have told how far their disks have come. If some are given up, it takes most."""
        hosts, reached_tick = self._recollection, self._recollection.inverters.reached_tick
        # Those that are left may hold only copies, and so have seen no tick of this process.
        have_told = not hosts.silent and (not self._gives_up or (hosts.has_heard_most and reached_tick > 0))
        if self._saved_tick is not None and have_told:
            held_tick = max(self._saved_tick, reached_tick)
            self._feed.put("held_until", held_tick, self._first_tick, self._recorded_ticks)
            self._saved_tick = None

    def _hear_recorder(self) -> None:
        if word := self._recorders_word.read():
            Saver.failures += len(word.replace(OPERATES, b"")) - self._is_recorder_loading
            self._is_recorder_loading = False
            if self._stand_in and OPERATES in word:
                self._stand_in.close()

    def _stand_in_for_the_operator(self) -> None:
        if self._index == 0 and self._is_recorder_loading and not self._stand_in:
            stand_in = StandIn(self._scenario, self._folder.of_whole_fleet(), self._endpoint.moved, self._clock_s)
            self._stand_in = self._held.enter_context(closing(stand_in))

    def _clock_s(self) -> float:
        return time.monotonic() - self._pace.due_s(0)

    def _report(self) -> None:
        self._stand_in_for_the_operator()
        self._hear_recorder()
        Saver.failures += self._drops_blocks
        self._note_age_of_disks()
        self._tell_pace()
        self._endpoint.greet_silent()
        self._feed.put("credential", self._keyring.credential)
        self._feed.put("origin", self._pace.origin_s, self._endpoint.moved)
        silent, self._heard = sorted(self._part.host_rows.keys() - self._heard), set()
        progress = {"tick": self._tick, "origin_monotonic_s": self._pace.origin_s, "silent_hosts": len(silent)}
        log("progress", **progress, **({"silent": silent} if silent else {}), **self._timing.counts())

    def _tell_pace(self) -> None:
        for other in self._others:
            self._endpoint.send(other, Kind.PACE, 0, self._pace.word(time.monotonic()))

    def _install(self) -> dict[int, bool]:
        self._round_ticks = (self._round_ticks + 1) * self._site.is_amid_a_round % _MOST_ROUND_TICKS
        joins, self._arriving = self._arriving + ([] if self._round_ticks else self._site.poll()), []
        if joins and all(self._site.origins(joins).values()):  # no host has run these, so a region a tick will do
            joins, *later = self._part.by_region(joins).values()
            self._arriving = [join for own in later for join in own]
        if joins:
            grown = self._part.grow(joins)
            self._record_blocks()
            self._feed.put("joins", joins)
            for number in grown:
                self._feed.put("widen", number, self._part.regions[number])
            for join in joins:
                log("installed", device=join.name, host=join.host)
        return self._site.origins(joins)

    def _mind_twins(self) -> None:
        """An earlier twin that takes a host back finds this start's line there, and has gone before the wait is over.

        A host on empty data shows it none. So hosts that have never heard this process only count if they are half.
        A twin may have each host but ours, and one on its own machine. Without a majority it changes nothing.
        """
        endpoint, hosts = self._endpoint, self._part.host_rows.keys()
        if endpoint.generations.why_outranked:
            raise Replaced
        if displaced_s := {host: for_s for host in hosts if (for_s := endpoint.displaced_for_s(host))}:
            self._site.backing.settled = False
            has_left = (
                for_s >= DISPLACED_S for host, for_s in displaced_s.items() if not endpoint.displaces_unheard(host)
            )
            theirs = sum(for_s >= 2 * DISPLACED_S for for_s in displaced_s.values())
            ours = len(hosts - displaced_s.keys() - set(endpoint.missing()))
            twin_may_act = 2 * (len(hosts) - ours + 1) > len(hosts)
            if (any(has_left) and twin_may_act) or theirs >= max(ours, 1):
                raise Replaced

    def _catch_up(self) -> bool:
        """Takes in new installations, and whatever the hosts know that this process does not.

        True if it skips ticks.
        """
        self._mind_twins()
        tick = self._tick
        self._recollection.await_new_hosts(self._scout.awaited())
        self._state.catch_up(self._install())
        if self._recollection.has_a_quorum:
            self._has_noted_run(self._run)
        self._state.skip_to(self._beat_tick(tick))
        if skips := self._tick > tick:
            if leapt_ticks := min(round(self._pace.take_gain_s() / TICK_S), self._tick - tick):
                self._feed.put("leap", tick - 1, leapt_ticks, self._tick)
                if self._is_alone_in_its_cell:  # or its hosts may have had those ticks from another
                    self._state.note_leap(tick - 1, leapt_ticks)
            self._record_blocks()
            self._hearing = HearingLog(resumed=True)
            self._pace.skip_to(self._tick, time.monotonic())
        return skips

    def _beat_tick(self, tick: int) -> int:
        """The tick to skip to. It is no later than `tick`, unless that is far behind the beat."""
        if not self._may_skip or (lag_s := self._lag_s(tick)) <= _MOST_LAG_S:
            return tick
        beat_tick = min(tick + int(lag_s / TICK_S), self._scenario.ticks - 1)
        return beat_tick - beat_tick % TICKS_PER_S

    def _lag_s(self, tick: int) -> float:
        """How far this tick is behind the beat. Of another process that has died since, only the hosts know."""
        hosts_tick = self._recollection.inverters.hosts_tick if self._others else tick
        return max(time.monotonic() - self._pace.due_s(tick), (hosts_tick - tick) * TICK_S)

    def _add_event(self, line: bytes) -> None:
        self._event_number += 1
        try:
            table, number = json.loads(line), self._event_number - 1
            event = parse_event(table, self._scenario, number, is_part=not self._share.is_whole)
        except ValueError as error:
            log("bad_event", level="warning", file=str(self._out / layout.EVENTS), problem=str(error))
            return
        if event.kind != "order":  # which only the audit reads, and which may come by the thousand
            self._part.add(event)
        if event.kind in REQUEST_KINDS:
            self._feed.put("request", table, number)
