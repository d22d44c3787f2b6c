"""Each inverter's side of the conversation with its controller: grants, fencing, commits and expiry."""

from collections import Counter
from collections.abc import Iterator

import numpy as np

from fairvolt.grid.inverters import ABSURD_KW
from fairvolt.signals import Action, carried_curves
from fairvolt.units import COMMAND_LIFE_TICKS, TICK_S, Array

_NEVER = -(2**40)
_RISING = (("epoch", "start"), ("version", "scale", "enrolled"))  # each number, and what goes with it


def addressed(ids: Array, messages: Array) -> Iterator[tuple[Array | slice, Array]]:
    """The messages in their order of arrival, as turns of (rows, messages) in which no row comes twice.

    Messages for devices that are not in `ids` are left out.
    """
    if len(messages) == len(ids) and (messages["device"] == ids).all():
        yield slice(None), messages
        return
    if not len(ids):
        return
    rows = np.minimum(np.searchsorted(ids, messages["device"]), len(ids) - 1)
    known = ids[rows] == messages["device"]
    if not known.all():
        rows, messages = rows[known], messages[known]
    while len(rows):
        if (rows[1:] > rows[:-1]).all():
            yield rows, messages
            return
        turn, first = np.unique(rows, return_index=True)
        yield turn, messages[first]
        rows, messages = np.delete(rows, first), np.delete(messages, first)


class Terminals:
    """Follows the rules in `signals.Action`. Every array has a device on its last axis."""

    lasting = ("curve",)

    def __init__(self, ids: Array, ramp_kw_s: Array, enrolled: Array, takes_curve: Array) -> None:
        count = len(ids)
        self.ids = ids
        self.epoch, self.start, self.version = np.zeros((3, count), np.uint32)
        self.scale = np.ones(count, np.float32)
        self.enrolled = enrolled.copy()
        self.set_point = np.zeros((2, count), np.float32)  # kW and kvar
        self.leased, self.position = np.zeros(count, bool), np.zeros(count, np.int8)  # for steppers
        self.takes_curve, self.curve = takes_curve, np.zeros(count, np.uint64)
        self.on_standby = np.zeros(count, bool)
        self.set_epoch = np.zeros(count, np.uint32)
        self.cited_tick = np.full(count, _NEVER, np.int64)
        self.refused: Counter[str] = Counter()
        self._saved: dict[str, Array] = {}  # empty unless it waits for a disk
        self._presumed: tuple[Array, Array] | None = None  # rows, and their nameplates
        self.commits = 0  # rises with each grant, each new version and each new curve
        self._echoed_since_tick = np.zeros(count, np.int64)
        self._ramp_step = (ramp_kw_s * TICK_S).astype(np.float32)

    def accept(self, commands: Array, now_tick: int) -> None:
        """`now_tick` is that of the latest measurement."""
        for rows, turn in addressed(self.ids, commands):
            action = np.ascontiguousarray(turn["action"])
            setting = action == Action.SET.value
            if action.max(initial=0) >= Action.CURVE.value:
                neutral, turn = action == Action.CURVE_AND_NEUTRAL.value, turn.copy()
                self._store_curves(rows, turn, neutral | (action == Action.CURVE.value), now_tick)
                carried_curves(turn)[neutral] = 0
                setting |= neutral
            self._set(rows, turn, setting, now_tick)
            if (starting := action == Action.START.value).any():
                self._grant(np.arange(len(self.ids))[rows][starting], turn[starting])

    def expire(self, tick: int) -> Array:
        """Moves expired set-points a step toward neutral, but for a curve's kvar. Returns each command's age."""
        age_ticks = tick - self.cited_tick
        self.on_standby = expired = age_ticks > COMMAND_LIFE_TICKS
        if expired.any():
            self.on_standby = expired & (self.curve != 0) & self.in_force("enrolled")
            fading = np.array([expired, expired & ~self.on_standby]) & (self.set_point != 0)
            rows = np.flatnonzero(fading.any(axis=0))
            held, step = self.set_point[:, rows], np.where(fading[:, rows], self._ramp_step[rows], 0)
            held[~(abs(held) < ABSURD_KW)] = 0
            self.set_point[:, rows] = held - np.clip(held, -step, step)
            self._echoed_since_tick[rows] = tick
        return age_ticks

    def resume(self, rows: Array | slice, now_tick: int) -> None:
        """After a restart. Measurements up to `now_tick` echoed set-points that these inverters no longer hold."""
        self.set_epoch[rows] = self.epoch[rows]
        self._echoed_since_tick[rows] = now_tick + 1

    def in_force(self, name: str) -> Array:
        """An epoch, a version or what goes with one, as the inverter shows and obeys it."""
        column = self._saved.get(name, getattr(self, name))
        if self._presumed and name in _RISING[1]:
            (rows, plates), column = self._presumed, column.copy()
            column[rows] = plates[name]
        return column

    def presume(self, plates: Array) -> None:
        """Until the next call these inverters obey those versions, though none is committed. One for each at most."""
        plates = plates[np.isin(plates["device"], self.ids)]
        self._presumed = (self.ids.searchsorted(plates["device"]), plates) if len(plates) else None

    def wait_for_disk(self) -> None:
        """From now on a grant or a commit takes effect only with `take_saved`, so no crash takes one back."""
        self._saved = {name: getattr(self, name).copy() for names in _RISING for name in names}

    def take_saved(self, rows: Array, saved: Array) -> None:
        if self._saved:
            _take_later(self._saved, rows, saved)

    def catch_up(self, rows: Array, shown: Array) -> None:
        """Takes whichever epochs and versions are later than those held."""
        later = _take_later(vars(self), rows, shown)
        self.take_saved(rows, shown)  # on the disk of whoever has shown them
        self.set_epoch[later] = self.epoch[later]
        self.commits += len(later)

    def _grant(self, rows: Array, commands: Array) -> None:
        granted = commands["epoch"] == self.epoch[rows].astype(np.int64) + 1
        self.epoch[rows[granted]] = commands["epoch"][granted]
        self.start[rows[granted]] = commands["start"][granted]
        self.commits += int(granted.sum())
        self.refused += Counter(start=int((~granted).sum()))

    def _conditions(self, rows: Array | slice, commands: Array, now_tick: int) -> dict[str, Array]:
        """By the reason for which a command is refused if it does not meet it."""
        cited, epoch = commands["tick"].astype(np.int64), np.ascontiguousarray(commands["epoch"])
        return {
            "fenced": (epoch == self.epoch[rows]) & (commands["start"] == self.start[rows]) & (epoch > 0),
            "reordered": cited > self.cited_tick[rows],
            "stale": (cited <= now_tick) & (cited > now_tick - COMMAND_LIFE_TICKS),
            "outdated": cited >= self._echoed_since_tick[rows],
        }

    def _store_curves(self, rows: Array | slice, commands: Array, wanted: Array, now_tick: int) -> None:
        accepted = wanted & self.takes_curve[rows] & (commands["version"] >= self.version[rows])
        accepted &= np.all([*self._conditions(rows, commands, now_tick).values()], axis=0)
        curves = np.where(accepted, carried_curves(commands), self.curve[rows])
        self.commits += int(np.count_nonzero(curves != self.curve[rows]))
        self.curve[rows] = curves

    def _from_curves(self, rows: Array | slice, commands: Array, now_tick: int) -> Array:
        """Each command's kvar. That of a new epoch counts from the output, wherever the set-point is."""
        late = self.on_standby[rows] & (commands["tick"] < now_tick) & (commands["epoch"] == self.set_epoch[rows])
        held, step = self.set_point[1, rows], self._ramp_step[rows]
        return np.where(late, commands["kvar"].clip(held - step, held + step), commands["kvar"])

    def _set(self, rows: Array | slice, commands: Array, wanted: Array, now_tick: int) -> None:
        cited, epoch = commands["tick"], commands["epoch"]
        newer = commands["version"] > self.version[rows]
        conditions = self._conditions(rows, commands, now_tick)
        set_point = np.array([commands["kw"], commands["kvar"]])
        if self.on_standby.any():
            set_point[1] = self._from_curves(rows, commands, now_tick)
            conditions["outdated"] &= ~newer | (set_point[1] == commands["kvar"])  # it may be outside the new rating
        if committing := newer.any():
            conditions["malformed"] = ~newer | (np.isfinite(commands["scale"]) & (commands["scale"] >= 0))
        accepted = wanted
        for reason, met in conditions.items():
            if not met.all():
                self.refused += Counter({reason: int(np.count_nonzero(accepted & ~met))})
                accepted = accepted & met

        if committing:
            chosen = accepted & newer
            committed = np.arange(len(self.ids))[rows][chosen]
            for name in ("version", "scale", "enrolled"):
                getattr(self, name)[committed] = commands[name][chosen]
            self.commits += len(committed)
        self.leased[rows] = np.where(accepted, commands["leased"] != 0, self.leased[rows])
        self.position[rows] = np.where(accepted, commands["position"], self.position[rows])
        if not accepted.all():
            rows = np.arange(len(self.ids))[rows][accepted]
            set_point, cited, epoch = set_point.compress(accepted, axis=1), cited[accepted], epoch[accepted]
        moved = (set_point[0] != self.set_point[0, rows]) | (set_point[1] != self.set_point[1, rows])
        moved |= self.on_standby[rows]
        self._echoed_since_tick[rows] = np.maximum(self._echoed_since_tick[rows], moved * np.int64(now_tick + 1))
        self.set_point[0, rows], self.set_point[1, rows] = set_point
        self.cited_tick[rows], self.set_epoch[rows] = cited, epoch


def _take_later(columns: dict[str, Array], rows: Array, plates: Array) -> Array:
    """Returns the rows that have changed."""
    changed = np.zeros(len(rows), bool)
    for names in _RISING:
        changed |= (later := plates[names[0]] > columns[names[0]][rows])
        for name in names:
            columns[name][rows[later]] = plates[name][later]
    return rows[changed]
