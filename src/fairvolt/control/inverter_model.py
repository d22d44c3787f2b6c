"""What a controller expects of its inverter: how soon it follows, and that it follows at all."""

import numpy as np

from fairvolt.control import guards
from fairvolt.control.exact_lag import SAME_LAG, ExactLag
from fairvolt.control.rows import RowState
from fairvolt.control.seen_lag import SeenLag
from fairvolt.control.selection import which
from fairvolt.control.uncapped_flow import UncappedFlow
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
_LAPSE_S = 1.5  # without a command, after which a battery near its edge can still be given another
_MOST_SPARE = 0.0005  # of its capacity, kept in hand for such a lapse
_SEEN_LAG_MARGIN = 1.5
_HIDDEN_LAG_S = 8.0  # a job hides its battery's lag, which may be this much longer than recorded


def _delay_s(settings: Array) -> Array:
    """The longest that a command takes to start moving the output, beyond a tick."""
    return np.maximum(settings["poll_s"] - np.float32(TICK_S), 0) + settings["dead_s"]


def _least_sun_kw(settings: Array) -> Array:
    return np.where(settings["kind"] == BATTERY, -1, _LOW_SUN * settings["kva"])


def _hurried_lag_s(settings: Array) -> Array:
    return np.minimum(settings["lag_s"], np.maximum(guards.QUICK_LAG_S, _POLLS_TO_FOLLOW * settings["poll_s"]))


def response_s(settings: Array) -> Array:
    """The mean time from a hurried command to its effect."""
    return np.maximum(settings["poll_s"], TICK_S) / 2 + settings["dead_s"] + _hurried_lag_s(settings)


class Hurry(RowState):
    """Commands past what is wanted, so that a slow inverter follows as a quicker one would.

    It goes by a model of the output, since a polled reading is too old to steer by.
    """

    def __init__(self, settings: Array) -> None:
        self._lag_s, self._quick_s = settings["lag_s"].copy(), _hurried_lag_s(settings)
        self._ramp_kw_s = settings["ramp_kw_s"].copy()
        self._expected = np.full((len(settings), 2), np.nan, np.float32)

    def step(self, kw: Array, kvar: Array, measured: Array, may_reverse: Array) -> None:
        if not len(at := which(self._lag_s > self._quick_s)):
            return
        lag_s = self._lag_s[at]
        for column, (wanted, in_force) in enumerate(((kw, measured["cmd_kw"][at]), (kvar, measured["cmd_kvar"][at]))):
            gap = np.nan_to_num(self._expected[at, column] - in_force) * np.exp(-np.float32(TICK_S) / lag_s)
            expected = self._expected[at, column] = in_force + gap * (abs(gap) > 1e-7)
            command = guards.hurried(wanted[at], expected, self._ramp_kw_s[at], lag_s, self._quick_s[at])
            wanted[at] = command * (may_reverse[at] | (command * wanted[at] > 0))


class _Batteries:
    """What `Stopping` needs of the batteries' settings. Holds no state."""

    def __init__(self, settings: Array) -> None:
        self.at = which(settings["kind"] == BATTERY)
        self.efficiency, self.ramp_kw_s = settings["efficiency"][self.at], settings["ramp_kw_s"][self.at]
        self.lag_s, self.delay_s = settings["lag_s"][self.at], _delay_s(settings)[self.at]
        self.with_job = which(settings["has_job"][self.at])
        # Three cases: as it is, after a lapse, and less all that it may keep in hand.
        self.held_s = self.delay_s + np.array([[0], [_LAPSE_S], [0]], np.float32)
        self.spare_kwh = settings["kwh"][self.at] * np.array([[0], [0], [_MOST_SPARE]], np.float32)


class Stopping(RowState):
    """The most that each battery may give and take, if this command is its last.

    It aims a little inside that. Right on the limit, one missed tick would leave no safe command within a ramp's step.
    """

    def __init__(self, settings: Array) -> None:
        self._batteries = _Batteries(settings)
        self._recent_kw = np.zeros((len(settings), 2), np.float32)
        self._uncapped = UncappedFlow(settings)
        self._exact_lag, self._seen_lag = ExactLag(settings), SeenLag(_delay_s(settings), settings["kw"])

    def limits_kw(
        self, above_kwh: Array, below_kwh: Array, measured: Array, job_lag_s: Array | None = None
    ) -> tuple[Array, list[Array], list[Array]]:
        """The batteries' rows; the least and the most that each may be asked; and those that it should aim within."""
        batteries = self._batteries
        at, efficiency, delay_s = batteries.at, batteries.efficiency, batteries.delay_s
        lag_s = batteries.lag_s + delay_s
        slower_s = self._slower_s(measured)
        if job_lag_s is not None:
            hidden, most_s = (
                batteries.with_job,
                np.maximum(batteries.lag_s + _HIDDEN_LAG_S, _SEEN_LAG_MARGIN * job_lag_s[at]),
            )
            slower_s[hidden] = (most_s + delay_s)[hidden]
        uncapped_kw = self._uncapped.step(measured, at, batteries.lag_s, np.maximum(slower_s, batteries.lag_s))
        limits, aims = [], []
        for column, (way, room_kwh) in enumerate(((-1, below_kwh[at] / efficiency), (1, above_kwh[at] * efficiency))):
            flowing_kw = uncapped_kw[:, column]
            if np.count_nonzero(delay_s):
                # The commands of the last two delays may not show in the reading yet. This bounds them all.
                faded_kw = self._recent_kw[at, column] * (1 - TICK_S / (8 * delay_s + TICK_S))
                recent_kw = self._recent_kw[at, column] = np.maximum(faded_kw, way * measured["cmd_kw"][at])
                flowing_kw = np.maximum(flowing_kw, np.exp(2 / 8) * recent_kw * (delay_s > 0))
            # One that is slower than recorded has more under way, which counts as a greater flow.
            under_way_kws = slower_s * uncapped_kw[:, column] + (delay_s + TICK_S) * flowing_kw
            flowing_kw = np.maximum(flowing_kw, under_way_kws / (lag_s + TICK_S))
            limit_kw, after_lapse_kw, less_spare_kw = guards.stoppable_kw(
                room_kwh - batteries.spare_kwh, flowing_kw, batteries.ramp_kw_s, lag_s, batteries.held_s
            )
            limits.append(way * limit_kw)
            aims.append(way * np.maximum(after_lapse_kw, less_spare_kw))
        return at, limits, aims

    def _slower_s(self, measured: Array) -> Array:
        """The lag and delay to allow for, of each battery that may be slower than recorded; 0 for the others."""
        batteries = self._batteries
        exact_s = self._exact_lag.lag_s[batteries.at]
        seen_s, slower = exact_s + batteries.delay_s, exact_s > batteries.lag_s * (1 + 2 * SAME_LAG)
        if len(unknown := which(np.isnan(exact_s))):
            self._exact_lag.step(measured, batteries.at[unknown])
            seen_s[unknown] = self._seen_lag.step(measured, batteries.at[unknown])
            slower[unknown] = seen_s[unknown] > (batteries.lag_s + batteries.delay_s + TICK_S)[unknown]
        return np.minimum(_SEEN_LAG_MARGIN * seen_s, guards.MOST_LAG_ERROR * batteries.lag_s) * slower


class Gain(RowState):
    """Learns what multiple of the vars asked an inverter gives, so that it can be asked for as much more or less."""

    def __init__(self, settings: Array, meter_share: float = 0.0) -> None:
        """An error within `meter_share` of its kva may be the meter's, and is left alone."""
        count = len(settings)
        self._slack_kvar = max(_GAIN_SLACK * KVAR_SHARE, meter_share) * settings["kva"]
        self._most_kvar, self._least_sun_kw = settings["most_kvar"].copy(), _least_sun_kw(settings)
        self._full_kvar = KVAR_SHARE * settings["kva"]
        self._fade = TICK_S / (1.5 * settings["lag_s"] + _delay_s(settings) + 2 * TICK_S)
        # On a slow poll a command waits for one, and its reading for another.
        self._patience_s = np.maximum(2 + _delay_s(settings), 3 * _delay_s(settings) - 1)
        self._least_kvar, self._greatest_kvar, self._off_s, self._first_share = np.zeros((4, count), np.float32)
        self._most_error_kvar, self._last_asked, self._last_given = np.zeros((3, count), np.float32)  # as it learned
        self._gain = np.ones(count, np.float32)

    def make_up(self, kvar: Array, measured: Array) -> None:
        """In place. An output may trail its commands, so only what lies beyond all the recent ones counts."""
        asked, given = measured["cmd_kvar"].copy(), measured["q_kvar"].copy()
        for bound, extreme in ((self._least_kvar, np.fmin), (self._greatest_kvar, np.fmax)):
            extreme(bound + (asked - bound) * self._fade, asked, out=bound)
            bound *= abs(bound) > 1e-6  # subnormal numbers are slow
        off = given - given.clip(self._expected(self._least_kvar), self._expected(self._greatest_kvar))
        self._off_s = (self._off_s + TICK_S) * (abs(off) > self._slack_kvar)
        if len(at := which(self._off_s > 0)):
            self._learn(at[asked[at] != 0], asked, given, off, measured["sun_kw"])
        kvar -= self._error(kvar / self._gain)

    def _error(self, asked: Array) -> Array:
        return np.minimum(np.maximum((self._gain - 1) * asked, -self._most_error_kvar), self._most_error_kvar)

    def _expected(self, asked: Array) -> Array:
        return asked + self._error(asked)

    def _learn(self, at: Array, asked: Array, given: Array, off: Array, sun_kw: Array) -> None:
        share, error = given[at] / asked[at], self._error(asked)[at]
        self._first_share[at] = np.where(self._off_s[at] < 1.5 * TICK_S, share, self._first_share[at])
        due = self._off_s[at] > self._patience_s[at]
        self._off_s[at[due]] = 0
        # After a quick fall of its commands, a late reading can lie beyond them all.
        due &= self._greatest_kvar[at] - self._least_kvar[at] <= abs(asked[at]) / 3
        # An output that is still closing in is slower than recorded, and not weak.
        drift = abs(share - self._first_share[at])
        due &= drift < _STEADY_SHARE * abs(share - 1 - error / asked[at])
        # Nor may the rest of its way pass for an answer to the little more that can be asked.
        room_kvar = share * (self._full_kvar[at] - abs(asked[at]))
        due &= (share > 1) | (drift * abs(asked[at]) < np.maximum(room_kvar, self._slack_kvar[at]))
        # One that is held by its own limits, or is off, shows nothing of its gain. A low sun may be such a limit.
        due &= (asked[at] < self._most_kvar[at, 0]) & (-asked[at] < self._most_kvar[at, 1])
        most_error = np.where(sun_kw[at] > self._least_sun_kw[at], _MOST_GAIN_ERROR, _LOW_SUN_GAIN_ERROR)
        error += off[at]
        is_limited = self._is_limited(at, asked[at], given[at], error, room_kvar)
        # But a limit that has passed for a gain is unlearned, however far below the raised command it lies.
        due &= (abs(share - 1) < most_error) | (is_limited & (self._most_error_kvar[at] > 0))
        at, error = at[due], (error * ~is_limited)[due]
        self._last_asked[at], self._last_given[at] = asked[at], given[at]
        self._gain[at] = (1 + error / asked[at]).clip(1 - _MOST_GAIN_ERROR, 1 + _MOST_GAIN_ERROR)
        self._most_error_kvar[at] = _REACH * abs(error)

    def _is_limited(self, at: Array, asked: Array, given: Array, error: Array, room_kvar: Array) -> Array:
        """By a limit that nobody declared, and that may lift: asking for more has not helped, or cannot be tried."""
        slack_kvar, is_plain = self._slack_kvar[at], self._most_error_kvar[at] == 0
        share, raised_kvar = given / asked, abs(asked) - abs(self._last_asked[at])
        is_stuck = abs(given - self._last_given[at]) < np.maximum(slack_kvar / 4, share * raised_kvar / 2)
        is_raised, is_full = raised_kvar > slack_kvar, room_kvar < _ROOM_SLACKS * slack_kvar
        return (error * asked < 0) & np.where(is_plain, is_stuck | is_full, is_stuck & is_raised)


class Obedience(RowState):
    """Notices an inverter that gives no vars, or the opposite ones. It is asked for none, and tried again later."""

    def __init__(self, settings: Array, meter_share: float = 0.0) -> None:
        self._telling_kvar = max(_TELLING_SHARE * KVAR_SHARE, meter_share / (1 - _OBEYED_SHARE)) * settings["kva"]
        self._most_kvar, self._unseen_kva = settings["most_kvar"].copy(), meter_share * settings["kva"]
        self._least_sun_kw = _least_sun_kw(settings)
        self._patience_s = _GRACE_S + 3 * settings["lag_s"] + 2 * _delay_s(settings)
        self._ignored_s, self._retry_in_s = np.zeros((2, len(settings)), np.float32)

    def step(self, measured: Array, fresh: Array | None = None) -> Array:
        """The rows that are to be asked for no vars. Time counts only for those whose measurement is `fresh`."""
        asked_kvar, given_kvar = measured["cmd_kvar"].copy(), measured["q_kvar"]
        short = given_kvar * asked_kvar < np.float32(_OBEYED_SHARE) * asked_kvar * asked_kvar
        self._ignored_s *= short
        if len(at := which(short)):
            asked = np.clip(asked_kvar[at], -self._most_kvar[at, 1], self._most_kvar[at, 0])
            telling = (abs(asked) > self._telling_kvar[at]) & (given_kvar[at] * asked < _OBEYED_SHARE * asked**2)
            # Any inverter that reads nothing, or on a real meter some standby draw, may have stopped.
            tripped = np.maximum(abs(measured["p_kw"][at]), abs(given_kvar[at])) <= self._unseen_kva[at]
            telling &= (measured["sun_kw"][at] > self._least_sun_kw[at]) & ~tripped
            self._ignored_s[at] = (self._ignored_s[at] + TICK_S * (fresh is None or fresh[at])) * telling
            self._retry_in_s[at[self._ignored_s[at] > self._patience_s[at]]] = _RETRY_S
        stopped = which(self._retry_in_s > 0)
        if len(stopped):
            self._retry_in_s[stopped] -= TICK_S
        return stopped
