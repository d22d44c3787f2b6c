"""Takes a tick's frames into their lanes' drafts, as if they had all come at once."""

import numpy as np

from fairvolt.compiled import F64, TILE, Lane, cells_above, copy_cells, inlined, integer, raise_cells
from fairvolt.control.rules.corridor.agree.draft import Draft
from fairvolt.control.rules.corridor.frame import News, Said
from fairvolt.control.rules.corridor.plan import KNOTS, Copy, Levels
from fairvolt.units import TICKS_PER_S

_MARK_LIFE_TICKS = 120 * TICKS_PER_S


class Merger(Lane):
    """For the lanes of one tile at a time."""

    heard: Copy  # the max of a lane's frames
    laggard_s: F64  # the age of the youngest whose sender is behind, or infinity
    _youngest_s: F64
    _aligned: Levels

    def __init__(self) -> None:
        super().__init__(TILE)

    @inlined
    def merge(self, drafts: Draft, news: News, tile: int) -> None:
        """Marks come first, since any frame's reset voids the levels of the others."""
        for hearer in news.hearers_in(tile):
            self[0, news.hearers[hearer] % TILE]._begin()
        for delivery in news.in_tile(tile):
            i = news.lane[delivery] % TILE
            self[0, i]._hear_dates(drafts[tile, i], news.told(delivery))
        for hearer in news.hearers_in(tile):
            i = news.hearers[hearer] % TILE
            self[0, i]._take_dates(drafts[tile, i])
        for delivery in news.in_tile(tile):
            i = news.lane[delivery] % TILE
            self[0, i]._hear_needs(drafts[tile, i], news.told(delivery))
        for hearer in news.hearers_in(tile):
            i = news.hearers[hearer] % TILE
            drafts[tile, i].plan.merge(self[0, i].heard.levels)

    @inlined
    def _begin(self) -> None:
        self.heard.clear()
        self._youngest_s = self.laggard_s = np.inf

    @inlined
    def _hear_dates(self, draft: Draft, said: Said) -> None:
        age_s = draft.timetable.clock.time_s - said.stamp_s
        if not _is_current(draft, age_s):
            self.laggard_s = min(self.laggard_s, 0.0)
            return
        self._youngest_s = min(self._youngest_s, age_s)
        raise_cells(self.heard.marks, said.plan.marks)
        if said.capped and draft.caps.outdate(draft.timetable, said.plan.caps):
            self.laggard_s = min(self.laggard_s, age_s)

    @inlined
    def _take_dates(self, draft: Draft) -> None:
        if self._youngest_s < np.inf:
            draft.timetable.time_flight(self._youngest_s)
            draft.plan.merge_marks(self.heard.marks, draft.timetable.tick - _MARK_LIFE_TICKS)

    @inlined
    def _hear_needs(self, draft: Draft, said: Said) -> None:
        plan, timetable = draft.plan, draft.timetable
        age_s = timetable.clock.time_s - said.stamp_s
        if not _is_current(draft, age_s):
            return
        copy_cells(self._aligned, said.plan.levels)
        plan.align(self._aligned, said.plan.marks, plan.slot - integer(np.floor(timetable.place(said.stamp_s))))
        raise_cells(self.heard.levels, self._aligned)
        self.laggard_s = min(self.laggard_s, age_s if cells_above(plan.levels, self._aligned) else np.inf)
        if said.capped:
            raise_cells(self.heard.caps, said.plan.caps)
            draft.caps.merge(plan, timetable, said.plan.caps)


@inlined
def _is_current(draft: Draft, age_s: float) -> bool:
    return -1 <= age_s < KNOTS * draft.timetable.period_s
