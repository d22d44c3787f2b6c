"""A batch of controllers with their registry, their radio and their faults. It does no I/O of its own.

`simulate` drives one for a whole region; a host process drives one for its share.
"""

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np

from fairvolt.control.controllers import Controllers, Outcome
from fairvolt.control.frames import Mail
from fairvolt.control.registry.join import joined
from fairvolt.control.registry.placement import Placement
from fairvolt.control.registry.records import Answer, Request
from fairvolt.control.registry.registry import Registry
from fairvolt.control.rows import RowState, Saved
from fairvolt.control.rule import Rule
from fairvolt.control.settings import Fleet
from fairvolt.host.node_faults import Agenda, Fault
from fairvolt.host.store import Disk
from fairvolt.radio.medium import Medium, RadioEvent
from fairvolt.scenario.join import Join
from fairvolt.scenario.model import RadioSettings
from fairvolt.signals import MEASUREMENT, REPORT, Why
from fairvolt.units import BATTERY, Array

__all__ = ["Node", "Output", "Placement"]

_NEVER = np.iinfo(np.int64).max
_RECLAIM_TICKS = 100


class Output(NamedTuple):
    commands: Array
    reports: Array
    frames: Array
    sender_rows: Array  # for each frame
    mail: list[Mail]


class _Rows(RowState):
    def __init__(self, ids: Array) -> None:
        self.measured = np.zeros(len(ids), MEASUREMENT)  # the latest
        self.measured["v_pu"] = 1
        self.reports = np.zeros(len(ids), REPORT)
        self.reports["device"], self.reports["total_kvar"] = ids, np.nan
        self.clock_offset_s = np.zeros(len(ids))
        self.back_at_tick = np.zeros(len(ids), np.int64)
        self.crashed = np.zeros(len(ids), bool)
        self.awake = np.ones(len(ids), bool)


class Node:
    def __init__(
        self,
        fleet: Fleet,
        placement: Placement,
        rule: type[Rule],
        radio: RadioSettings,
        radio_events: Iterable[RadioEvent],
        faults: Iterable[Fault],
        seed: int,
        disk: Disk,
        nonce: int = 0,
    ) -> None:
        """`nonce` tells this process's starts from those of any other that runs the same controllers."""
        self.fleet, self.placement, self.disk = fleet, placement, disk
        self.frame_type = rule.frame_type()
        self._ids = np.ascontiguousarray(fleet.settings["id"])
        self._controllers = Controllers(fleet, rule)
        self._registry = Registry(fleet, placement, seed, nonce)
        self.medium = Medium(self._ids, fleet.neighbors, radio, radio_events, seed, self.frame_type)
        self._agenda = Agenda(faults)
        self._rule = rule
        self._state = _Rows(self._ids)
        self._frozen: tuple[Array, Saved] | None = None
        self._next_waking_tick = _NEVER
        self._split_ticks = 0
        self._reclaim_after_ticks = _RECLAIM_TICKS + nonce % _RECLAIM_TICKS
        self._start(np.arange(len(fleet)))

    @property
    def fenced(self) -> Array:
        """Rows whose inverter a later start has taken over. They are silent."""
        return self._registry.epochs.fenced

    def add(self, event: Fault | RadioEvent) -> None:
        if isinstance(event, Fault):
            self._agenda.add(event)
        else:
            self.medium.add(event)

    def join(self, join: Join) -> bool:
        """Take in a newly installed device, or the links to it. False if there was nothing new for this node."""
        if (grown := joined(self.fleet, self.placement, join)) is None:
            return False
        self._thaw()
        old_ids, controllers, state = self._ids, self._controllers, self._state
        self.fleet, self.placement, relinked = grown
        self._ids = np.ascontiguousarray(self.fleet.settings["id"])
        rows = self._ids.searchsorted(old_ids)
        self._state, self._controllers = _Rows(self._ids), Controllers(self.fleet, self._rule)
        self._state.restore(rows, state.save(np.arange(len(rows))))
        # Where a rule's state follows the order of a row's links, those whose links changed begin theirs afresh.
        kept = np.flatnonzero(~np.isin(old_ids, relinked) | (not self._rule.remembers_links))
        self._controllers.restore(rows[kept], _overlaid(self._controllers.save(rows[kept]), controllers.save(kept)))
        self._registry.grow(self.fleet, self.placement)
        self.medium.relink(self._ids, self.fleet.neighbors)
        self._start(np.flatnonzero(~np.isin(self._ids, old_ids)))
        self._freeze()
        return True

    def arrive(self, sent_tick: int, frames: Array, mail: Sequence[Mail] = ()) -> None:
        """Radio traffic from any host, this one included."""
        self.medium.arrive(sent_tick, frames, mail)

    def submit(self, request: Request) -> None:
        """Each request gets one answer from `answers`."""
        row = self._row(request.device)
        if self._state.awake[row] and not self.fenced[row]:
            self._registry.submit(row, request)
        else:
            self._registry.turn_away(request, "the controller is not running")

    def answers(self) -> list[Answer]:
        return self._registry.answers()

    def step(self, tick: int, clock_s: float, measurements: Array) -> Output:
        """One tick. `measurements` has at most one for each device, none older than before, and is not reused."""
        self._reclaim(tick)
        self._suffer(tick)
        registry = self._registry
        fresh = self._take(measurements)
        measured = self._state.measured
        registry.see(tick, measured, fresh & self._state.awake & ~self.fenced)
        running = self._state.awake & ~self.fenced
        fresh &= running
        heard = self.medium.deliver(tick, running)
        standing = registry.step(measured, fresh, running, heard.mail, self.disk.poll(tick))
        now_s = self._state.clock_offset_s + clock_s
        outcome = self._controllers.step(now_s, measured, fresh, standing, heard.rows, heard.frames, heard.hearing)
        if writes := registry.shelf.collect():
            self.disk.write(tick, writes)

        frames, senders, mail = outcome.frames, outcome.sender_rows, registry.post.collect()
        if not running.all():
            frames, senders = _chosen(frames, running[senders]), senders[running[senders]]
        self.medium.send(tick, senders, frames, mail)
        self._report(outcome, standing.soc)
        commands = _chosen(*registry.commands(measured, fresh, outcome))
        return Output(commands, _chosen(self._state.reports, running), frames, senders, mail)

    def status(self, device: int) -> dict[str, Any]:
        """What one controller knows of itself, as plain values."""
        row = self._row(device)
        own, measured, report = self.fleet.settings[row], self._state.measured[row], self._state.reports[row]
        record = self._registry.record(row)
        status: dict[str, Any] = {"host": int(self.placement.hosts[row]), "tick": int(measured["tick"])}
        if self.fenced[row] or not self._state.awake[row]:
            return status | {"state": "fenced" if self.fenced[row] else "stopped"}
        if record is None:
            return status | {"state": "recovering" if self._registry.epochs.held[row] else "starting"}
        return status | {
            "state": "enrolled" if record.enrolled else "retired" if record.version else "absent",
            "epoch": int(self._registry.epochs.epoch[row]),
            "version": record.version,
            "scale": _plain(record.scale),
            "kva": _plain(own["kva"] * record.scale),
            "kw": _plain(own["kw"] * record.scale),
            "soc": _plain(report["soc_estimate"]) if own["kind"] == BATTERY else None,
            **{name: _plain(measured[name]) for name in ("v_pu", "p_kw", "q_kvar")},
            "ratio": _plain(report["ratio"]),
            "why": Why(report["why"]).name.lower(),
        }

    def counts(self) -> dict[str, int]:
        columns = self._registry.columns
        return {
            "controllers": len(self.fleet),
            "members": int((columns.member & self._state.awake).sum()),
            "waiting": int((~columns.ready & self._state.awake & ~self.fenced).sum()),
            "fenced": int(self.fenced.sum()),
            "disk_writes": self.disk.writes,
            "disk_failed_writes": self.disk.failed_writes,
            "malformed_mail": self._registry.post.malformed,
        }

    def _row(self, device: int) -> int:
        row = int(self._ids.searchsorted(np.uint32(device)))
        if self._ids[row : row + 1].tolist() != [device]:
            raise KeyError(device)
        return row

    def _rows(self, ids: Array) -> tuple[Array, Array]:
        """The rows of those ids that are here, and which those are."""
        rows = np.minimum(self._ids.searchsorted(ids), len(self._ids) - 1)
        here = self._ids[rows] == ids if len(self._ids) else np.zeros(len(ids), bool)
        return rows[here], here

    def _take(self, measurements: Array) -> Array:
        if np.array_equal(measurements["device"], self._ids):
            self._state.measured = measurements
            return np.ones(len(self._ids), bool)
        rows, here = self._rows(measurements["device"])
        self._state.measured = _raw(self._state.measured).copy().view(MEASUREMENT)
        _raw(self._state.measured)[rows] = _raw(measurements)[here]
        fresh = np.zeros(len(self._ids), bool)
        fresh[rows] = True
        return fresh

    def _report(self, outcome: Outcome, soc: Array) -> None:
        reports, columns = self._state.reports, self._registry.columns
        reports["ratio"], reports["why"], reports["soc_estimate"] = outcome.ratio, outcome.why, soc
        if outcome.total_kvar is not None:
            reports["total_kvar"] = outcome.total_kvar
        if not columns.member.all():
            rows = np.flatnonzero(~columns.member)
            reports["why"][rows] = np.where(columns.ready[rows], Why.RETIRED, Why.WAITING)
            reports["soc_estimate"][rows[~columns.ready[rows]]] = reports["total_kvar"][rows] = np.nan
        self.medium.fill(reports)

    def _reclaim(self, tick: int) -> None:
        """A successor takes over every row. If only some stay fenced, twins have split them, and one must win all."""
        self._split_ticks = self._split_ticks + 1 if self.fenced.any() and not self.fenced.all() else 0
        if self._split_ticks >= self._reclaim_after_ticks:
            self._agenda.add(Fault(tick, "crash", self._ids[self.fenced].tolist()))

    def _suffer(self, tick: int) -> None:
        due = self._agenda.due(tick)
        if not due and tick < self._next_waking_tick:
            return
        self._thaw()
        for fault in due:
            rows, _ = self._rows(np.array(fault.ids, np.uint32))
            if fault.kind == "clock":
                self._state.clock_offset_s[rows] += fault.by_s
                continue
            self._state.back_at_tick[rows] = np.maximum(self._state.back_at_tick[rows], fault.end_tick)
            if fault.kind == "crash":
                self._state.crashed[rows] = True
                self._registry.stop(rows)
                self.disk.crash(tick, set(self._ids[rows].tolist()), fault.disk)
        self._state.awake = self._state.back_at_tick <= tick
        self._next_waking_tick = int(self._state.back_at_tick[~self._state.awake].min(initial=_NEVER))
        if len(rows := np.flatnonzero(self._state.crashed & self._state.awake)):
            self._state.crashed[rows] = False
            self._controllers.restart(rows)
            self.medium.restart(rows)
            self._start(rows)
        self._freeze()

    def _start(self, rows: Array) -> None:
        ids = self._ids[rows].tolist()
        self._registry.start(rows, self.disk.load(ids), np.array([self.disk.is_blank(id_) for id_ in ids], bool))

    def _freeze(self) -> None:
        """Paused rows are stepped with the rest, and what they did is undone by `_thaw`."""
        if len(rows := np.flatnonzero(~self._state.awake & ~self._state.crashed)):
            self._frozen = rows, self._controllers.save(rows)

    def _thaw(self) -> None:
        if self._frozen:
            self._controllers.restore(*self._frozen)
            self._frozen = None


def _overlaid(fresh: Saved, old: Saved) -> Saved:
    """The old state in the shapes of the fresh one, whose tables of links may be wider."""
    for name, value in old.items():
        if isinstance(value, dict):
            _overlaid(fresh[name], value)
        else:
            fresh[name][tuple(map(slice, value.shape))] = value
    return fresh


def _raw(rows: Array) -> Array:
    """NumPy copies these whole, not field by field."""
    return rows.view(np.dtype((np.void, rows.dtype.itemsize)))


def _chosen(rows: Array, wanted: Array) -> Array:
    return (_raw(rows).copy() if wanted.all() else _raw(rows).compress(wanted)).view(rows.dtype)


def _plain(value: Any) -> float | None:
    return float(f"{value:.7g}") if np.isfinite(value) else None
