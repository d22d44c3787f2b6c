"""What a roof could give. Few inverters tell that, and a limit hides it."""

import math
from collections import deque

from fairvolt.agent.inverter import Reading
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.trim import answer_s

_HELD_SHARE = 0.03  # of its kw: an output this near its limit is held by it
_RISING_SHARE = 0.005  # of its kw, in a poll
_SHADOW_LAGS = 4  # a dip that ends sooner says nothing of the sun that a curtailment hides
_TRUSTED_S = 20.0  # after a steady sun was seen
_RECALLED_S = 300.0  # for so long, the brightest steady sun bounds the guess
_DIM_SHARE = 0.2  # of its kw: a dimmer one bounds nothing
_GROWTH_PER_S = 0.01  # of its kw: like a cloud that clears, which a zone can follow


class Sun:
    """Under a limit the last free output stands for it, and then grows for as long as the output follows."""

    def __init__(self, settings: AgentSettings) -> None:
        own = settings.controller[0]
        self.kw = 0.0
        self.most_kw = math.inf  # as it tells, if it does
        self.free_kw = 0.0  # its last output under no limit of a client's, which its own export limit thus allows
        self._rated_kw, self._poll_s, self._high_pu = float(own["kw"]), settings.poll_s, float(own["band_pu"][1])
        self._shadow_s = _SHADOW_LAGS * answer_s(settings)
        polls = math.ceil(float(own["dead_s"] + own["lag_s"]) / self._poll_s) + 2
        self._limits_kw: deque[float] = deque(maxlen=polls)
        self._outputs_kw = deque([0.0], maxlen=polls)
        self._is_held = False
        self._is_told = True  # until the inverter has shown no sun while it went on giving power
        self._shaded_s = self._trusted_s = self._brightest_kw = self._recalled_s = 0.0

    def follow(self, reading: Reading, limit_kw: float, is_limited: bool, curtails: bool) -> None:
        """Once a poll. `limit_kw` is this agent's, and infinite if it has none; `is_limited` is by any client."""
        kw = reading.p_kw
        # An output that is still on its way up to a raised limit is no measure of the sun either.
        self._limits_kw.append(limit_kw)
        is_rising = self._is_held and kw > self._outputs_kw[-1] + _RISING_SHARE * self._rated_kw
        self._is_held = is_rising or kw > min(self._limits_kw) - _HELD_SHARE * self._rated_kw
        self._outputs_kw.append(kw)
        self._shaded_s = 0 if self._is_held else self._shaded_s + self._poll_s
        self._trusted_s -= self._poll_s
        self._recalled_s -= self._poll_s
        if not is_limited:
            self.free_kw = max(kw, self.free_kw * self._is_held)
        is_flat = kw >= self._outputs_kw[0] - _RISING_SHARE * self._rated_kw  # and not trailing a sun that has gone
        self._is_told &= not (reading.sun_kw == 0 and min(self._outputs_kw) > _HELD_SHARE * self._rated_kw and is_flat)
        self.most_kw = math.inf
        if reading.sun_kw is not None and self._is_told:
            self.kw = self.most_kw = max(reading.sun_kw, 0)
        elif self._is_held or (curtails and self._shaded_s <= self._shadow_s):
            self.kw = max(self.kw, kw)
            if self._is_held and curtails and limit_kw > 0 and reading.v_pu < self._high_pu:
                self._grow()
        else:
            self.kw = max(kw, 0)
            if limit_kw < math.inf or not is_limited:
                self._note_if_steady()

    def _grow(self) -> None:
        if self._trusted_s > 0:
            return
        is_bounded = self._recalled_s > 0 and self.kw < self._brightest_kw + _HELD_SHARE * self._rated_kw
        most_kw = self._brightest_kw if is_bounded else self._rated_kw
        self.kw = max(self.kw, min(self.kw + _GROWTH_PER_S * self._rated_kw * self._poll_s, most_kw))

    def _note_if_steady(self) -> None:
        is_steady = max(self._outputs_kw) - min(self._outputs_kw) < _RISING_SHARE * self._rated_kw
        if not is_steady or self.kw < _DIM_SHARE * self._rated_kw:
            return
        self._trusted_s = _TRUSTED_S
        if self.kw > self._brightest_kw - _HELD_SHARE * self._rated_kw or self._recalled_s <= 0:
            self._brightest_kw, self._recalled_s = self.kw, _RECALLED_S
