"""What the pure step expects of an inverter and no real one does: it grants epochs, commits versions, and expires.

See `signals.Action`. The agent's own disk is the commit point.
"""

import math
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np

from fairvolt.agent.inverter import Reading
from fairvolt.agent.set_points import SetPoint
from fairvolt.agent.state import StateFile
from fairvolt.control.registry.records import VERSIONS_PER_EPOCH
from fairvolt.logs import log
from fairvolt.signals import MEASUREMENT, Action
from fairvolt.units import BATTERY, COMMAND_LIFE_TICKS, KVAR_SHARE, SOLAR, TICK_S, Array

_LOG_GAP_TICKS = 100
_EPOCH_GAP = 10  # a lost disk may have known later epochs than any neighbor does


class Terminal:
    def __init__(self, controller: Array, state: StateFile) -> None:
        self.set_point: SetPoint | None = None  # None until a start has commanded
        self._own = dict(zip(controller.dtype.names or (), controller[0].tolist(), strict=True))
        self._state, self._saver = state, ThreadPoolExecutor(1, "state")
        self._saving: Future[None] | None = None
        self._epoch, self._version, self._start = state.now.epoch, state.now.version, 0
        self._granting = 0, 0  # an epoch and its start, to be shown once saved
        self._cited_tick = self._tick = 0
        self._shown = SetPoint(0, 0, 1, False)

    def restart(self) -> None:
        self.set_point = None

    def adopt(self, version: int) -> bool:
        """A neighbor holds this version of the record. True if that is news, and the controller must start again."""
        if version <= self._version:
            return False
        if version // VERSIONS_PER_EPOCH > self._epoch or not self._state.now.caught_up:
            self._epoch = max(self._epoch, version // VERSIONS_PER_EPOCH) + _EPOCH_GAP
        self._version, self._start, self._granting = version, 0, (0, 0)
        return True

    def note_caught_up(self) -> None:
        self._save(caught_up=True, epoch=max(self._epoch, self._state.now.epoch), version=self._version)

    def measure(self, tick: int, reading: Reading, driven: bool) -> Array:
        """An inverter that is not `driven` is shown as if it obeyed."""
        self._epoch, self._version = (
            max(self._epoch, self._state.now.epoch),
            max(self._version, self._state.now.version),
        )
        if self._granting[0] == self._state.now.epoch == self._epoch:
            self._start = self._granting[1]
        self._expire(tick)
        own, kw, kvar = self._own, reading.p_kw, reading.q_kvar
        set_point = self.set_point or self._resumed(reading if driven else reading._replace(p_kw=0, q_kvar=0))
        self._shown = set_point
        sun_kw = min(reading.sun_kw or 0, own["kw"] * set_point.scale)
        if not driven:
            kw, kvar = set_point.kw, set_point.kvar
            if own["kind"] == SOLAR:
                room_kw = math.sqrt(max((own["kva"] * set_point.scale) ** 2 - kvar**2, 0))
                kw = min(max(sun_kw + kw, 0), room_kw) * set_point.enrolled
        measured = np.zeros(1, MEASUREMENT)
        row = measured[0]
        row["device"], row["tick"], row["epoch"], row["start"] = own["id"], tick, self._epoch, self._start
        row["v_pu"], row["p_kw"], row["q_kvar"], row["sun_kw"] = reading.v_pu, kw, kvar, sun_kw
        row["cmd_kw"], row["cmd_kvar"], row["version"] = set_point.kw, set_point.kvar, self._version
        if reading.soc is not None:
            # Counters that make the controller's estimate equal the charge that the battery reports.
            gained_kwh = (reading.soc - own["soc"]) * own["kwh"]
            row["in_kwh"], row["out_kwh"] = (
                max(gained_kwh, 0) / own["efficiency"],
                max(-gained_kwh, 0) * own["efficiency"],
            )
        return measured

    def accept(self, command: np.void, may_begin: bool) -> bool:
        """Whether it is a set-point, and now in force. A start's first one must wait for a reading of that moment."""
        epoch, start, version = int(command["epoch"]), int(command["start"]), int(command["version"])
        if command["action"] == Action.START:
            if epoch == self._epoch + 1 and self._save(epoch=epoch, version=self._version):
                self._granting = epoch, start
            return False
        if (epoch, start) != (self._epoch, self._start) or not (self.set_point or may_begin):
            return False
        if version > self._version:
            self._save(version=version)
        kw, kvar, scale = (float(command[name]) for name in ("kw", "kvar", "scale"))
        if not self.set_point:  # the output that it read may have moved on by a good part of a step
            kw, kvar = self._shown.kw, self._shown.kvar
        self.set_point, self._cited_tick = SetPoint(kw, kvar, scale, bool(command["enrolled"])), int(command["tick"])
        return True

    def _save(self, **changes: int) -> bool:
        """In the background. The command is repeated until a measurement shows it, so a failure needs no more."""
        if self._saving and not self._saving.done():
            return False
        if self._saving and (error := self._saving.exception()) and self._tick % _LOG_GAP_TICKS == 0:
            log("cannot_save", level="error", problem=str(error))
        self._saving = self._saver.submit(self._state.save, **changes)
        return True

    def _resumed(self, reading: Reading) -> SetPoint:
        """A start takes over from the inverter's own settings, so its ramp begins at the actual output."""
        own = self._own
        kw = _within(reading.p_kw, own["kw"]) if own["kind"] == BATTERY else 0
        return SetPoint(kw, _within(reading.q_kvar, KVAR_SHARE * own["kva"]), 1, own["enrolled"])

    def _expire(self, tick: int) -> None:
        ticks, self._tick = tick - max(self._tick, self._cited_tick + COMMAND_LIFE_TICKS), tick
        if (held := self.set_point) and ticks > 0:
            step = self._own["ramp_kw_s"] * TICK_S * ticks
            self.set_point = held._replace(
                kw=held.kw - _within(held.kw, step), kvar=held.kvar - _within(held.kvar, step)
            )


def _within(value: float, most: float) -> float:
    return min(max(value, -most), most)
