"""An acknowledged order is in force until it ends, by what controllers show and by what their inverters get."""

from collections import defaultdict
from math import inf

import numpy as np

from ..recording import before
from ..world import ticks
from .seen import acknowledged, answered_s
from .town import HOME, NEIGHBOR

ROUNDING_S = 1.5  # orders are dated in whole seconds
EXCUSE_TICKS = 30
CURVE_TICKS = 50  # for an inverter that an old disk has given its curve back


class Given:
    def __init__(self, tries, resumes, clock):
        self.__dict__.update(tries[0]["order"])
        self.sent_s, self.resumed_s = tries[0]["sent_s"], min((each["sent_s"] for each in resumes), default=inf)
        (self.acknowledged_s, self.answer), (self.ended_s, self.end) = map(first_acknowledgment, (tries, resumes))
        # The grid's clock never runs ahead of this one.
        self.stands_until_s = min(self.resumed_s, self.sent_s + self.for_s - ROUNDING_S)
        self.last_tick = clock.tick_at(tries[-1]["ended_s"] + 1) + 10 * (self.for_s + ROUNDING_S)
        self.named, self.named_at_end = (set(each.get("in_force", ())) for each in (self.answer, self.end))

    def binds(self, name, zone):
        return name == self.terms[0] if self.kind == "opt-out" else zone == self.zone


def first_acknowledgment(commands):
    return next(((answered_s(each), each["lines"][0][1]) for each in commands if acknowledged(each)), (inf, {}))


def given_orders(seen):
    tries, resumes = defaultdict(list), defaultdict(list)
    for command in seen.commands:
        tries[command.get("order", {}).get("id")].append(command)
        resumes[command.get("ends")].append(command)
    return [Given(own, resumes[order_id], seen.clock) for order_id, own in tries.items() if order_id]


def judge_shown_orders(seen, verdicts):
    orders = given_orders(seen)
    for name, looks in seen.looks.items():
        for listing, shown in looks:
            zones = seen.zones(name, listing)
            for order in orders:
                if order.id in shown["orders"]:
                    rule, holds = "only an order that stands is in force", may_show(seen, order, zones, listing, shown)
                elif order.acknowledged_s < listing["sent_s"] and listing["answered_s"] < order.stands_until_s:
                    rule, holds = "an acknowledged order is in force", not must_show(seen, order, zones, listing, name)
                else:
                    continue
                words = (
                    holds
                    or f"{name} on host {listing['host']} at {seen.at(listing['sent_s'])}: {order.kind} {order.id}"
                )
                verdicts.expect("orders", rule, holds, words)
    verdicts.sums["orders"] += sum(order.acknowledged_s < inf for order in orders)


def may_show(seen, order, zones, listing, shown):
    name = shown["device"]
    has_ended = seen.must_know(listing["host"], order.ended_s, listing["sent_s"], name in order.named_at_end)
    is_current = order.sent_s < listing["answered_s"] and shown["tick"] <= order.last_tick and not has_ended
    return is_current and any(order.binds(name, zone) for zone in zones)


def must_show(seen, order, zones, listing, name):
    since_s = max(order.acknowledged_s, seen.looks[name][0][0]["sent_s"] * (name not in order.named))
    knows = seen.must_know(listing["host"], since_s, listing["sent_s"], name in order.named)
    return knows and all(order.binds(name, zone) for zone in zones)


def judge_obedience(seen, s, verdicts):
    """No cut, switching or lost disk excuses a device that the answer has named."""
    names, orders = s.world.devices.index, given_orders(seen)
    earliest_s, latest_s = seen.clock.earliest_s(s.tick), seen.clock.latest_s(s.tick)
    may_have_moved = np.outer(s.tick >= ticks(seen.transfers_s[0]), [seen.devices[name]["movable"] for name in names])

    def stands(order):
        return (earliest_s > order.acknowledged_s) & (latest_s < order.stands_until_s)

    for order in (order for order in orders if order.answer):
        due = np.outer(stands(order), names.isin(order.named)) & s.listed
        if order.kind != "opt-out":
            (other_zone,) = {HOME, NEIGHBOR} - {order.zone} if order.zone in (HOME, NEIGHBOR) else (None,)
            alike = [stands(each) for each in orders if (each.kind, each.zone) == (order.kind, other_zone)]
            in_both = np.any(alike or [np.zeros(len(s.tick), bool)], axis=0)[:, None]
            due &= np.cumsum(due & may_have_moved & ~in_both, axis=0) == 0
        if order.kind == "reserve":
            has_no_job, spends = s.battery & ~s.world.has_job, is_against(s, [s.cmd_kw - s.rounding_kw], due)
            verdicts.forbid("orders", "no battery spends a reserve", s, spends, due & has_no_job, cmd_kw=s.cmd_kw)
        elif order.kind != "band":
            acts = is_against(s, [abs(s.cmd_kw), abs(s.cmd_kvar)], due)
            verdicts.forbid("orders", "a paused device is neutral", s, acts, due, kw=s.cmd_kw, kvar=s.cmd_kvar)
            due &= ~names.isin(order.answer["may_hold_curve"]) & (np.cumsum(s.accepted, axis=0) > CURVE_TICKS)
            verdicts.forbid("orders", "a paused inverter holds no curve", s, s.curve != 0, due)


def is_against(s, sizes, due):
    """It has time to ramp down. But it may not ask for more, and once it has stopped it may not begin again."""
    due, acts = due & s.accepted, np.any([size > 0 for size in sizes], axis=0)
    grows = np.any([(size > 0) & (size > before(size) + s.rounding_kw) for size in sizes], axis=0)
    ramp_ticks = s.world.column("kva") * np.maximum(s.scale, 1) / s.step_kw
    is_late = np.cumsum(due, axis=0) > EXCUSE_TICKS + ramp_ticks
    return acts & due & (grows | is_late | (np.cumsum(due & ~acts, axis=0) > 1))
