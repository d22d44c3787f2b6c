"""Takes a tick's frames into a lane's draft, as if they had all come at once."""

import numpy as np

from fairvolt.compiled import cells_above, copy_cells, double, inlined, integer, raise_cells
from fairvolt.control.rules.corridor.agree.draft import Draft
from fairvolt.control.rules.corridor.frame import News
from fairvolt.control.rules.corridor.plan import KNOTS, Copy
from fairvolt.units import TICKS_PER_S

_MARK_LIFE_TICKS = 120 * TICKS_PER_S


@inlined
def merge(draft: Draft, news: News, one: Copy, heard: Copy) -> float:
    """Returns `Prior.laggard_age_ticks`. `heard` becomes the max of the frames, and `one` is scratch."""
    plan, caps, timetable = draft.plan, draft.caps, draft.timetable
    now_s, oldest_s = timetable.clock.time_s, KNOTS * timetable.period_s
    youngest_s = laggard_s = double(np.inf)
    heard.clear()
    for delivery in news.of(draft.row):
        said = news.told(delivery)
        age_s = now_s - said.stamp_s
        if not -1 <= age_s < oldest_s:
            laggard_s = min(laggard_s, 0.0)
            continue
        youngest_s = min(youngest_s, age_s)
        raise_cells(heard.marks, said.plan.marks)
        if said.capped and caps.outdate(timetable, said.plan.caps):
            laggard_s = min(laggard_s, age_s)
    if youngest_s < np.inf:
        timetable.time_flight(youngest_s)
        plan.merge_marks(heard.marks, timetable.tick - _MARK_LIFE_TICKS)

    # Levels come second, since any frame's reset voids those of the others.
    for delivery in news.of(draft.row):
        said = news.told(delivery)
        age_s = now_s - said.stamp_s
        if -1 <= age_s < oldest_s:
            copy_cells(one.levels, said.plan.levels)
            plan.align(one.levels, said.plan.marks, plan.slot - integer(np.floor(timetable.place(said.stamp_s))))
            raise_cells(heard.levels, one.levels)
            if cells_above(plan.levels, one.levels):
                laggard_s = min(laggard_s, age_s)
            if said.capped:
                raise_cells(heard.caps, said.plan.caps)
                caps.merge(plan, timetable, said.plan.caps)
    plan.merge(heard.levels)
    return laggard_s * TICKS_PER_S
