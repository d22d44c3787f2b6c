"""IEEE 1547 lets a roof give fewer vars under a fifth of its rating. To spill below that can raise its voltage."""

from fairvolt.agent.inverter import Reading
from fairvolt.agent.probe import LEAST_SUN
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.trim import answer_s

_SHORT_SHARE = 0.08  # of its kva, which is more than a meter's error
_TELLING_LAGS = 3


class FadingVars:
    def __init__(self, settings: AgentSettings) -> None:
        own = settings.controller[0]
        self._kva, self._poll_s, self._telling_s = (
            float(own["kva"]),
            settings.poll_s,
            _TELLING_LAGS * answer_s(settings),
        )
        by_spill_pu, by_vars_pu = own["swing_pu"][:2]
        self._are_worth_more = bool(by_vars_pu * own["kw"] > by_spill_pu * LEAST_SUN * self._kva)
        self._short_s = 0.0
        self.least_kw = 0.0  # at which a spill stops, from when it has lost vars until its zone wants none

    def follow(self, reading: Reading, commanded_kvar: float) -> None:
        """Once a poll."""
        telling_kvar, full_vars_kw = _SHORT_SHARE * self._kva, LEAST_SUN * self._kva
        is_short = reading.p_kw < full_vars_kw and reading.q_kvar > commanded_kvar + telling_kvar
        self._short_s = (self._short_s + self._poll_s) * is_short
        if commanded_kvar > -telling_kvar:
            self.least_kw = 0.0
        elif self._short_s > self._telling_s and self._are_worth_more:
            self.least_kw = full_vars_kw
