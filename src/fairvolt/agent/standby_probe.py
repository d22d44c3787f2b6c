"""The end of the probe: does a curve take over when a command lapses, and do its caps hold its output?

An inverter that fails either is still driven. It gets those settings back, and its record says why.
"""

import math
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from fairvolt.agent.controls import NotKept
from fairvolt.agent.fitness import curve_obstacle
from fairvolt.agent.inverter import Reading
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL, RATE_CAPS, VAR_CONTROL, Point
from fairvolt.agent.probe import Probe, Probed, Unfit
from fairvolt.agent.registers import Refused
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.standby import Standby, put_back
from fairvolt.agent.standby_curve import CURVE_OVERRIDES, OTHER_NOMINAL, StandbyCurve
from fairvolt.agent.state import ReplicatedState
from fairvolt.agent.unit import Unit

_NEAR_SHARE = 0.3  # of a step
_MODE_CHANGE_S = 8.0  # OpenDER needs 5.9 s for 90%
_ANSWERING_LAGS = 4
_TRIAL_RESPONSE_S = 1.0


class _Cannot(Exception):
    pass


class StandbyProbe(Probe):
    def __init__(
        self,
        settings: AgentSettings,
        unit: Unit,
        scale: float,
        poll: Callable[[float], Reading],
        state: ReplicatedState,
        save: Callable[..., None],
        standby: Standby,
    ) -> None:
        super().__init__(settings, unit.controls, unit.ratings, scale, poll)
        self._unit, self._state, self._save, self._standby = unit, state, save, standby
        self._answer_s = float(self._own["dead_s"] + _ANSWERING_LAGS * self._own["lag_s"])

    def run(self, kw: float, alone: bool) -> Probed:
        unit, state = self._unit, self._state
        if state.now.lasting:  # an earlier attempt's
            put_back(unit, state.now)
            self._save(to_restore=state.now.with_lasting({}))
        no_curve = self._curve_obstacle()
        if unit.curve and not no_curve:
            self._take_curve(unit.curve)
        probed = super().run(kw, alone)
        self._knows_edges = True
        if self._power == LIMIT_CONTROL and unit.caps.points and not unit.caps.would_cap_a_battery:
            self._try_caps()
        elif self._may_cap_rates:
            self._try_rate_caps()
        if unit.curve and not no_curve:
            no_curve = self._try_curve(unit.curve)
        return probed._replace(habits=sorted(self._habits), no_curve=no_curve)

    def _curve_obstacle(self) -> str:
        if not self._standby.rule_has_curves:
            return "its rule has none"
        if not self._own["curve_kva_share"].any():
            return "its settings have none: prepare it again"
        if self._unit.curve and not self._unit.curve.volts:
            return OTHER_NOMINAL
        volt_var = self._unit.curve.volt_var if self._unit.curve else None
        return curve_obstacle(volt_var, self._unit.inverter, self._standby.may_replace_curve)

    def _note(self, entries: dict[Point, list[Any] | None]) -> None:
        lasting = {point: entry for point, entry in (self._state.now.lasting | entries).items() if entry}
        self._save(to_restore=self._state.now.with_lasting(lasting))
        self._resume()

    def _resume(self, silent_s: float = 0) -> None:
        """No command is in force, so the time since the last poll was no stall."""
        self._now = self._await_reading(silent_s)

    def _comes_to(self, reached: Callable[[Reading], bool], each_poll: Callable[[], Any] = lambda: None) -> bool:
        """And stays for a second reading."""
        ramp_s = _ANSWERING_LAGS * self._steps[VAR_CONTROL] / float(self._own["ramp_kw_s"])
        until_s, times = time.monotonic() + self._answer_s + ramp_s + _MODE_CHANGE_S + 3 * self._settings.poll_s, 0
        while times < 2 and time.monotonic() < until_s:
            each_poll()
            self._poll(0)
            times = (times + 1) * reached(self._now)
        return times == 2

    def _try_caps(self) -> None:
        caps, step = self._unit.caps, self._steps[LIMIT_CONTROL]
        self._keep_caps_if(self._cap_holds, {point: _capped(point, self._now) - step for point in caps.points})

    @property
    def _may_cap_rates(self) -> bool:
        """They would bind it in an outage too. Its trial must also neither stop its job nor pass its bounds."""
        inverter, caps, most_kw = self._unit.inverter, self._unit.caps, 2 * self._steps[self._power]
        if not (caps.are_rates and caps.points) or self._controls.takes_span:
            return False
        has_room = all(self._bounded({BATTERY_CONTROL: kw})[BATTERY_CONTROL] == kw for kw in (-most_kw, most_kw))
        is_at_rest = abs(self._before.p_kw) < most_kw / 2 > abs(self._now.p_kw)
        return has_room and is_at_rest and inverter.identity.is_vouched_by(self._settings.inverter.no_backup)

    def _try_rate_caps(self) -> None:
        self._keep_caps_if(self._rate_holds, dict.fromkeys(self._unit.caps.points, self._steps[BATTERY_CONTROL]))

    def _rate_holds(self, point: Point, trial: float, found: float) -> bool:
        """It has followed a command before, so only the cap can keep it short of one."""
        caps, kw = self._unit.caps, (-1 if point == RATE_CAPS[0] else 1) * trial / 1000
        self._read_unclaimed()
        caps.write(point, trial)
        self._resume()
        self._settle({VAR_CONTROL: 0, BATTERY_CONTROL: 2 * kw}, BATTERY_CONTROL)
        is_held = abs(self._now.p_kw - kw) < _NEAR_SHARE * abs(kw)
        self._settle({VAR_CONTROL: 0, BATTERY_CONTROL: 0}, BATTERY_CONTROL)
        self._controls.disable(seen := self._read_unclaimed(), self._controls.own(seen))
        self._commands = {}
        caps.write(point, found)
        self._resume()
        return is_held

    def _keep_caps_if(self, holds_at: Callable[[Point, float, float], bool], kilos: dict[Point, float]) -> None:
        """`holds_at` is given a cap, the value to try, and the one that was found."""
        caps = self._unit.caps
        found, trials = caps.installers(), {point: caps.rounded(point, 1000 * kilo) for point, kilo in kilos.items()}
        self._note({point: [found[point], trials[point]] for point in found})
        try:
            holds = all(holds_at(point, trials[point], found[point]) for point in found)
        except (NotKept, Refused):
            holds = False
        self._unit.inverter.read_nameplate()
        caps.put_back()
        self._note({point: [value] if holds else None for point, value in found.items()})

    def _cap_holds(self, point: Point, trial: float, found: float) -> bool:
        """A cloud may lower the output just as well, but hardly ends with the trial too."""
        most = trial / 1000 + _NEAR_SHARE * self._steps[LIMIT_CONTROL]
        self._read_unclaimed()
        self._unit.caps.write(point, trial)
        self._resume()
        has_fallen = self._comes_to(lambda reading: _capped(point, reading) < most)
        self._unit.caps.write(point, found)
        self._resume()
        return has_fallen and self._comes_to(lambda reading: _capped(point, reading) > most)

    def _take_curve(self, curve: StandbyCurve) -> None:
        """An installer's is switched off first, as it may override the probe's commands."""
        volt_var = curve.volt_var
        found = volt_var.read()
        self._note({curve.point: [volt_var.packed(found), volt_var.volts(curve.for_rating(found, 1, False))]})
        if volt_var.is_enabled(found):
            try:
                volt_var.write(volt_var.switched_off(found))
            except (NotKept, Refused):
                return self._resume()  # its trial will tell
            self._resume(self._answer_s)
            self._before = self._now

    def _try_curve(self, curve: StandbyCurve) -> str:
        """Returns why it holds none, if so."""
        volt_var, entry = curve.volt_var, self._state.now.lasting[curve.point]
        try:
            if overrides := self._show_hand_over(curve):
                self._habits.add(CURVE_OVERRIDES)
            self._read_unclaimed()
            volt_var.write(curve.for_rating(volt_var.read(), self._scale, overrides))
        except (_Cannot, NotKept, Refused) as reason:
            self._controls.disable(seen := self._controls.read(), self._controls.own(seen))
            curve.put_back(entry)
            if str(reason) == CURVE_OVERRIDES and volt_var.is_enabled(curve.found(entry)):
                raise Unfit("its installer's volt-var curve overrides any command of vars") from None
            self._note({curve.point: None})
            return str(reason)
        return ""

    def _show_hand_over(self, curve: StandbyCurve) -> bool:
        """On a curve that gives vars toward 1.0 pu in the real one's dead band. True if it must be held off."""
        volt_var, step = curve.volt_var, self._steps[VAR_CONTROL]
        kvars = [step, step, step, 0] if self._now.v_pu < 1 else [0, -step, -step, -step]

        def follows(reading: Reading) -> bool:
            kvar = float(np.interp(reading.v_pu, curve.v_pu, kvars))
            return abs(reading.q_kvar - kvar) < _NEAR_SHARE * step < abs(reading.q_kvar) / 2

        def command(overrides: bool) -> None:
            self._write({VAR_CONTROL: 0})
            if overrides:
                volt_var.hold_off()

        for overrides in (False, True)[: 1 + volt_var.can_revert(volt_var.read())]:
            self._controls.disable(seen := self._read_unclaimed(), self._controls.own(seen))
            self._commands = {}
            volt_var.write(curve.through(volt_var.read(), kvars, _TRIAL_RESPONSE_S, overrides))
            self._resume()
            if not self._comes_to(follows):
                raise _Cannot("it does not follow a curve")
            if self._comes_to(lambda reading: abs(reading.q_kvar) < _NEAR_SHARE * step, partial(command, overrides)):
                self._await_lapse()
                if not self._comes_to(follows):
                    raise _Cannot("its curve does not take over when a command lapses")
                return overrides
        raise _Cannot(CURVE_OVERRIDES)


def _capped(point: Point, reading: Reading) -> float:
    return reading.p_kw if point[1] == "WMax" else math.hypot(reading.p_kw, reading.q_kvar)
