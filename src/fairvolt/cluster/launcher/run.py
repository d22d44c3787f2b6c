"""A scenario on real processes of this machine, in real time. Control needs nothing from this launcher."""

import heapq
import importlib
import math
import os
import queue
import shlex
import signal
import sys
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from fairvolt.audit.check import check
from fairvolt.audit.rolling.sealing import seal
from fairvolt.cluster.launcher.folder import launched_cluster
from fairvolt.cluster.launcher.processes import Death, Processes
from fairvolt.cluster.launcher.progress import Progress
from fairvolt.cluster.prepare import Placed, placed, process_counts
from fairvolt.control.rules import find_rule
from fairvolt.errors import CutShort, InputError
from fairvolt.files import append_lines
from fairvolt.host.node_faults import faults
from fairvolt.host.share import event_entry
from fairvolt.memory import give_memory_back
from fairvolt.precompile import ready_kernels
from fairvolt.progress import shown
from fairvolt.radio.links import radio_event
from fairvolt.record import layout
from fairvolt.record.budget import budget_bytes
from fairvolt.record.limits import UNNUMBERED, NewLimits
from fairvolt.record.read import Record, sound_lines
from fairvolt.record.strikes import note_late_strike
from fairvolt.record.write import append_event, claim_record, finish_record
from fairvolt.scenario.events import parse_event
from fairvolt.scenario.limits import MAX_EVENTS
from fairvolt.scenario.model import RADIO_KINDS, Event, Scenario
from fairvolt.scenario.regions import Regions
from fairvolt.units import TICK_S, TICKS_PER_S
from fairvolt.wire.addresses import url
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.service import Tail, allow_many_sockets

_HOST_FAULTS = ("kill", "freeze", "wipe")
_NOTICE_TICKS = 4  # a live event is dated ahead, so that every process learns of it in time
_TURN_S = 0.05
_BETWEEN_GRID_STARTS_S = 5.0
_ROLL_LOGS_EVERY_S = 10.0
_UNATTENDED_STAY_S = 12.0
_SAFE_WAIT_S = 2.5  # until every command has expired and the hosts have noticed


@dataclass(frozen=True)
class Options:
    control: str
    hosts: int | None = None
    grids: int | None = None
    dashboard_port: int | None = None  # 0 for any free one; None for no dashboard
    quiet: bool = False
    record: str | None = None
    record_gb: float | None = None


def run(
    scenario: Scenario, out: Path, options: Options, announce: Callable[[dict[str, Any]], None] = lambda _: None
) -> dict[str, Any]:
    """Returns the audit's summary; `announce` gets it while the dashboard is up. Call it from the main thread."""
    began_s = time.monotonic()
    allow_many_sockets()
    regions = Regions(scenario)
    hosts, grids = process_counts(scenario, len(regions), options.hosts, options.grids, is_launched=True)
    budget = budget_bytes(scenario, options.record, options.record_gb)
    with ExitStack() as held:
        # A shell starts background jobs with SIGINT ignored.
        held.callback(signal.signal, signal.SIGINT, signal.signal(signal.SIGINT, signal.default_int_handler))
        for number in (signal.SIGTERM, signal.SIGHUP):
            if signal.getsignal(number) != signal.SIG_IGN:  # as under nohup
                held.callback(signal.signal, number, signal.signal(number, lambda number, _: sys.exit(128 + number)))
        _precompile(options)
        claim = held.enter_context(claim_record(out, with_cluster=True))
        fleet = placed(regions, hosts, grids)
        launcher = _Launcher(scenario, out, hosts, Progress(scenario, options.quiet), budget)
        if options.dashboard_port is not None:  # before an earlier record goes, since the port may be taken
            held.callback(launcher.open_dashboard(options.control, options.dashboard_port, fleet).close)
        with launched_cluster(claim, scenario, options.control, fleet, grids, budget) as folder:
            del fleet, regions
            give_memory_back()
            launcher.see_through(folder)
        if launcher.watch:
            launcher.watch.drain()
            launcher.watch.dashboard.begin_audit()
        finish_record(out, wall_s=round(time.monotonic() - began_s, 3), notes=launcher.notes())
        launcher.progress.say("Auditing the record.")
        with shown(not options.quiet), Record(out).progress("Auditing"):
            if budget:
                seal(out, last_tick=scenario.ticks, warns=False, jobs=None)
            summary = check(out)
        claim.close()
        announce(summary)
        if launcher.watch:
            launcher.show_verdict(summary)
    return summary


def _precompile(options: Options) -> None:
    """For its children too, and for its own live audit."""
    for module in ("fairvolt.host.process", "fairvolt.cluster.grid_process.main"):
        importlib.import_module(module)
    find_rule(options.control)
    with shown(not options.quiet):
        ready_kernels()


class _Launcher:
    def __init__(
        self, scenario: Scenario, out: Path, hosts: int, progress: Progress, budget_bytes: int | None = None
    ) -> None:
        self.progress, self._budget_bytes = progress, budget_bytes
        self._unwritten: list[Callable[[], None]] = []
        self._grid_starts_s: dict[int, float] = {}
        self._logs_rolled_s = 0.0
        self.watch: Any = None
        self._scenario, self._out, self._hosts = scenario, out, hosts
        self._origin_s: float | None = None
        self._injected: queue.Queue[dict[str, Any]] = queue.Queue(64)
        self._events = len(scenario.events)
        self._agenda = [(e.at_s, e.number, e) for e in scenario.events if e.kind in _HOST_FAULTS]
        heapq.heapify(self._agenda)
        self._recorded_events, self._recorded_limits = Tail(out / layout.EVENTS), NewLimits(out)
        self._deaths: Counter[int] = Counter()

    def open_dashboard(self, control: str, port: int, fleet: Placed) -> Any:
        from fairvolt.cluster.launcher.watch import Watch

        info = {"mode": "run", "control": control, "hosts": self._hosts}
        info |= {"budget_bytes": self._budget_bytes} if self._budget_bytes else {}
        self.watch = Watch(self._scenario, self._out, info, self._inject, port, fleet.host, fleet.region_grids)
        return self.watch

    def show_verdict(self, summary: dict[str, Any]) -> None:
        """Someone at a terminal may look for as long as they like; a script goes on soon."""
        dashboard, attended = self.watch.dashboard, os.isatty(0) and os.isatty(1)
        dashboard.finish(summary)
        if attended and dashboard.has_viewer:
            self.progress.warn("The dashboard stays up until you close it, or press Ctrl-C.")
        with suppress(KeyboardInterrupt, SystemExit):
            dashboard.stay_while_viewed(math.inf if attended else _UNATTENDED_STAY_S)

    def notes(self) -> list[str]:
        return [
            f"Host {host} died unbidden {times} time(s) and was restarted."
            for host, times in sorted(self._deaths.items())
        ]

    def see_through(self, folder: ClusterFolder) -> None:
        self._folder, self._plan = folder, folder.plan()
        self._introduce()
        with ExitStack() as held:
            processes = Processes(self._folder, self._out)
            held.callback(processes.close)
            held.callback(self.progress.end_line)
            for index in range(self._plan["grids"]):
                self._start_grid(index, processes)
            try:
                while any(grid.returncode != 0 for grid in processes.grids):
                    self._turn(processes)
            except (KeyboardInterrupt, SystemExit):
                if not self._scenario.is_endless or self._origin_s is None:
                    raise

    def _start_grid(self, index: int, processes: Processes) -> None:
        watch_fd = self.watch.new_pipe(index) if self.watch else None
        processes.start_grid(index, watch_fd)
        self._grid_starts_s[index] = time.monotonic()
        if watch_fd:
            os.close(watch_fd)

    def _introduce(self) -> None:
        scenario, plan, say = self._scenario, self._plan, self.progress.say
        how_long = "until it is stopped" if scenario.is_endless else f"for {scenario.duration_s:g} s"
        say(
            f"Running {scenario.name} {how_long}: {len(scenario.devices):,} controllers under the "
            f"{plan['control']} rule, on {plan['hosts']} host and {plan['grids']} grid process(es)."
        )
        if self.watch:
            say(f"  Dashboard:  {self.watch.dashboard.url}")
        first_host = url(self._folder.addresses().hosts[0])
        say(f"  Operator:   fairvolt status --cluster {shlex.quote(str(self._folder.path))} DEVICE")
        say(f"  Host 0:     {first_host}/metrics (all addresses, the API's token and the logs are in that folder)")

    def _turn(self, processes: Processes) -> None:
        now_s = time.monotonic()
        for death in processes.tend_hosts(now_s):
            self._mourn(death, processes)
        for entry in processes.grid_news(_TURN_S):
            self._origin_s = entry.get("origin_monotonic_s", self._origin_s)
            self.progress.hear(entry)
            if entry["event"] == "record_failed" and not self._budget_bytes:  # the rest of the run could not be audited
                processes.grids[entry["recorder"]].send_signal(signal.SIGTERM)
        for index, grid in enumerate(processes.grids):
            if (code := grid.poll()) and (not self._scenario.is_endless or self._origin_s is None):
                self._lose_grid(index, code, processes)
            elif grid.returncode and now_s - self._grid_starts_s[index] > _BETWEEN_GRID_STARTS_S:
                what = f"Grid process {index} {_ending(grid.returncode)}. {processes.last_words('grid', index)}"
                self.progress.warn(f"{what.strip()} Restarting it.")
                self._start_grid(index, processes)
        if self._budget_bytes and now_s - self._logs_rolled_s > _ROLL_LOGS_EVERY_S:
            self._logs_rolled_s = now_s
            processes.roll_logs()
        if self._origin_s is None:
            return
        self._follow_orders()
        self._write_events()
        while not self._injected.empty():
            self._publish(self._injected.get() | {"at_s": self._at_s(_NOTICE_TICKS)}, happened=False)
        while self._agenda and self._origin_s + self._agenda[0][0] <= time.monotonic():
            _, _, event = heapq.heappop(self._agenda)
            hosts, down_s = list(event.fields["hosts"]), event.fields["down_s"]
            processes.hurt(event.kind, hosts, self._origin_s + event.at_s + down_s)
            if (at_s := self._at_s()) > event.at_s + down_s:
                self._unwritten.append(partial(note_late_strike, self._out, event, at_s))
            self.progress.say(f"At {event.at_s:g} s: {event.kind} {len(hosts)} host(s) for {down_s:g} s.")
        self.progress.show(processes.hosts_up, len(processes.hosts))

    def _follow_orders(self) -> None:
        """A grid process adds those that are given by hand to the record's events."""
        if self.watch:
            for limit in self._recorded_limits.tables():
                self.watch.add(parse_event(limit, self._scenario, UNNUMBERED))
        for table in sound_lines(self._recorded_events.lines()):
            if table["kind"] in ("order", "told"):
                self._events += 1
                if self.watch:
                    self.watch.add(parse_event(table, self._scenario, self._events - 1))

    def _at_s(self, ticks_ahead: int = 0) -> float:
        assert self._origin_s is not None
        return max(math.floor((time.monotonic() - self._origin_s) / TICK_S) + ticks_ahead, 0) / TICKS_PER_S

    def _inject(self, table: dict[str, Any]) -> None:
        event = parse_event(table | {"at_s": 0}, self._scenario, 0)
        if max(event.fields.get("hosts", [0]), default=0) >= self._hosts:
            raise InputError(f"The hosts are 0 to {self._hosts - 1}.")
        if self._origin_s is not None and self._at_s(_NOTICE_TICKS + TICKS_PER_S) >= self._scenario.duration_s:
            raise InputError("The run ends before that could happen.")
        if self._injected.full() or self._events >= MAX_EVENTS:
            raise InputError("This run can take no more events now.")
        self._injected.put(table)

    def _publish(self, table: dict[str, Any], happened: bool) -> None:
        """The grid processes follow the record's list of events, and the hosts follow a file that names ids."""
        if table["kind"] in _HOST_FAULTS:  # the audit knows devices, not hosts
            table["devices"] = [name for name, host in self._folder.placement().items() if host in table["hosts"]]
        event: Event = parse_event(table, self._scenario, self._events)
        self._events += 1
        self._unwritten.append(partial(append_event, self._out, table))
        for_hosts = [radio_event(event, self._scenario)] if event.kind in RADIO_KINDS else []
        entries = [*map(event_entry, for_hosts), *map(event_entry, faults(self._scenario, events=[event]))]
        self._unwritten.append(partial(append_lines, self._folder.live_events_path, entries))
        self._write_events()
        if event.kind in _HOST_FAULTS and not happened:
            heapq.heappush(self._agenda, (event.at_s, event.number, event))
        if self.watch:
            self.watch.add(event)

    def _write_events(self) -> None:
        """On a full disk they wait in their order, and control goes on."""
        with suppress(OSError):
            while self._unwritten:
                self._unwritten[0]()
                self._unwritten.pop(0)

    def _mourn(self, death: Death, processes: Processes) -> None:
        what = f"Host {death.host} {_ending(death.code)}. {processes.last_words('host', death.host)}".strip()
        if self._origin_s is None:
            if death.code >= 0:
                raise InputError(what)
            return
        self._deaths[death.host] += 1
        self.progress.warn(f"{what} Restarting it.")
        if self._events < MAX_EVENTS:
            table = {"at_s": self._at_s(), "kind": "kill", "hosts": [death.host], "down_s": max(death.down_s, TICK_S)}
            self._publish(table, happened=True)

    def _lose_grid(self, index: int, code: int, processes: Processes) -> None:
        for entry in processes.grid_news(0):
            self.progress.hear(entry)
        what = f"The grid simulator {_ending(code)}. {processes.last_words('grid', index)}".strip()
        if self._origin_s is None:
            raise InputError(what)
        at_s = self._at_s()
        self.progress.warn(what)
        time.sleep(_SAFE_WAIT_S)
        waiting = sum(host.process is not None and host.process.poll() is None for host in processes.hosts)
        raise CutShort(
            f"the grid simulator died {at_s:g} s into the run. {waiting} of {len(processes.hosts)} hosts were waiting "
            "for it safely, since a host commands nothing without a measurement; they have been stopped"
        )


def _ending(code: int) -> str:
    return f"was killed by {signal.Signals(-code).name}" if code < 0 else f"exited with status {code}"
