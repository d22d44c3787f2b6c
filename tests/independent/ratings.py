"""Lines and transformers: which ones control overloads, and which devices they hold back."""

from collections import defaultdict

import numpy as np

from .ratio import TOLERANCE
from .recording import ticks_since
from .world import ticks

OVERLOAD_S, STRIDE_S = 150, 5
FULL, ABOVE_NO_CONTROL = 101, 2  # percent of an element's normal rating
HOLDS_BACK, BY_ITS_OWN_FLOW = 90, 0.1  # the same


def overloads_s(s):
    """By element, its longest overload. One with a meter must be relieved whatever fills it."""
    rows = range(0, len(s.tick), ticks(STRIDE_S))
    names, loading = s.wires.loading(rows, s.p_kw, s.q_kvar)
    _, uncontrolled = s.wires.loading(rows, s.neutral_kw, np.zeros_like(s.q_kvar))
    is_metered = np.isin(names, s.world.devices.get("meters", []))
    is_over = (loading > FULL) & (is_metered | (loading > uncontrolled + ABOVE_NO_CONTROL))
    return dict(zip(names, STRIDE_S * ticks_since(~is_over).max(axis=0), strict=True))


def judge_overloads(s, verdicts):
    """Returns how long they lasted."""
    lasted_s = overloads_s(s)
    for name, its_s in lasted_s.items():
        verdicts.expect("harm", "no overload lasts", its_s < OVERLOAD_S, f"{name} for {its_s} s")
    return np.array([*lasted_s.values()])


def held_by_wires(s, ratios, rows, members):
    """Rows by members: it gives less than the group's furthest ratio, which would load its wires over 90%."""
    held = np.zeros((len(rows), len(members)), bool)
    for second in np.unique(rows // 10):
        row, kw, kvar = rows[rows // 10 == second][0], s.p_kw.copy(), s.q_kvar.copy()
        point = ratios.point[row, members]
        common = point[abs(point).argmax()]
        kw[row, members], kvar[row, members] = (each[members] for each in ratios.table(row, common))
        loading, behind = s.wires.loading([row], kw, kvar)[1][0], defaultdict(list)
        for place in np.flatnonzero(abs(point - common) > TOLERANCE):
            device, asked = members[place], (kw[row, members[place]], kvar[row, members[place]])
            kw[row, device], kvar[row, device] = s.p_kw[row, device], s.q_kvar[row, device]
            eased = loading - s.wires.loading([row], kw, kvar)[1][0]
            if len(full := np.flatnonzero((loading > HOLDS_BACK) & (eased > BY_ITS_OWN_FLOW))):
                behind[tuple(full)].append(place)
            kw[row, device], kvar[row, device] = asked
        for places in behind.values():  # which give up equal shares
            held[np.ix_(rows // 10 == second, places)] = np.ptp(point[places]) <= 2 * TOLERANCE
    return held
