"""Before an inverter is driven: which way do its vars go, what are its habits, and does each command end by itself?"""

import contextlib
import math
import time
from collections.abc import Callable
from typing import NamedTuple

from fairvolt.agent.control_state import SILENCE_S
from fairvolt.agent.controls import READS_RENEW, VALUES_RENEW, Controls, NotKept, needs_edge
from fairvolt.agent.inverter import Reading
from fairvolt.agent.pace import LAPSE_MARGIN_S, lapse_s
from fairvolt.agent.percentages import counts_from
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL, VAR_CONTROL
from fairvolt.agent.ratings import Commands, Ratings
from fairvolt.agent.registers import Fenced, Values
from fairvolt.agent.settings import AgentSettings
from fairvolt.units import KVAR_SHARE, SOLAR

LEAST_SUN = 0.2  # of its kva: below that, solar need not give all its vars

_LEAST_SCALE = 0.25
_VAR_STEP = 0.5  # of its vars
_POWER_STEP = 0.1  # of its kw
_CLEAR_SHARE = 0.6  # of a step, to count as followed or as left
_UNMOVED_SHARE = 0.15
_SAME_WHOLE = 0.99
_SETTLING_LAGS = 6
_FIRST_MOVE_S = 5.0
_LONGEST_ANSWER_S = 30.0
_NEAR_EDGE_PU = 0.02  # of the band: from there on, its steps go toward 1.0 pu
_CLEAR_VOLTAGE_PU = 0.001
_OUTLIVES = "so a command could outlive its controller"


class Unfit(Exception):
    """Its argument says why this inverter must not be driven."""


class Stalled(Unfit):
    """A command may have lapsed unseen, or for want of a read, so what followed shows nothing of the inverter."""


class Probed(NamedTuple):
    var_sign: int
    quick_battery: bool  # its kW follows at once, and not with the lag that the controller counts on
    habits: list[str]
    no_curve: str = ""  # why not


class Probe:
    """Its commands keep to the same ratings, derate, charge range and ramp as the controller's."""

    def __init__(
        self,
        settings: AgentSettings,
        controls: Controls,
        ratings: Ratings,
        scale: float,
        poll: Callable[[float], Reading],
    ) -> None:
        """`poll` waits for the next beat, in silence for at least that many seconds, and reads the inverter."""
        self._controls, self._settings, self._ratings, self._scale = controls, settings, ratings, scale
        self._await_reading = poll
        self._own, self._revert_s = settings.controller[0], settings.inverter.revert_s
        self._power = LIMIT_CONTROL if self._own["kind"] == SOLAR else BATTERY_CONTROL
        self._habits, self._sign, self._slow_writes = {VALUES_RENEW}, 1, 0
        self._may_charge = True
        self._knows_edges = False  # so an output that then rests teaches none
        self._commands: Commands = {}  # in force
        self._setup: Values = {}  # as it has made it
        self._began_s = self._written_s = 0.0  # of its last command
        self._before = self._now = poll(0)
        most_kvar = min(KVAR_SHARE * float(self._own["kva"]) * scale, *self._own["most_kvar"].tolist())
        least = self._bounded({VAR_CONTROL: -most_kvar})[VAR_CONTROL]
        self._steps = {VAR_CONTROL: -_VAR_STEP * least, self._power: _POWER_STEP * float(self._own["kw"]) * scale}

    def plan(self, may_charge: bool) -> float:
        """The kW to try. Raises Unfit if there is none; nothing has been written by then."""
        own, before, step = self._own, self._before, self._steps[self._power]
        if self._scale < _LEAST_SCALE:
            raise Unfit(f"it is derated to {self._scale:.0%} of its rating, and the probe needs {_LEAST_SCALE:.0%}")
        if self._power == LIMIT_CONTROL:
            if before.p_kw < LEAST_SUN * own["kva"] * max(self._scale, 1):
                raise Unfit(f"it gives only {before.p_kw:.2f} kW, and the probe needs {LEAST_SUN:.0%} of its rating")
            return (
                self._bounded({VAR_CONTROL: self._steps[VAR_CONTROL], LIMIT_CONTROL: before.p_kw})[LIMIT_CONTROL] - step
            )
        self._may_charge = may_charge
        return self._battery_trial_kw()

    @property
    def _helpful_way(self) -> int:
        """1 if its voltage was near the bottom of the band, -1 if near the top, and else 0."""
        low_pu, high_pu = self._own["band_pu"].tolist()
        return (self._before.v_pu < low_pu + _NEAR_EDGE_PU) - (self._before.v_pu > high_pu - _NEAR_EDGE_PU)

    def _battery_trial_kw(self, kvar: float = 0) -> float:
        """A step from what its own job gives just now."""
        own, now, step = self._own, self._now, self._steps[BATTERY_CONTROL]
        is_low = (now.soc or 0) < (own["soc_min"] + own["soc_max"]) / 2
        way = self._helpful_way or (-1 if is_low else 1)
        for kw in (now.p_kw + way * step, now.p_kw - way * step):
            is_allowed = self._may_charge or kw >= min(now.p_kw, 0)
            if is_allowed and self._bounded({VAR_CONTROL: kvar, BATTERY_CONTROL: kw})[BATTERY_CONTROL] == kw:
                return kw
        raise Unfit(
            f"its battery, at {now.soc or 0:.0%} and {now.p_kw:z.2f} kW, has no room for a trial of {step:.2f} kW"
        )

    def _trial_kvar(self) -> float:
        """Away from what its own settings give, or their return would not show."""
        own_kvar, step, way = self._before.q_kvar, self._steps[VAR_CONTROL], self._helpful_way
        if not way:
            return step if own_kvar < -0.2 * step else -step
        helping_kvar = min(max(way * own_kvar, 0), step / _VAR_STEP)
        return way * (helping_kvar + step if helping_kvar + step < step / _VAR_STEP else helping_kvar - step)

    def run(self, kw: float, alone: bool) -> Probed:
        """The voltage is a witness only if no neighbor is probed meanwhile. An exception may leave commands on."""
        before, power, step = self._before, self._power, self._steps[VAR_CONTROL]
        self._controls.set_up(self._read_unclaimed())
        self._setup = self._controls.setup
        if power == BATTERY_CONTROL:
            self._controls.offer(self._controls.read(), power, -self._steps[power])
        self._controls.put_vars_first(self._controls.read())
        self._poll(0)
        rest = {power: before.p_kw} if power == LIMIT_CONTROL else {}  # a battery's job goes on meanwhile
        renewed_s = time.monotonic() + self._revert_s + self._settings.poll_s
        least = step * self._controls.least_var_share
        neutral = self._hold(
            rest | {VAR_CONTROL: 0}, VAR_CONTROL, lambda kvar: abs(kvar) < 0.2 * least and time.monotonic() > renewed_s
        )
        kvar = (self._helpful_way or -1) * step
        stepped = self._hold(rest | {VAR_CONTROL: kvar}, VAR_CONTROL, lambda given: abs(given) > _CLEAR_SHARE * least)
        self._sign = 1 if stepped.q_kvar * kvar > 0 else -1
        self._commands[VAR_CONTROL] *= self._sign
        if self._controls.least_var_share < _SAME_WHOLE:
            for kvar in (step, -step):
                self._learn_whole(self._bounded(rest | {VAR_CONTROL: kvar}))
        kvar = self._trial_kvar()
        if power == BATTERY_CONTROL:
            kw = self._battery_trial_kw(kvar)
            held_s = time.monotonic() + self._revert_s + self._settings.poll_s  # shows whether a value renews its timer
            self._hold({VAR_CONTROL: kvar, power: self._now.p_kw}, VAR_CONTROL, lambda _: time.monotonic() > held_s)
        trial = {VAR_CONTROL: kvar, power: kw}
        quick = abs(self._hold(trial, power, lambda _: True).p_kw - kw) < 0.1 * self._steps[power]
        for control, wanted in trial.items():
            held = self._hold(trial, control, self._near(control, wanted, 1 - _CLEAR_SHARE))
        if power == LIMIT_CONTROL and needs_edge(power) not in self._habits:
            self._show_no_need_of_edge(trial)
            if needs_edge(power) in self._habits:  # a cloud may have rested just at that limit, but hardly twice
                self._habits.discard(needs_edge(power))
                self._show_no_need_of_edge(trial)
            self._knows_edges = True
            for control, wanted in trial.items():
                held = self._hold(trial, control, self._near(control, wanted, 1 - _CLEAR_SHARE))
        self._await_lapse()
        left = self._await_return(VAR_CONTROL, kvar)
        self._await_return(power, kw)
        if alone and _against(neutral, stepped) and _against(held, left):
            raise Unfit("its voltage moved against the vars that it shows; if that repeats, flip `meter_var_sign`")
        if READS_RENEW in self._habits:
            self._show_only_client()
        return Probed(self._sign, quick and power == BATTERY_CONTROL, sorted(self._habits))

    def _show_no_need_of_edge(self, trial: Commands) -> None:
        """A cloud lowers the output as a limit would. But no weather lifts it over one that an edge has latched."""
        limit, step = LIMIT_CONTROL, self._steps[LIMIT_CONTROL]
        # Below the present output, which the inverter's own volt-watt curve may keep from rising.
        low_kw = max(min(self._now.p_kw, trial[limit]) - step, step)
        low = self._bounded({VAR_CONTROL: -self._steps[VAR_CONTROL], limit: low_kw})  # injecting would lower that curve
        self._hold(low, limit, lambda _: True)
        habits = self._habits.copy()
        self._controls.disable(self._read_unclaimed(), [limit])
        self._write(low)
        self._habits = habits  # that was no lapse
        self._settle(low, limit)  # the off has freed the output
        self._hold(low | {limit: low[limit] + step}, limit, lambda given: given > low[limit] + _CLEAR_SHARE * step)

    def _settle(self, wanted: Commands, control: str) -> None:
        settling_s = float(self._own["dead_s"] + _SETTLING_LAGS * self._own["lag_s"]) + 2 * self._settings.poll_s
        until_s = time.monotonic() + settling_s
        while self._hold(wanted, control, lambda _: True).at_s < until_s:
            pass

    def _learn_whole(self, wanted: Commands) -> None:
        """Percentages count from the greater limit of vars, until a settled output has shown that to be too little."""
        kvar, share = wanted[VAR_CONTROL], self._controls.least_var_share
        self._hold(wanted, VAR_CONTROL, lambda given: given / kvar > _CLEAR_SHARE * share)
        self._settle(wanted, VAR_CONTROL)
        if abs(self._now.q_kvar / kvar - share) < min((1 - share) / 4, 0.1 * share):
            wholes = self._controls.var_wholes
            self._habits.add(counts_from(self._sign * kvar, wholes.index(min(wholes))))
            self._commands[VAR_CONTROL] *= share  # the ramp goes on from what is in force

    def _poll(self, silent_s: float) -> None:
        earlier_s, self._now = self._now.at_s, self._await_reading(silent_s)
        if self._written_s:
            self._check_gap(earlier_s + silent_s)

    def _check_gap(self, since_s: float) -> None:
        if (gap_s := time.monotonic() - since_s) >= self._revert_s:
            raise Stalled(f"{gap_s:.1f} s passed between two polls: engage it again, or raise `poll_s` and `revert_s`")

    def _read_unclaimed(self) -> Values:
        controls, seen = self._controls, self._controls.read()
        if others := [name for name in controls.enabled(seen) if name not in controls.perhaps_agents(seen)]:
            raise Unfit(f"another client commands its {others[0]}")
        if changed := [name for (model, name), value in self._setup.items() if seen[model, name] != value]:
            raise Unfit(f"its setting {changed[0]} was changed or lost")  # as by a replacement that hands it back
        return seen

    def _bounded(self, commands: Commands) -> Commands:
        return self._ratings.within(commands, self._scale, self._now.soc)

    def _near(self, control: str, wanted: float, share: float) -> Callable[[float], bool]:
        return lambda given: abs(given - wanted) < share * self._steps[control]

    def _output(self, control: str) -> float:
        return self._now.q_kvar if control == VAR_CONTROL else self._now.p_kw

    def _write(self, wanted: Commands) -> bool:
        """One step along the ramp, which begins at the actual output. True once it is there."""
        began_s, seen, poll_s = time.monotonic(), self._read_unclaimed(), self._settings.poll_s
        self._check_gap(last_s := self._began_s if self._commands else self._now.at_s)
        since_s = time.monotonic() - self._written_s if self._commands else poll_s
        if self._commands.keys() - self._controls.enabled(seen):
            self._habits.discard(VALUES_RENEW)
        step, wanted = float(self._own["ramp_kw_s"]) * min(since_s, poll_s), self._bounded(wanted)
        last = {control: self._commands.get(control, self._output(control)) for control in wanted}
        ramped = self._bounded(
            {name: min(max(to, last[name] - step), last[name] + step) for name, to in wanted.items()}
        )
        try:
            self._controls.command(seen, ramped | {VAR_CONTROL: self._sign * ramped[VAR_CONTROL]}, self._habits)
        except NotKept:
            self._check_gap(last_s)
            raise
        self._commands, self._began_s, self._written_s = ramped, began_s, time.monotonic()
        taken_s = self._written_s - began_s
        self._slow_writes = self._slow_writes + 1 if taken_s > self._revert_s / 2 else 0
        if self._slow_writes > 1:  # one may have met a dead connection
            raise Unfit(f"a command takes {taken_s:.1f} s to write: raise `poll_s` and `revert_s`")
        return ramped == wanted

    def _hold(self, wanted: Commands, control: str, reached: Callable[[float], bool]) -> Reading:
        there_s, moved_s, unmoved = math.inf, 0.0, self._near(control, self._output(control), _UNMOVED_SHARE)
        patience_s = _FIRST_MOVE_S + float(self._own["dead_s"]) + self._revert_s + 2 * self._settings.poll_s
        longest_s = _LONGEST_ANSWER_S + self._revert_s  # some holds must outlast the timer
        # An output that is below both the old limit and the new is held by the weather, so its rest shows nothing.
        least = min(self._commands.get(control, math.inf), wanted[control]) - (1 - _CLEAR_SHARE) * self._steps[control]
        while self._now.at_s - there_s < longest_s:
            if not unmoved(given := self._output(control)):  # perhaps still toward an earlier command
                moved_s, unmoved = self._now.at_s, self._near(control, given, _UNMOVED_SHARE)
            if self._knows_edges or (control == LIMIT_CONTROL and given < least):
                moved_s = self._now.at_s
            with contextlib.suppress(Fenced) if self._commands else contextlib.nullcontext():
                if self._now.at_s - max(there_s, moved_s) > patience_s and needs_edge(control) not in self._habits:
                    self._controls.disable(self._controls.read(), [control])
                    self._habits.add(needs_edge(control))
                    self._commands.pop(control)
                    there_s = math.inf
                if self._write(wanted):
                    there_s = min(there_s, time.monotonic())
            self._poll(0)
            if there_s < math.inf and reached(self._output(control)):
                return self._now
        raise Unfit(f"its {control} did not follow a command within {longest_s:g} s{_or_a_cloud(control)}")

    def _await_lapse(self) -> None:
        """First while it goes on reading, and then, if the timers seem dead, in silence."""
        self._commands, until_s = {}, time.monotonic() + self._revert_s + 1
        while self._controls.enabled(self._controls.read()):
            if time.monotonic() > until_s:
                self._poll(lapse_s(self._settings))
                if enabled := self._controls.enabled(self._controls.read()):
                    raise Unfit(
                        f"the revert timer of its {enabled[0]} did not fire after {self._revert_s} s, {_OUTLIVES}; "
                        "it is dead, or another client's polls restart it"
                    )
                self._habits.add(READS_RENEW)
                return
            self._poll(0)

    def _await_return(self, control: str, commanded: float) -> Reading:
        until_s, stays = time.monotonic() + _LONGEST_ANSWER_S, self._near(control, commanded, _CLEAR_SHARE)
        while self._now.at_s < until_s:
            self._poll(0)
            if not stays(given := self._output(control)) and (control != LIMIT_CONTROL or given > commanded):
                return self._now
        raise Unfit(f"the revert timer of its {control} fired but the output stayed, {_OUTLIVES}{_or_a_cloud(control)}")

    def _show_only_client(self) -> None:
        """A long timer on a neutral command fires on time only if nobody at all has spoken to the inverter."""
        controls, silence_s = self._controls, max(SILENCE_S, self._revert_s)
        self._hold({VAR_CONTROL: 0}, VAR_CONTROL, lambda _: True)  # a later start knows that timer only by this value
        self._setup |= controls.set_timer(self._read_unclaimed(), VAR_CONTROL, silence_s)
        self._hold({VAR_CONTROL: 0}, VAR_CONTROL, lambda _: True)
        self._poll(silence_s + LAPSE_MARGIN_S)
        if controls.enabled(seen := self._read_unclaimed()):
            raise Unfit(f"any message restarts its revert timers, and another client polls it, {_OUTLIVES}")
        controls.set_up(seen)
        self._setup = controls.setup


def _or_a_cloud(control: str) -> str:
    return "; if the sun has faded meanwhile, engage it again" if control == LIMIT_CONTROL else ""


def _against(first: Reading, second: Reading) -> bool:
    """Injected vars raise the voltage."""
    rise_pu = second.v_pu - first.v_pu
    return rise_pu * (second.q_kvar - first.q_kvar) < 0 and abs(rise_pu) > _CLEAR_VOLTAGE_PU
