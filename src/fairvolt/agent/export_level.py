"""How high a roof's limit may be where it could outrank an export limit, which no register shows.

Only what the roof gives by itself is known to be allowed, and under a limit that cannot grow. So a rating that needs a
higher limit is refused: it would either lift the export limit, or hold the roof at that output for good.
"""

import math

from fairvolt.agent.points import UNUSED
from fairvolt.agent.probe import LEAST_SUN
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.trim import FLAT
from fairvolt.control.registry.records import BarredScales

EXPORT_ADVICE = "could lift an export limit; if it has none, or that outranks Modbus, set `inverter.no_export_limit`"

# While its inverter does not answer, no output shows what is allowed.
BARRED_UNSEEN = BarredScales(
    0,
    1,
    f"its inverter stores no power limits and does not answer, so any limit but 0 {EXPORT_ADVICE}. "
    "Or ask again once it answers",
)

_HELD_LOW = f"it is held below its rating, where it last was by itself, since a higher limit {EXPORT_ADVICE}"
_PROMISED_S = 30.0  # so that a cloud between the acceptance of a derate and its first write does not set the level


class ExportLevel:
    def __init__(self, settings: AgentSettings) -> None:
        self._rated_kw = float(settings.controller["kw"][0])
        # That bounds a derate's limit: 0 until it has one, infinite if none was known then, and None until it is read.
        self.kw: float | None = None
        self.problem = ""
        self._free_kw = self._promised_kw = self._most_free_kw = 0.0
        self._asked_s = -math.inf

    @property
    def proven_kw(self) -> float:
        """Up to this, a new limit would hold it no lower than its rating does."""
        return max(self.kw or 0, self._free_kw)

    def note_request(self, asked_s: float) -> None:
        """Before each reading, with when an operator last asked for a change. `proven_kw` has decided on that."""
        if asked_s > self._asked_s:
            self._asked_s, self._promised_kw = asked_s, max(self._promised_kw, self._free_kw)

    def follow(self, at_s: float, free_kw: float) -> None:
        """Once a poll, with its last output under no limit."""
        self._free_kw, self._promised_kw = free_kw, self._promised_kw * (at_s < self._asked_s + _PROMISED_S)
        self._most_free_kw = max(self._most_free_kw, free_kw)

    def bound(self, limit_kw: float, needs_limit: bool, is_vouched: bool) -> float:
        """For a limit that no refusal has kept away, as when its caps fail."""
        kw, level_kw = limit_kw, (self.kw or 0) if needs_limit else 0
        if not is_vouched and limit_kw != UNUSED:
            level_kw = max(level_kw, round(max(self._free_kw, self._promised_kw), 3))
            if level_kw < (dark_kw := min(LEAST_SUN * self._rated_kw, limit_kw - FLAT * self._rated_kw)):
                level_kw = round(self._most_free_kw, 3) if self._most_free_kw >= dark_kw else math.inf
            kw = min(limit_kw, level_kw)
        self.kw, self.problem = level_kw, _HELD_LOW if kw < limit_kw - FLAT * self._rated_kw else ""
        return kw


def barred_scales(ratings: Ratings, proven_kw: float) -> BarredScales:
    """Those at which a roof without caps needs a limit that is higher than `proven_kw`."""
    proven = ratings.scale_of_limit(proven_kw)
    if proven + FLAT >= ratings.scale_of_limit(ratings.nameplate.kw):
        return BarredScales()
    reason = (
        f"no cap of its inverter can hold that rating, and a limit above the {max(proven_kw, 0):.2f} kW that it gives "
        f"by itself {EXPORT_ADVICE}. Or rate it at its nameplate, or at up to {proven * ratings.listed.kva:.2f} kVA, "
        "or ask again in more sun"
    )
    return BarredScales(proven + FLAT, ratings.whole_scale, reason)
