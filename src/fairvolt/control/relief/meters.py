"""What the meters of bottlenecks claim, and when they end all bars."""

from typing import NamedTuple

import numpy as np

from fairvolt.control.relief.bars import KW, are_wider
from fairvolt.control.relief.duties import Duties
from fairvolt.control.relief.estimate import Seen
from fairvolt.control.relief.knots import Knots
from fairvolt.control.relief.letters import rounded
from fairvolt.control.relief.need import FULL, Case, bars_under_spill, has_room, needed_bars, next_bars
from fairvolt.units import Array

_VARS_GONE_S, _EXCESS_S = 50, 12  # slowly, unless the excess is large
_STEEP = 0.05
_NEARLY_FULL = FULL - 0.1


class Meters(NamedTuple):
    """Some of the meters, at one moment."""

    table: Duties
    knots: Knots
    duties: Array
    seen: Seen
    rounds: Array

    def claims(self) -> tuple[Array, Array]:
        """As a round begins: the duties that speak, and their bars."""
        case, last = self._measured(), self.knots.last_agreed(self.duties)
        excess = abs(case.fed_within(last)) - case.allowed
        step = self.table.round_s[self.duties] * np.maximum(1 / _VARS_GONE_S, excess / _EXCESS_S)
        # During a steep ramp a reading may be ahead of its lag, and would pass for room.
        kept = last * ((self._bars(lags=0) - self._bars(lags=2))[:, KW] > _STEEP).any(axis=1, keepdims=True)
        bars = rounded(np.max([next_bars(case, needed_bars(case), last, step), bars_under_spill(case), kept], axis=0))
        # A meter also speaks whenever the devices behind it might otherwise hold back by their own estimates.
        estimate = self.table.estimated(self.duties, self.seen)._replace(allowed=np.full(len(last), _NEARLY_FULL))
        tells = (bars + last + needed_bars(estimate)).any(axis=1)
        # Silence keeps the bars. So while a trunk's bars stay the same, its meter speaks only in every other round.
        is_steady = ~are_wider(bars, last) & ~are_wider(last, bars) & (self.knots.round[self.duties] % 2 == 1)
        tells &= ~(is_steady & self.table.is_trunk[self.duties] & ~self.knots.is_held(self.duties))
        return self.duties[tells], bars[tells]

    def with_room(self) -> Array:
        """The duties whose bars are needless."""
        case, seen = self._measured(), self.seen
        # With kW barred, the vars are too, whether or not its zone wants any.
        has_kw = self.knots.last_agreed(self.duties)[:, KW].any(axis=1)
        case = case._replace(vars_ratio=np.where(has_kw, seen.ratio.clip(-1, 1), case.vars_ratio))
        may_be_hidden = self.knots.is_held(self.duties) | bars_under_spill(case).any(axis=1)
        return self.duties[seen.able & has_room(case) & ~may_be_hidden]

    def _measured(self) -> Case:
        return self.table.measured(self.duties, self.seen, self._bars(lags=1))

    def _bars(self, lags: int) -> Array:
        ago = lags * self.table.lag_s[self.duties] / self.table.round_s[self.duties]
        return self.knots.bars_at(self.duties, self.rounds - ago, self.seen.ratio)
