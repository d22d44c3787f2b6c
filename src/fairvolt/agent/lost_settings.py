"""An inverter that restarts may lose the timers and modes that the probe set. They are set again, but sparingly."""

import math
import time

from fairvolt.agent.controls import Controls, NotKept
from fairvolt.agent.registers import Values
from fairvolt.logs import log

_FIRST_GAP_S, _LONGEST_GAP_S = 1.0, 3600.0  # they may be kept in flash, which wears out
_HELD_S = 600.0  # beyond the gap: a loss after so long is a new restart


def are_lost(controls: Controls, seen: Values, as_found: Values) -> bool:
    """As by a restart, and not changed by somebody who has a use for one control."""
    changed = controls.setup_changes(seen)
    has_no_timer_left = changed.keys() >= set(controls.timers) and not controls.enabled(seen)
    return has_no_timer_left or all(seen[point] in (0, as_found.get(point)) for point in changed)


class LostSettings:
    def __init__(self) -> None:
        # A replacement's release looks the same. A later lease rules that out, as the box then asks its neighbors.
        self.predate_lease = False
        self.due_s = -math.inf
        self._gap_s = _FIRST_GAP_S

    def set_again(self, controls: Controls, seen: Values, as_found: Values) -> None:
        self.predate_lease = False
        try:
            if as_found.keys() >= seen.keys():  # early releases did not note the priority, to put it back
                controls.put_vars_first(seen)
            controls.set_up(seen)
        except NotKept:
            self._back_off()
            raise
        self._back_off()
        log("set_up_again", level="warning", points=[name for _, name in controls.setup_changes(seen)])

    def _back_off(self) -> None:
        now_s = time.monotonic()
        self._gap_s = _FIRST_GAP_S if now_s > self.due_s + _HELD_S else min(2 * self._gap_s, _LONGEST_GAP_S)
        self.due_s = now_s + self._gap_s
