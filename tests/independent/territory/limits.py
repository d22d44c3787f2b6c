"""Which export limit may be in force, by `docs/limits.md`, and whether controllers and roofs keep to one."""

from collections import defaultdict
from functools import cache
from math import inf

import numpy as np

from ..recording import LIFE_TICKS, ticks_since
from ..season.orders import ROUNDING_S
from ..season.seen import AT_ONCE_S
from ..world import TICK_S, ticks

NO_LIMIT = 1.0
SLACK = 0.02  # of a roof's kW
FOLLOWING_S = 18  # 3 s, the slowest ramp, the delays and four lags of the field's inverters


class Limit:
    """Of each moment in its life there is only the earliest and the latest that it can be."""

    def __init__(self, clock, share, sent_s, ended_s, in_s=0, for_s=inf, is_standing=False, resumed_s=(inf, inf), **_):
        def after(seconds):
            latest_s = clock.latest_s(clock.tick_at(ended_s + 1) + (seconds + ROUNDING_S) / TICK_S)
            return sent_s + seconds - ROUNDING_S, max(float(latest_s), ended_s)

        self.share, self.is_standing, self.given, self.resumed = share, is_standing, (sent_s, ended_s), resumed_s
        self.begins, self.lapses = after(in_s) if in_s else self.given, after(in_s + for_s)

    def may_outlast(self, earlier):
        return self.is_standing == earlier.is_standing and self.lapses[1] >= earlier.lapses[0]

    def outlasts(self, earlier):
        is_later = self.begins[0] > earlier.begins[1] and self.lapses[0] >= earlier.lapses[1]
        return self.is_standing == earlier.is_standing and is_later

    def outranks(self, other):
        return self.begins[0] > other.begins[1] if self.is_standing == other.is_standing else other.is_standing


def possible_shares(limits, from_s, until_s, knows):
    """`knows` says whether the controller must have what was acknowledged at such a time."""

    def has_begun(limit):
        return knows(limit.given) and limit.begins[1] < from_s

    def may_be_over(limit):
        return min(limit.lapses[0], limit.resumed[0]) < until_s

    def is_over(limit):
        is_superseded = any(each.outlasts(limit) and has_begun(each) for each in limits)
        return limit.lapses[1] < from_s or knows(limit.resumed) or is_superseded

    def stands(limit):
        """It, or one that has taken its place."""
        rivals = (each for each in limits if each is not limit and each.begins[1] > limit.begins[0])
        has_gone_with_one = any(each.may_outlast(limit) and each.resumed[0] < until_s for each in rivals)
        return has_begun(limit) and not may_be_over(limit) and not has_gone_with_one

    standing = [*filter(stands, limits)]
    possible = (each for each in limits if each.begins[0] < until_s and not is_over(each))
    shares = {each.share for each in possible if not any(other.outranks(each) for other in standing)}
    return shares if standing else shares | {NO_LIMIT}


class Limits:
    def __init__(self, seen):
        self.seen, self._of = seen, defaultdict(list)
        self.shares = cache(self.shares)
        for limit in seen.limits:
            self._of[limit["zone"]].append(Limit(seen.clock, **limit))
        for control in (each for each in seen.controls if each["point"] == "limit"):
            self._of[control["zone"]].append(Limit(seen.clock, control["value"], **control))

    def shares(self, zone, host, from_s, until_s, outlasts_disks=False):
        def knows(span_s):
            return must_have(self.seen, host, span_s, from_s, outlasts_disks)

        return possible_shares(self._of[zone], from_s, until_s, knows)


def must_have(seen, host, span_s, now_s, outlasts_disks=False):
    """With `outlasts_disks`, a host that was told has no excuse while its grid process lives."""
    sent_s, ended_s = span_s
    was_told = ended_s < inf and seen.was_well(host, {"sent_s": sent_s, "ended_s": ended_s})
    if was_told and outlasts_disks and seen.was_well("grid", {"sent_s": now_s, "ended_s": now_s}):
        return ended_s + AT_ONCE_S < now_s
    return seen.must_know(host, ended_s + AT_ONCE_S, now_s, was_told)


def judge_shown_limits(seen, verdicts):
    limits, first_seen_s = Limits(seen), {name: looks[0][0]["sent_s"] for name, looks in seen.looks.items()}
    for name, looks in seen.looks.items():
        for listing, shown in looks:
            when = listing["host"], listing["sent_s"], listing["answered_s"]
            if "why" in shown and listing["sent_s"] > first_seen_s[name] + FOLLOWING_S:
                possible = {share for zone in seen.zones(name, listing) for share in limits.shares(zone, *when)}
                holds = shown["limit"] in possible
                words = holds or f"{name} on host {when[0]} at {seen.at(when[1])}: {shown['limit']}, not {possible}"
                verdicts.expect("limits", "the limit that began last is in force", holds, words)
                verdicts.sums["looks_with_one_right_limit"] += len(possible) == 1 and NO_LIMIT not in possible
    verdicts.sums["limits"] += sum(each["ended_s"] < inf for each in seen.limits if each["zone"] in seen.own_zones)


def judge_kept_limits(seen, s, verdicts):
    """Of each roof whose controller has commanded it for a while, by what it truly gives."""
    limits, names, second = Limits(seen), s.world.devices.index, s.tick // ticks(1)
    lowest, highest = np.zeros(s.p_kw.shape), np.full(s.p_kw.shape, NO_LIMIT)
    alike = defaultdict(list)
    for column, name in enumerate(names):
        if name in seen.looks:
            alike[seen.looks[name][0][0]["host"], *seen.devices[name].values()].append(column)
    for (host, *_), columns in alike.items():
        least, most = {}, {}
        for at in range(second[0] - FOLLOWING_S, second[-1] + 1):
            from_s, until_s = float(seen.clock.earliest_s(ticks(at))), float(seen.clock.latest_s(ticks(at + 1)))
            zones = seen.zones(names[columns[0]], {"host": host, "sent_s": from_s, "answered_s": until_s})
            least[at] = min(min(limits.shares(zone, host, from_s, until_s)) for zone in zones)
            most[at] = max(max(limits.shares(zone, host, from_s, until_s, True)) for zone in zones)
        for at in np.unique(second):
            lately, cells = range(at - FOLLOWING_S, at + 1), np.ix_(second == at, columns)
            lowest[cells], highest[cells] = min(map(least.get, lately)), max(map(most.get, lately))
    is_upset = (s.command_age_ticks > LIFE_TICKS) | ~s.enrolled | (np.diff(s.scale, axis=0, prepend=0) != 0)
    due, share = s.solar & (ticks_since(is_upset) > ticks(FOLLOWING_S)), s.p_kw / np.maximum(s.kw, 1e-9)
    is_over, is_limited = share > highest + SLACK, highest < NO_LIMIT
    verdicts.forbid("limits", "a roof keeps to its limit", s, is_over, due & is_limited, share=share, most=highest)
    is_left_alone = s.in_service & (ticks_since((s.cmd_kw != 0) | ~s.in_service) > ticks(FOLLOWING_S))
    could_kw = np.minimum(np.minimum(s.whole_sun_kw, lowest * s.kw), np.sqrt(np.maximum(s.kva**2 - s.q_kvar**2, 0)))
    is_under = s.p_kw < could_kw - SLACK * s.kw
    verdicts.forbid("limits", "and is held no lower", s, is_under, due & is_left_alone, share=share, least=lowest)
