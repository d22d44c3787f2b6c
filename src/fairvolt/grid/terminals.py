"""Each inverter's side of the conversation with its controller: grants, fencing, commits and expiry."""

from collections import Counter
from typing import Annotated, Any, NamedTuple

import numpy as np

from fairvolt.array_types import FloatTable, Int8s, Uint8s, Uint32s, Uint64s
from fairvolt.compiled import Flags, Floats, Indices, array_of, clip, compiled, inlined, kernel
from fairvolt.grid.addressing import UNKNOWN, row_of, unsigned
from fairvolt.grid.answered import Outputs, Shown, is_overtaken
from fairvolt.grid.inverters import ABSURD_KW
from fairvolt.grid.motion import Motion
from fairvolt.grid.power_limits import AskedLimits
from fairvolt.signals import COMMAND, NO_DIGEST, STAY, Action
from fairvolt.units import COMMAND_LIFE_TICKS, TICK_S, Array

_NEVER = -(2**40)
_OLDEST_TICKS = 255  # that an age shows
_RISING = (("epoch", "start"), ("version", "scale", "enrolled"))  # each number, and what goes with it
_OF_THE_COMMAND = ("set_point", "leased", "position", "epoch", "cited_tick", "on_standby", "on_own_settings")
_SET, _START, _CURVE, _CURVE_AND_NEUTRAL = map(int, (Action.SET, Action.START, Action.CURVE, Action.CURVE_AND_NEUTRAL))
_NOTHING, _LET_GO = int(Action.NOTHING), int(Action.LET_GO)

_OF_COMMANDS = ("start", "fenced", "reordered", "stale", "outdated", "malformed", "overtaken", "taken_in_part")
REFUSALS = (*_OF_COMMANDS, "out_of_range", "too_soon")
_NOT_NEXT, _FENCED, _REORDERED, _STALE, _OUTDATED, _MALFORMED, _OVERTAKEN, _TAKEN_IN_PART = range(len(_OF_COMMANDS))
OUT_OF_RANGE, TOO_SOON = range(len(_OF_COMMANDS), len(REFUSALS))
_ACCEPTED = -1

_Commands = Annotated[Array, array_of(COMMAND, order="A", read_only=True)]


class Plates(NamedTuple):
    """What a grant and a commit write."""

    epoch: Uint32s
    start: Uint32s
    version: Uint32s
    scale: Floats
    enrolled: Flags

    def copy(self) -> "Plates":
        return Plates(*(column.copy() for column in self))

    def take_later(self, rows: Array, shown: Array) -> Array:
        """Returns the rows that have changed."""
        changed = np.zeros(len(rows), bool)
        for names in _RISING:
            changed |= (later := shown[names[0]] > getattr(self, names[0])[rows])
            for name in names:
                getattr(self, name)[rows[later]] = shown[name][later]
        return rows[changed]


class SetPoints(NamedTuple):
    """What is left of the last accepted command."""

    set_point: FloatTable  # kW and kvar
    leased: Uint8s  # for steppers
    position: Int8s
    epoch: Uint32s
    cited_tick: Indices
    echoed_since_tick: Indices
    on_standby: Flags  # a curve moves its kvar
    on_own_settings: Flags  # that curve is its own, which moves its kW too
    ramp_step: Floats


class Terminals:
    """Follows the rules in `signals.Action`. Every array has a device on its last axis."""

    lasting = ("curve", "restraints", "orders_digest")

    def __init__(self, ids: Array, ramp_kw_s: Array, enrolled: Array, takes_curve: Array, has_own: Array) -> None:
        count = len(ids)
        self.ids = ids.astype(np.uint32)
        epoch, start, version, set_epoch = np.zeros((4, count), np.uint32)
        self.committed = Plates(epoch, start, version, np.ones(count, np.float32), enrolled.copy())
        self.held = SetPoints(
            set_point=np.zeros((2, count), np.float32),
            leased=np.zeros(count, np.uint8),
            position=np.zeros(count, np.int8),
            epoch=set_epoch,
            cited_tick=np.full(count, _NEVER),
            echoed_since_tick=np.zeros(count, np.intp),
            on_standby=np.zeros(count, bool),
            on_own_settings=np.zeros(count, bool),
            ramp_step=(ramp_kw_s * TICK_S).astype(np.float32),
        )
        self.takes_curve, self.curve = takes_curve, np.zeros(count, np.uint64)
        self.limits = AskedLimits(np.zeros(count, np.float32), np.full(count, _NEVER))
        self._has_own, self.shown = has_own, Shown.blank(count)
        self.restraints, self.orders_digest = np.zeros((2, count), np.uint32)
        self.refusals = np.zeros(len(REFUSALS), np.intp)
        self.commits = 0  # rises with each grant, and each new version, curve or note of orders
        self._saved: Plates | None = None  # unless it waits for a disk
        self._presumed: tuple[Array, Array] | None = None  # rows, and their nameplates

    @property
    def refused(self) -> Counter[str]:
        return +Counter(dict(zip(REFUSALS, self.refusals.tolist(), strict=True)))

    @property
    def motion(self) -> Motion:
        limits = {f"asked_limit_{name}": values for name, values in self.limits._asdict().items()}
        return {name: getattr(self.held, name) for name in _OF_THE_COMMAND} | limits

    def accept(self, commands: Array, now_tick: int, outputs: Outputs) -> None:
        """`now_tick` is that of the latest measurement, and `outputs` what the inverters truly gave then."""
        commands, kept = (
            np.asarray(commands, COMMAND),
            (self.curve, self.takes_curve, self.restraints, self.orders_digest, self.limits),
        )
        given = commands, now_tick, outputs, self.shown
        self.commits += _accept(self.ids, self.committed, self.held, *kept, *given, self.refusals)

    def expire(self, tick: int, enrolled: Array, connected: Array) -> Array:
        """Moves expired set-points a step toward neutral, but for what a curve moves. Returns each command's age."""
        age_ticks = np.empty(len(enrolled), np.uint8)
        _expire(self.held, self.curve, enrolled, self._has_own, connected, tick, age_ticks)
        return age_ticks

    def resume(self, rows: Array | slice, now_tick: int) -> None:
        """After a restart. Measurements up to `now_tick` echoed set-points that these inverters no longer hold."""
        self.held.epoch[rows] = self.committed.epoch[rows]
        self.held.echoed_since_tick[rows] = now_tick + 1

    def in_force(self) -> Plates:
        """As the inverters show and obey them."""
        plates = self._saved or self.committed
        if self._presumed:
            (rows, presumed), plates = self._presumed, plates.copy()
            for name in _RISING[1]:
                getattr(plates, name)[rows] = presumed[name]
        return plates

    def presume(self, plates: Array) -> None:
        """Until the next call these inverters obey those versions, though none is committed. One for each at most."""
        plates = plates[np.isin(plates["device"], self.ids)]
        self._presumed = (self.ids.searchsorted(plates["device"]), plates) if len(plates) else None

    def wait_for_disk(self) -> None:
        """From now on a grant or a commit takes effect only with `take_saved`, so no crash takes one back."""
        self._saved = self.committed.copy()

    def take_saved(self, rows: Array, saved: Array) -> None:
        if self._saved:
            self._saved.take_later(rows, saved)

    def catch_up(self, rows: Array, shown: Array, is_inherited: Array) -> None:
        """Takes whichever epochs and versions are later than those held. An inherited command keeps its own epoch."""
        later = self.committed.take_later(rows, shown)
        self.take_saved(rows, shown)  # on the disk of whoever has shown them
        self.held.epoch[later] = np.where(is_inherited, self.held.epoch, self.committed.epoch)[later]
        self.commits += len(later)


@kernel
def _accept(
    ids: Uint32s,
    plates: Plates,
    held: SetPoints,
    curve: Uint64s,
    takes_curve: Flags,
    restraints: Uint32s,
    orders_digest: Uint32s,
    limits: AskedLimits,
    commands: _Commands,
    now_tick: int,
    outputs: Outputs,
    shown: Shown,
    refusals: Indices,
) -> int:
    """Returns the number of commits."""
    commits, found = 0, UNKNOWN
    for at in range(len(commands)):
        command = commands[at]
        found, action = row_of(ids, command["device"], found), command["action"]
        if found == UNKNOWN:
            continue
        row = unsigned(found)
        if action == _START and command["epoch"] == plates.epoch[row] + 1:
            plates.epoch[row], plates.start[row] = command["epoch"], command["start"]
            commits += 1
        elif action == _START:
            refusals[_NOT_NEXT] += 1
        refusal, kw, kvar = _refusal(plates, held, row, command, now_tick), command["kw"], command["kvar"]
        is_heeded = refusal in (_ACCEPTED, _OUTDATED) and action not in (_NOTHING, _START)
        if is_heeded and command["orders_digest"] != NO_DIGEST:
            commits += (restraints[row] != command["restraints"]) | (orders_digest[row] != command["orders_digest"])
            restraints[row], orders_digest[row] = command["restraints"], command["orders_digest"]
        # The inverter ramps a limit itself, so no set-point outdates one.
        if is_heeded and command["tick"] > limits.cited_tick[row]:
            depth = command["limit_depth"]
            limits.depth[row], limits.cited_tick[row] = (depth if 0 < depth <= 1 else 0), command["tick"]
        if action in (_CURVE, _CURVE_AND_NEUTRAL):
            if refusal == _ACCEPTED and takes_curve[row] and command["version"] >= plates.version[row]:
                commits += curve[row] != _carried_curve(kw, kvar)
                curve[row] = _carried_curve(kw, kvar)
            kw = kvar = np.float32(0)
        if action == _LET_GO and refusal == _ACCEPTED:
            held.cited_tick[row] = min(held.cited_tick[row], now_tick - COMMAND_LIFE_TICKS)
            held.echoed_since_tick[row] = now_tick + 1  # or a command that is still under way would be taken
        if action not in (_SET, _CURVE_AND_NEUTRAL):
            continue

        newer, is_first = command["version"] > plates.version[row], command["epoch"] != held.epoch[row]
        stays = action == _SET and refusal == _ACCEPTED and _stays(held, row, command)
        if stays:
            # The controller has left room for one step inside the new rating.
            most_kvar = abs(shown.cmd_kvar[command["tick"] % COMMAND_LIFE_TICKS, row]) + held.ramp_step[row]
            refusal = _OVERTAKEN if newer and abs(held.set_point[1, row]) > most_kvar else _ACCEPTED
        elif refusal == _ACCEPTED and (is_first or held.on_standby[row]):
            slot, step = command["tick"] % COMMAND_LIFE_TICKS, held.ramp_step[row]
            from_kvar = outputs.kvar[row] if is_first else held.set_point[1, row]
            shown_kvar = shown.kvar[slot, row] if is_first else shown.cmd_kvar[slot, row]
            if is_first and is_overtaken(kw, shown.kw[slot, row], outputs.kw[row], step):
                refusal = _OVERTAKEN
            elif is_overtaken(kvar, shown_kvar, from_kvar, step):
                # A curve may never rest, so a command ramps on from there, unless that may be outside a new rating.
                refusal = _ACCEPTED if held.on_standby[row] and not newer else _OVERTAKEN
                refusals[_TAKEN_IN_PART] += refusal == _ACCEPTED
                kvar = clip(kvar, from_kvar - step, from_kvar + step)
        if newer and refusal == _ACCEPTED and not 0 <= command["scale"] < np.inf:
            refusal = _MALFORMED
        if refusal != _ACCEPTED:
            refusals[refusal] += 1
            continue
        if newer:
            plates.version[row], plates.scale[row] = command["version"], command["scale"]
            plates.enrolled[row] = command["enrolled"] != 0
            commits += 1
        if stays:
            continue
        if held.on_own_settings[row] and not plates.enrolled[row]:  # no controller has a say in it
            kw, kvar = held.set_point[0, row], held.set_point[1, row]
        _hold(held, row, command, kw, kvar, now_tick)
    return commits


@inlined
def _refusal(plates: Plates, held: SetPoints, row: int, command: Any, now_tick: int) -> int:
    epoch, cited_tick = command["epoch"], command["tick"]
    if epoch != plates.epoch[row] or command["start"] != plates.start[row] or epoch == 0:
        return _FENCED
    if cited_tick <= held.cited_tick[row]:
        return _REORDERED
    if not now_tick - COMMAND_LIFE_TICKS < cited_tick <= now_tick:
        return _STALE
    return _OUTDATED if cited_tick < held.echoed_since_tick[row] else _ACCEPTED


@inlined
def _stays(held: SetPoints, row: int, command: Any) -> bool:
    """On its own settings. Another command may have taken over from them in this very tick."""
    has_lapsed = held.cited_tick[row] + COMMAND_LIFE_TICKS < command["tick"]
    return bool(command["position"] == STAY and held.on_own_settings[row] and has_lapsed)


@compiled
def _carried_curve(kw: Any, kvar: Any) -> Any:
    """As `signals.carried_curves`."""
    return np.uint64(np.float32(kvar).view(np.uint32)) << np.uint64(32) | np.uint64(np.float32(kw).view(np.uint32))


@inlined
def _hold(held: SetPoints, row: int, command: Any, kw: float, kvar: float, now_tick: int) -> None:
    moved = (kw != held.set_point[0, row]) | (kvar != held.set_point[1, row]) | held.on_standby[row]
    held.echoed_since_tick[row] = max(held.echoed_since_tick[row], moved * (now_tick + 1))
    held.set_point[0, row], held.set_point[1, row] = kw, kvar
    held.leased[row], held.position[row] = command["leased"], command["position"]
    held.cited_tick[row], held.epoch[row] = command["tick"], command["epoch"]


@kernel
def _expire(
    held: SetPoints, curve: Uint64s, enrolled: Flags, has_own: Flags, connected: Flags, tick: int, age_ticks: Uint8s
) -> None:
    any_held = False
    for row in range(len(curve)):
        age_ticks[row] = min(tick - held.cited_tick[row], _OLDEST_TICKS)
        has_lapsed = age_ticks[row] > COMMAND_LIFE_TICKS
        is_left_alone = ~enrolled[row] | (has_lapsed & (curve[row] == 0))
        held.on_own_settings[row] = on_own = has_own[row] & connected[row] & is_left_alone
        held.on_standby[row] = on_own | (has_lapsed & (curve[row] != 0) & enrolled[row])
        has_kvar = (held.set_point[1, row] != 0) & ~held.on_standby[row]
        any_held |= has_lapsed & ~on_own & ((held.set_point[0, row] != 0) | has_kvar)
    for row in range(len(curve) if any_held else 0):
        if age_ticks[row] <= COMMAND_LIFE_TICKS or held.on_own_settings[row]:
            continue
        kw, kvar, step = held.set_point[0, row], held.set_point[1, row], held.ramp_step[row]
        if not enrolled[row]:  # it is off the grid, so nothing is left to ramp
            step = max(abs(kw), abs(kvar))
        if kw != 0 or (kvar != 0 and not held.on_standby[row]):
            held.set_point[0, row] = _toward_neutral(kw, step)
            held.set_point[1, row] = _toward_neutral(kvar, 0.0 if held.on_standby[row] else step)
            held.echoed_since_tick[row] = tick


@inlined
def _toward_neutral(power: float, step: float) -> float:
    return power - clip(power, -step, step) if abs(power) < ABSURD_KW else 0.0
