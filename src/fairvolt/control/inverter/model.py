"""What a controller expects of its inverter: how soon it follows, and that it follows at all."""

from typing import Any

import numpy as np

from fairvolt.compiled import F32, Flag, clip, compiled, fmax, fmin, inlined, maximum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command import guards
from fairvolt.control.sensing.measured import Measured, Pair
from fairvolt.control.settings import TIMING
from fairvolt.units import BATTERY, KVAR_SHARE, TICK_S, Array

_POLLS_TO_FOLLOW = 1.2  # hurried any more, the output would depend on when the inverter happens to take its command
_TELLING_SHARE = 0.1  # of its vars: a smaller command is lost in a real meter's error
_OBEYED_SHARE = 0.2
_LOW_SUN = 0.2  # of its rating, under which solar may rightly give fewer vars
_GAIN_SLACK = 0.008  # of its vars: well inside what fairness allows
_MOST_GAIN_ERROR, _LOW_SUN_GAIN_ERROR = 1 - _OBEYED_SHARE, 0.25
_STEADY_SHARE = 0.1
_REACH = 2.0  # times the error that was seen, which at a small command may be only a meter's offset or step
_ROOM_SLACKS = 1.5  # that asking for all must add to the output, or it would not show whether that helps
_GRACE_S = 3.0
_RETRY_S = 600.0


def delay_s(settings: Array) -> Array:
    """The longest that a command takes to start moving the output, beyond a tick."""
    return np.maximum(settings["poll_s"] - np.float32(TICK_S), 0) + settings["dead_s"]


def least_sun_kw(settings: Array) -> Array:
    return np.where(settings["kind"] == BATTERY, -1, _LOW_SUN * settings["kva"])


@inlined
def faded_kvar(sun_kw: float) -> float:
    return KVAR_SHARE * sun_kw / _LOW_SUN


def hurried_lag_s(settings: Array) -> Array:
    return np.minimum(settings["lag_s"], np.maximum(guards.QUICK_LAG_S, _POLLS_TO_FOLLOW * settings["poll_s"]))


def is_slow(settings: Array) -> Array:
    return settings["lag_s"] + delay_s(settings) > guards.QUICK_LAG_S


def response_s(settings: Array) -> Array:
    """The mean time from a hurried command to its effect."""
    return np.maximum(settings["poll_s"], TICK_S) / 2 + settings["dead_s"] + hurried_lag_s(settings)


def slowest(settings: Array) -> Array:
    """The timing of each zone's slowest inverter, in place of a device's own."""
    longest_s = [np.maximum(settings[name], settings["slowest_s"][:, i]) for i, name in enumerate(TIMING)]
    return np.rec.fromarrays(longest_s, dtype=[(name, np.float32) for name in TIMING])


def settling_s(settings: Array) -> Array:
    """For how long a hurried output still trails a command that has stopped moving."""
    return (2 * hurried_lag_s(settings) + settings["poll_s"]) * (settings["lag_s"] > guards.QUICK_LAG_S)


class Hurry(LaneState):
    """Commands past what is wanted, so that a slow inverter follows as a quicker one would.

    It goes by a model of the output, since a polled reading is too old to steer by. An inverter that proves
    quicker than recorded is held back likewise, so that it keeps pace with its zone.
    """

    is_slow: Flag
    _lag_s: F32
    _quick_s: F32
    _ramp_kw_s: F32
    _decay: F32
    _expected: Pair  # kW and kvar

    def start(self, settings: Array) -> None:
        self.is_slow = is_slow(settings)
        self._lag_s, self._quick_s, self._ramp_kw_s = settings["lag_s"], hurried_lag_s(settings), settings["ramp_kw_s"]
        self._decay, self._expected = np.exp(-np.float32(TICK_S) / np.maximum(settings["lag_s"], 1e-9)), np.nan

    @inlined
    def take_lag(self, lag_s: float) -> None:
        self._lag_s, self._decay = lag_s, np.exp(-TICK_S / lag_s)

    @inlined
    def step(self, kw: float, kvar: float, seen: Measured, may_reverse: bool) -> tuple[float, float]:
        return self._hurried(0, kw, seen.cmd_kw, may_reverse), self._hurried(1, kvar, seen.cmd_kvar, may_reverse)

    @inlined
    def _hurried(self, part: int, wanted: float, in_force: float, may_reverse: bool) -> float:
        gap, hurries = self._expected[part] - in_force, self._lag_s != self._quick_s
        gap = where(np.isnan(gap), 0.0, gap) * self._decay
        expected = in_force + gap * (abs(gap) > 1e-7)
        self._expected[part] = where(hurries, expected, self._expected[part])
        command = guards.hurried(wanted, expected, self._ramp_kw_s, self._lag_s, self._quick_s)
        return where(hurries, command * (may_reverse | (command * wanted > 0)), wanted)


@inlined
def _forgotten_share(lag_s: Any, delay_s: Any) -> Any:
    """The share of its recent commands that `Gain` forgets in a tick."""
    return TICK_S / (1.5 * lag_s + delay_s + 2 * TICK_S)


class Gain(LaneState):
    """Learns what multiple of the vars asked an inverter gives, so that it can be asked for as much more or less.

    A tick is `watch`, `learn` if `is_off`, and `made_up`.
    """

    _slack_kvar: F32
    _most_kvar: Pair
    _least_sun_kw: F32
    _full_kvar: F32
    _fade: F32
    _delay_s: F32
    _patience_s: F32
    _least_kvar: F32
    _greatest_kvar: F32
    _off_s: F32
    _first_share: F32
    _most_error_kvar: F32  # this and the next two as it learned
    _last_asked: F32
    _last_given: F32
    _gain: F32

    def start(self, settings: Array, meter_share: float = 0.0) -> None:
        """An error within `meter_share` of its kva may be the meter's, and is left alone."""
        self._slack_kvar = max(_GAIN_SLACK * KVAR_SHARE, meter_share) * settings["kva"]
        self._most_kvar, self._least_sun_kw = settings["most_kvar"], least_sun_kw(settings)
        self._full_kvar, self._gain = KVAR_SHARE * settings["kva"], 1
        self._fade, self._delay_s = _forgotten_share(settings["lag_s"], delay_s(settings)), delay_s(settings)
        # On a slow poll a command waits for one, and its reading for another.
        self._patience_s = np.maximum(2 + delay_s(settings), 3 * delay_s(settings) - 1)

    @inlined
    def take_lag(self, lag_s: float) -> None:
        self._fade = _forgotten_share(lag_s, self._delay_s)

    @inlined
    def watch(self, seen: Measured) -> None:
        """An output may trail its commands, so only what lies beyond all the recent ones counts."""
        least = fmin(self._least_kvar + (seen.cmd_kvar - self._least_kvar) * self._fade, seen.cmd_kvar)
        greatest = fmax(self._greatest_kvar + (seen.cmd_kvar - self._greatest_kvar) * self._fade, seen.cmd_kvar)
        # Subnormal numbers are slow.
        self._least_kvar, self._greatest_kvar = least * (abs(least) > 1e-6), greatest * (abs(greatest) > 1e-6)
        self._off_s = (self._off_s + TICK_S) * (abs(self._off_kvar(seen.q_kvar)) > self._slack_kvar)

    @inlined
    def is_off(self, seen: Measured) -> bool:
        return (self._off_s > 0) & (seen.cmd_kvar != 0)

    @inlined
    def made_up(self, kvar: float) -> float:
        return kvar - self._error(kvar / self._gain)

    @inlined
    def _error(self, asked: float) -> float:
        return clip((self._gain - 1) * asked, -self._most_error_kvar, self._most_error_kvar)

    @inlined
    def _off_kvar(self, given: float) -> float:
        least, greatest = self._least_kvar, self._greatest_kvar
        return given - clip(given, least + self._error(least), greatest + self._error(greatest))

    @compiled
    def learn(self, seen: Measured) -> None:
        asked, given = seen.cmd_kvar, seen.q_kvar
        share, error = given / asked, self._error(asked)
        if self._off_s < 1.5 * TICK_S:
            self._first_share = share
        if not self._off_s > self._patience_s:
            return
        self._off_s = 0.0
        # After a quick fall of its commands, a late reading can lie beyond them all.
        due = self._greatest_kvar - self._least_kvar <= abs(asked) / 3
        # An output that is still closing in is slower than recorded, and not weak.
        drift = abs(share - self._first_share)
        due &= drift < _STEADY_SHARE * abs(share - 1 - error / asked)
        # Nor may the rest of its way pass for an answer to the little more that can be asked.
        room_kvar = share * (self._full_kvar - abs(asked))
        due &= share > 1 or drift * abs(asked) < maximum(room_kvar, self._slack_kvar)
        # One that is held by its own limits, or is off, shows nothing of its gain. A low sun may be such a limit.
        due &= asked < self._most_kvar[0] and -asked < self._most_kvar[1]
        due &= not self._has_faded(seen)
        most_error = np.float64(_MOST_GAIN_ERROR if seen.sun_kw > self._least_sun_kw else _LOW_SUN_GAIN_ERROR)
        error += self._off_kvar(given)
        is_limited = self._is_limited(asked, given, error, room_kvar)
        # But a limit that has passed for a gain is unlearned, however far below the raised command it lies.
        if due and (abs(share - 1) < most_error or (is_limited and self._most_error_kvar > 0)):
            error *= not is_limited
            self._last_asked, self._last_given, self._most_error_kvar = asked, given, _REACH * abs(error)
            self._gain = clip(1 + error / asked, 1 - _MOST_GAIN_ERROR, 1 + _MOST_GAIN_ERROR)

    @inlined
    def _has_faded(self, seen: Measured) -> bool:
        """It gives just the vars that IEEE 1547 asks of it in so low a sun."""
        off_kvar = abs(seen.q_kvar) - faded_kvar(seen.sun_kw)
        return (seen.sun_kw <= self._least_sun_kw) & (abs(off_kvar) <= self._slack_kvar)

    @inlined
    def _is_limited(self, asked: float, given: float, error: float, room_kvar: float) -> bool:
        """By a limit that nobody declared, and that may lift: asking for more has not helped, or cannot be tried."""
        share, raised_kvar, slack_kvar = given / asked, abs(asked) - abs(self._last_asked), self._slack_kvar
        is_stuck = abs(given - self._last_given) < maximum(slack_kvar / 4, share * raised_kvar / 2)
        is_raised, is_full = raised_kvar > slack_kvar, room_kvar < _ROOM_SLACKS * slack_kvar
        return (error * asked < 0) & where(self._most_error_kvar == 0, is_stuck | is_full, is_stuck & is_raised)


class Obedience(LaneState):
    """Notices an inverter that gives no vars, or the opposite ones. It is asked for none, and tried again later."""

    given_up: Flag
    _telling_kvar: F32
    _most_kvar: Pair
    _unseen_kva: F32
    _least_sun_kw: F32
    _patience_s: F32
    _ignored_s: F32
    _retry_in_s: F32

    def start(self, settings: Array, meter_share: float = 0.0) -> None:
        self._telling_kvar = max(_TELLING_SHARE * KVAR_SHARE, meter_share / (1 - _OBEYED_SHARE)) * settings["kva"]
        self._most_kvar, self._unseen_kva = settings["most_kvar"], meter_share * settings["kva"]
        self._least_sun_kw = least_sun_kw(settings)
        self._patience_s = _GRACE_S + 3 * settings["lag_s"] + 2 * delay_s(settings)

    @inlined
    def step(self, seen: Measured, fresh: bool) -> None:
        """Time counts only while its measurement is `fresh`."""
        short = seen.q_kvar * seen.cmd_kvar < _OBEYED_SHARE * seen.cmd_kvar * seen.cmd_kvar
        asked = clip(seen.cmd_kvar, -self._most_kvar[1], self._most_kvar[0])
        telling = short & (abs(asked) > self._telling_kvar) & (seen.q_kvar * asked < _OBEYED_SHARE * (asked * asked))
        # Any inverter that reads nothing, or on a real meter some standby draw, may have stopped.
        tripped = maximum(abs(seen.read_kw), abs(seen.q_kvar)) <= self._unseen_kva
        telling &= (seen.sun_kw > self._least_sun_kw) & ~tripped
        self._ignored_s = where(telling, self._ignored_s + np.float64(TICK_S) * fresh, 0.0)
        retry_in_s = where(self._ignored_s > self._patience_s, _RETRY_S, self._retry_in_s)
        self.given_up, self._retry_in_s = retry_in_s > 0, where(retry_in_s > 0, retry_in_s - TICK_S, retry_in_s)
