"""All that one drill saw, and what follows from it: who was in trouble when, and in which zone."""

from collections import defaultdict
from functools import cache
from math import inf

from ..history import Clock
from ..service import longest_calm_s
from ..world import ticks
from .town import HOME, NEIGHBOR

CATCH_UP_S = 20  # a start, a heartbeat of an idle zone, a crossing and 3 s
AT_ONCE_S = 1  # for a controller that was told directly


def acknowledged(command):
    return command["exit"] == 0


def answered_s(command):
    return command["lines"][0][0] if command["lines"] else command["ended_s"]


class Seen:
    def __init__(self, noted):
        """`devices` has each one's `zone`, and whether it is `movable`. `troubles` are outages, cuts and full disks."""
        self.__dict__.update(noted)
        self.looks = defaultdict(list)  # by device, in order, while it showed its record
        for listing in sorted(self.listings, key=lambda each: each["sent_s"]):
            for shown in (each for each in listing["devices"] if "version" in each):
                self.looks[shown["device"]].append((listing, shown))
        restarts_s = [each["up_s"] for each in self.troubles if each["node"] == "grid"]
        self.clock = Clock(*zip(*self.ticks, strict=True), restarts_s)
        self.must_know, self.zones_of_movables = cache(self.must_know), cache(self.zones_of_movables)

    def at(self, t_s):
        return f"{t_s - self.began_s:.1f} s (tick {self.clock.tick_at(t_s)})"

    def must_know(self, host, news_s, now_s, was_told=False):
        """Whether that host's controllers must by now have what was acknowledged at `news_s`."""
        own = [each for each in self.troubles if each["node"] in (host, "grid") and each["down_s"] < now_s]
        lost_s = [each["up_s"] for each in own if each["node"] == host and each.get("disk", "kept") != "kept"]
        since_s = max([news_s, *lost_s])
        if was_told and since_s == news_s:
            return now_s > news_s
        spans_s = [(each["down_s"], each["up_s"]) for each in own]
        return since_s < now_s and longest_calm_s(since_s, now_s, spans_s) > CATCH_UP_S

    def was_well(self, host, command):
        """Throughout it, and long enough before to have started."""
        own = (each for each in self.troubles if each["node"] in (host, "grid"))
        return not any(
            each["down_s"] < command["ended_s"] + AT_ONCE_S and command["sent_s"] < each["up_s"] + CATCH_UP_S
            for each in own
        )

    def zones(self, name, listing):
        """Those that the device may take for its own."""
        if not self.devices[name]["movable"]:
            return {self.devices[name]["zone"]}
        return self.zones_of_movables(listing["host"], listing["sent_s"], listing["answered_s"])

    def zones_of_movables(self, host, from_s, until_s):
        there, back = map(ticks, self.transfers_s)
        told = (each for each in self.commands if each["words"][:2] == ["cut", "open"] and acknowledged(each))
        if until_s < self.clock.earliest_s(there) or self.must_know(host, self.clock.latest_s(back), from_s):
            return {HOME}
        is_told = self.must_know(host, min(map(answered_s, told), default=inf), from_s)
        return {NEIGHBOR} if is_told and until_s < self.clock.earliest_s(back) else {HOME, NEIGHBOR}
