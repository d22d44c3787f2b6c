"""The probe learns the sign of an inverter's vars through its meter, so it holds for one `meter_var_sign` alone."""

import math

from fairvolt.agent.inverter import Reading
from fairvolt.agent.settings import AgentSettings, InverterAccess
from fairvolt.agent.state import State
from fairvolt.agent.trim import answer_s

OTHER_METER_SIGN = "it gives no vars, as `meter_var_sign` has changed: put that back, or release and engage it"

_CLEAR_SHARE = 0.03  # of its kva: a smaller command shows nothing
_MIRROR_SHARE = 0.4  # of a command. An output that only lags a reversal passes through this in under one lag


def meter_habit(meter_var_sign: int) -> str:
    return f"its meter's sign is {meter_var_sign}"


def var_sign(state: State, access: InverterAccess) -> int:
    """Of its commands."""
    return -state.var_sign if meter_habit(-access.meter_var_sign) in state.habits else state.var_sign


class MeterSign:
    """Whether it has changed since the probe. Nothing tells a correction from a mistake."""

    def __init__(self, settings: AgentSettings) -> None:
        self._sign, self._patience_s = settings.inverter.meter_var_sign, answer_s(settings)
        self._clear_kvar = _CLEAR_SHARE * float(settings.controller["kva"][0])
        self._mirrored_since_s, self._has_mirrored = math.inf, False

    def has_changed(self, state: State) -> bool:
        """Early releases did not note it. The meter then shows the mirror image of each command."""
        if meter_habit(self._sign) in state.habits:
            return False
        return meter_habit(-self._sign) in state.habits or self._has_mirrored

    def follow(self, reading: Reading, commanded_kvar: float) -> None:
        """At each command."""
        size_kvar = abs(commanded_kvar)
        mirrors = size_kvar > self._clear_kvar and abs(reading.q_kvar + commanded_kvar) < _MIRROR_SHARE * size_kvar
        self._mirrored_since_s = min(self._mirrored_since_s, reading.at_s) if mirrors else math.inf
        self._has_mirrored |= reading.at_s - self._mirrored_since_s >= self._patience_s

    def forget(self) -> None:
        """No command is in force."""
        self._mirrored_since_s = math.inf
