"""Takes a tick's frames into their lanes' drafts, as if they had all come at once."""

import numpy as np

from fairvolt.compiled import F64, TILE, Lane, cells_above, compiled, copy_cells, inlined, integer, raise_cells, width
from fairvolt.control.batch.few import NONE, lane_if, next_of
from fairvolt.control.rules.corridor.agree.draft import Draft
from fairvolt.control.rules.corridor.frame import News, Said
from fairvolt.control.rules.corridor.plan import KNOTS, Copy, Levels, void
from fairvolt.units import TICKS_PER_S

_MARK_LIFE_TICKS = 120 * TICKS_PER_S


class Merger(Lane):
    """It holds the lanes of one tile at a time."""

    laggard_s: F64  # the age of the youngest frame whose sender is behind, or infinity
    _youngest_s: F64
    _news: Levels  # the max of the frames that hold any; all 0 between two merges
    _aligned: Levels
    _heard: Copy

    def __init__(self) -> None:
        super().__init__(TILE)

    @inlined
    def merge(self, drafts: Draft, news: News, tile: int) -> None:
        """Marks come first, since any frame's reset voids the levels of the others."""
        for i in range(TILE):
            self[0, i]._begin()
        for delivery in news.in_tile(tile):
            i = news.lane[delivery] % TILE
            self[0, i]._hear_dates(drafts[tile, i], news.told(delivery))
        aged = raised = NONE
        for i in range(width(drafts, tile)):
            aged |= lane_if(self[0, i]._time_flight(drafts[tile, i]), i)
        while aged:
            i, aged = next_of(aged)
            drafts[tile, i].plan.drop_marks_before(_oldest_mark(drafts[tile, i]))
        for delivery in news.in_tile(tile):
            i = news.lane[delivery] % TILE
            raised |= lane_if(self[0, i]._hear_needs(drafts[tile, i], news.told(delivery), self[0]._aligned), i)
        while raised:
            i, raised = next_of(raised)
            self[0, i]._hand_over(drafts[tile, i])

    @inlined
    def _begin(self) -> None:
        self._youngest_s = self.laggard_s = np.inf

    @inlined
    def _hear_dates(self, draft: Draft, said: Said) -> None:
        age_s = _age_s(draft, said)
        if not _is_current(draft, age_s):
            self.laggard_s = min(self.laggard_s, 0.0)
            return
        self._youngest_s, marked = min(self._youngest_s, age_s), said.marked
        while marked:
            column, marked = next_of(marked)
            if said.plan.marks[column] >= _oldest_mark(draft):
                draft.plan.mark(column, said.plan.marks[column])
        if said.capped and draft.caps.outdate(draft.timetable, said.plan.caps):
            self.laggard_s = min(self.laggard_s, age_s)

    @inlined
    def _time_flight(self, draft: Draft) -> bool:
        """If it has heard a current frame. Says whether some of its marks may then have to go."""
        if self._youngest_s < np.inf:
            draft.timetable.time_flight(self._youngest_s)
        return (self._youngest_s < np.inf) & draft.plan.may_have_marks_before(_oldest_mark(draft))

    @inlined
    def _hear_needs(self, draft: Draft, said: Said, aligned: Levels) -> bool:
        """Says whether any is news."""
        plan, age_s = draft.plan, _age_s(draft, said)
        if not _is_current(draft, age_s):
            return False
        _align(aligned, draft, said)
        self.laggard_s = min(self.laggard_s, age_s if cells_above(plan.levels, aligned) else np.inf)
        is_news = cells_above(aligned, plan.levels) != NONE
        if is_news:
            raise_cells(self._news, aligned)
        if said.capped:
            draft.caps.merge(plan, draft.timetable, said.plan.caps)
        return is_news

    @inlined
    def _hand_over(self, draft: Draft) -> None:
        draft.plan.merge(self._news)
        for side in range(2):
            void(self._news, side)

    @compiled
    def uncarried(self, draft: Draft, news: News) -> int:
        """After `merge`: the parts of that lane's draft that none of its frames carries."""
        heard = self._heard
        heard.clear()
        for delivery in news.of(draft.row):
            said = news.told(delivery)
            if _is_current(draft, _age_s(draft, said)):
                _align(self._aligned, draft, said)
                raise_cells(heard.levels, self._aligned)
                raise_cells(heard.marks, said.plan.marks)
                raise_cells(heard.caps, said.plan.caps)
        return heard.lacks(draft.plan, draft.caps.key)


@inlined
def _align(levels: Levels, draft: Draft, said: Said) -> None:
    """Fills them with that frame's, as they fit the draft."""
    copy_cells(levels, said.plan.levels)
    draft.plan.align(levels, said.plan.marks, draft.plan.slot - integer(np.floor(draft.timetable.place(said.stamp_s))))


@inlined
def _oldest_mark(draft: Draft) -> int:
    return draft.timetable.tick - _MARK_LIFE_TICKS


@inlined
def _age_s(draft: Draft, said: Said) -> float:
    return draft.timetable.clock.time_s - said.stamp_s


@inlined
def _is_current(draft: Draft, age_s: float) -> bool:
    return -1 <= age_s < KNOTS * draft.timetable.period_s
