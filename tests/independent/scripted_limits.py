"""The export limits that a scenario gives: which one is in force by `docs/limits.md`, and whether roofs keep to it."""

import numpy as np

from .fairness import excuse_ticks
from .recording import LIFE_TICKS, before, ticks_since
from .world import ticks

NO_LIMIT = 1.0
SLACK = 0.02  # of a roof's kW
IN_FORCE_TICKS, CLOCK_TICKS = 150, 20


def share_in_force(orders, tick):
    """The limit that began last and has time left, or else the last standing one."""
    begins = {place: ticks(order["at_s"] + order.get("in_s", 0)) for place, order in enumerate(orders)}
    share = np.full(len(tick), NO_LIMIT)
    for place in sorted(begins, key=lambda place: (not orders[place].get("standing"), begins[place])):
        order = orders[place]
        ends = begins[place] + ticks(order["for_s"]) if "for_s" in order else np.inf
        share[(tick >= begins[place]) & (tick < ends)] = order["share"]
    return share


def judge_scripted_limits(s, eras, verdicts):
    orders = s.world.of_kind("order")
    if not s.world.has_radio or any(order["order"] != "limit" or "held_by" in order for order in orders):
        return  # the drills that give and end orders judge them
    for zone in {order["zone"] for order in orders}:
        inside = (s.world.devices.zone == zone).to_numpy()
        share = share_in_force([order for order in orders if order["zone"] == zone], s.tick)[:, None]
        longest = np.maximum(IN_FORCE_TICKS, excuse_ticks(s))
        is_changing = ticks_since((share != before(share))[::-1], never=-(10**6))[::-1] <= CLOCK_TICKS
        is_upset = is_changing | ~is_whole(s, eras, inside)[:, None] | (s.command_age_ticks > LIFE_TICKS)
        is_upset |= (s.scale != before(s.scale)) | ~s.enrolled | (s.epoch != before(s.epoch))
        due = inside & s.solar & (ticks_since(is_upset) > longest)
        given = s.p_kw / np.maximum(s.kw, 1e-9)
        shown = {"share": given, "limit": share}
        is_over = given > share + SLACK
        verdicts.forbid("limits", "a roof keeps to its limit", s, is_over, due & (share < NO_LIMIT), **shown)
        could_kw = np.minimum(s.whole_sun_kw, np.where(share < NO_LIMIT, share * s.kw, np.inf))
        verdicts.forbid("limits", "and is held no lower", s, s.sun_kw < could_kw - SLACK * s.kw, due, **shown)


def is_whole(s, eras, inside):
    """At each tick, whether the zone's controllers that run are one group."""
    whole = np.zeros(len(s.tick), bool)
    for era in eras:
        whole[era.start : era.end] = len(set(era.label[inside].tolist()) - {-1}) == 1
    return whole
