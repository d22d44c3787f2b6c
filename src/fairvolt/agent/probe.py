"""Before an inverter is driven: which way do its vars go, and does each command really end by itself?"""

import time
from collections.abc import Callable
from typing import NamedTuple

from fairvolt.agent.inverter import Inverter, Reading
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL, VAR_CONTROL
from fairvolt.agent.settings import AgentSettings
from fairvolt.units import KVAR_SHARE, SOLAR

_LEAST_SUN = 0.2  # of its kva: below that, solar need not give all its vars
_VAR_STEP = 0.5  # of its vars
_POWER_STEP = 0.1  # of its kw
_CLEAR_SHARE = 0.6  # of a step, to count as followed or as left
_LONGEST_ANSWER_S = 30.0
_CLEAR_VOLTAGE_PU = 0.001


class Unfit(Exception):
    """Its argument says why this inverter must not be driven."""


class Probed(NamedTuple):
    var_sign: int
    quick_battery: bool  # its kW follows at once, and not with the lag that the controller counts on


class Probe:
    def __init__(self, inverter: Inverter, settings: AgentSettings, poll: Callable[[], Reading]) -> None:
        """`poll` waits for the next beat and reads the inverter. Any exception may leave a command in force."""
        self._inverter, self._settings, self._poll = inverter, settings, poll
        self._own, self._slow_writes = settings.controller[0], 0
        self._step_kvar = _VAR_STEP * KVAR_SHARE * float(self._own["kva"])
        self._step_kw = _POWER_STEP * float(self._own["kw"])

    def run(self, alone: bool) -> Probed:
        """The voltage is a witness only if no neighbor is probed meanwhile."""
        before = self._poll()
        if self._own["kind"] == SOLAR and before.p_kw < _LEAST_SUN * self._own["kva"]:
            raise Unfit(f"it gives only {before.p_kw:.2f} kW, and the probe needs {_LEAST_SUN:.0%} of its rating")
        step = self._step_kvar
        neutral = self._hold({VAR_CONTROL: 0}, lambda now: abs(now.q_kvar) < 0.2 * step, VAR_CONTROL)
        absorbing = self._hold({VAR_CONTROL: -step}, lambda now: abs(now.q_kvar) > _CLEAR_SHARE * step, VAR_CONTROL)
        sign = 1 if absorbing.q_kvar < 0 else -1
        # Away from what its own settings give, or their return would not show.
        kvar = step if before.q_kvar < -0.2 * step else -step
        control, kw = self._power_step(before)
        commands = {VAR_CONTROL: sign * kvar, control: kw}
        self._write(commands)
        quick = control == BATTERY_CONTROL and abs(self._poll().p_kw - kw) < 0.1 * self._step_kw
        self._hold(commands, lambda now: abs(now.q_kvar - kvar) < (1 - _CLEAR_SHARE) * step, VAR_CONTROL)
        held = self._hold(commands, lambda now: abs(now.p_kw - kw) < (1 - _CLEAR_SHARE) * self._step_kw, control)
        self._await_revert()
        left = self._await(lambda now: abs(now.q_kvar - kvar) > _CLEAR_SHARE * step, VAR_CONTROL)
        self._await(lambda now: abs(now.p_kw - kw) > _CLEAR_SHARE * self._step_kw, control)
        if alone and _against(neutral, absorbing) and _against(held, left):
            raise Unfit("its voltage moved against the vars that it shows; if that repeats, flip `meter_var_sign`")
        return Probed(sign, quick)

    def _power_step(self, before: Reading) -> tuple[str, float]:
        if before.soc is None:
            return LIMIT_CONTROL, before.p_kw - self._step_kw
        kw = self._step_kw if before.soc > (self._own["soc_min"] + self._own["soc_max"]) / 2 else -self._step_kw
        return BATTERY_CONTROL, kw * (2.5 if abs(before.p_kw - kw) < self._step_kw else 1)

    def _write(self, commands: dict[str, float]) -> None:
        began_s, inverter = time.monotonic(), self._inverter
        inverter.read_controls()
        inverter.command(commands)
        taken_s = time.monotonic() - began_s
        self._slow_writes = self._slow_writes + 1 if taken_s > self._settings.inverter.revert_s / 2 else 0
        if self._slow_writes > 1:  # one may have met a dead connection
            raise Unfit(f"a command takes {taken_s:.1f} s to write: raise `poll_s` and `revert_s`")

    def _hold(self, commands: dict[str, float], reached: Callable[[Reading], bool], control: str) -> Reading:
        until_s = time.monotonic() + _LONGEST_ANSWER_S
        while time.monotonic() < until_s:
            self._write(commands)
            if reached(now := self._poll()):
                return now
        raise Unfit(f"its {control} did not follow a command within {_LONGEST_ANSWER_S:g} s")

    def _await_revert(self) -> None:
        revert_s = self._settings.inverter.revert_s
        until_s = time.monotonic() + revert_s + 1
        while True:
            late = time.monotonic() > until_s
            if not (enabled := self._inverter.enabled(self._inverter.read_controls())):
                return
            if late:
                raise Unfit(
                    f"the revert timer of its {enabled[0]} did not fire after {revert_s} s, "
                    "so a command could outlive its controller"
                )
            self._poll()

    def _await(self, left: Callable[[Reading], bool], control: str) -> Reading:
        until_s = time.monotonic() + _LONGEST_ANSWER_S
        while time.monotonic() < until_s:
            if left(now := self._poll()):
                return now
        raise Unfit(
            f"the revert timer of its {control} fired but the output stayed, so a command could outlive its controller"
        )


def _against(first: Reading, second: Reading) -> bool:
    """Injected vars raise the voltage."""
    rise_pu = second.v_pu - first.v_pu
    return rise_pu * (second.q_kvar - first.q_kvar) < 0 and abs(rise_pu) > _CLEAR_VOLTAGE_PU
