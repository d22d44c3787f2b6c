"""Export limits: each roof keeps to the one in force, and gives up no sun for one that is not."""

from collections import deque
from collections.abc import Mapping, Sequence
from dataclasses import replace
from typing import Any, NamedTuple, Protocol, TypeVar

import numpy as np

from fairvolt.audit.durability.order_news import CLOCK_SLACK_TICKS, GivenOrder
from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.physics.plant import EXCUSE_TICKS, Plant
from fairvolt.audit.results.tally import Tally
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.grid.block import Block
from fairvolt.units import TICKS_PER_S, Array

LIMIT_NOT_KEPT = "limit not kept"

_IN_FORCE_TICKS = 15 * TICKS_PER_S
_TOLERANCE = 0.02  # of a roof's kw


def within_limits(block: Block, plant: Plant) -> tuple[Block, Array | None]:
    """Every rule goes by the sun that a limit leaves. Also returns the kW that it takes off each roof."""
    if not np.count_nonzero(block.limit_depth):
        return block, None
    left_kw = (1 - block.limit_depth) * plant.kw * block.scale
    sun_kw = np.where(block.limit_depth != 0, np.minimum(block.sun_kw, left_kw), block.sun_kw)
    withheld_kw = plant.neutral_kw(block.sun_kw, block.scale) - plant.neutral_kw(sun_kw, block.scale)
    return replace(block, sun_kw=sun_kw), withheld_kw


class _Shares(NamedTuple):
    """The lowest and the highest limit that may be in force on each device, from a tick on."""

    tick: int
    least: Array
    most: Array


class Limits:
    def __init__(self, plant: Plant, tally: Tally) -> None:
        self._plant, self._tally, count = plant, tally, len(plant.kind)
        self._recent = deque([_Shares(-NEVER, np.ones(count), np.ones(count))])
        self._unsteady_at = np.full(count, -NEVER)  # when it last had no running controller
        # Of the superseded limits of a device that may not have heard of a later one.
        self._outdated = _Shares(0, np.ones(count), np.zeros(count))

    @property
    def ordered_depth(self) -> Array:
        """For each device, what the highest limit that may now be in force takes off."""
        return 1 - self._recent[-1].most

    def take_superseded(self, limits: Sequence[GivenOrder], begun_by: int) -> list[GivenOrder]:
        """Those that a later one outlasts, which need not be followed any further."""
        superseded, covered_until = [], dict[tuple[int, bool], int]()
        for limit in by_precedence(limits):
            if limit.until <= covered_until.get(key := (limit.zone, limit.is_standing), -1):
                superseded.append(limit)
                for bound, pick in ((self._outdated.least, np.minimum), (self._outdated.most, np.maximum)):
                    pick(bound, limit.fields["share"], out=bound, where=limit.may_bind)
            elif limit.has_begun_for_good(begun_by):
                covered_until[key] = limit.until
        return superseded

    def feed(self, stretch: Stretch, limits: Sequence[GivenOrder]) -> None:
        plant, block = self._plant, stretch.block
        if not (limits or len(self._recent) > 1 or np.count_nonzero(block.limit_depth)):
            return
        is_steady = stretch.running & block.enrolled.all(axis=0) & ~stretch.changed("epoch")
        self._unsteady_at[~is_steady | stretch.follows_break] = stretch.ticks[-1]
        # A limit counts as known only an excuse after it was given. Slow hardware gets the time that it needs.
        patience_ticks = np.maximum(
            plant.settle_s(block.scale[0], plant.kw * block.scale[0]) * TICKS_PER_S, _IN_FORCE_TICKS - EXCUSE_TICKS
        )
        least, most = self._lately(self._shares(limits, stretch.ticks), stretch.first_tick - patience_ticks)
        since = np.maximum.reduce([self._unsteady_at, stretch.standing.back_at, stretch.standing.struck_at])
        is_due = plant.is_solar & (stretch.first_tick > since + EXCUSE_TICKS + patience_ticks)
        kw = np.maximum(plant.kw * block.scale, plant.rounding_kw)
        self._tally.exercised |= bool((is_due & (most < 1)).any())

        def past(at: int, row: int) -> str:
            return f"it gives {block.p_kw[at, row] / kw[at, row]:.0%} of its kw under a limit of {most[row]:.0%}"

        def held(at: int, row: int) -> str:
            return f"it is held to {1 - block.limit_depth[at, row]:.0%} of its kw, but may give {least[row]:.0%}"

        is_past, is_held = (
            (most < 1) & (block.p_kw > (most + _TOLERANCE) * kw),
            block.limit_depth > 1 - least + _TOLERANCE,
        )
        for wrong, detail in ((is_past, past), (is_held, held)):
            self._tally.flag(LIMIT_NOT_KEPT, wrong & is_due, plant.scenario, stretch.first_tick, detail)

    def _shares(self, limits: Sequence[GivenOrder], ticks: Array) -> _Shares:
        """A device may be under any limit, down to the first that it must know to be in force."""
        outdated = self._outdated
        for latest in {limit.zone: limit for limit in sorted(limits, key=lambda each: each.given_at)}.values():
            outdated.least[latest.known], outdated.most[latest.known] = 1, 0
        least, most, is_open = outdated.least.copy(), outdated.most.copy(), np.ones(len(outdated.least), bool)
        for limit in by_precedence(limits):
            slack_ticks = CLOCK_SLACK_TICKS * (limit.begins_at > limit.given_at)
            if ticks[-1] >= limit.begins_at - slack_ticks:
                rows, share = is_open & limit.may_bind, limit.fields["share"]
                least[rows], most[rows] = np.minimum(least[rows], share), np.maximum(most[rows], share)
            if ticks[0] >= limit.begins_at + slack_ticks:
                is_open &= limit.bound_since > ticks[0]
        most[is_open] = 1
        return _Shares(int(ticks[0]), least, most)

    def _lately(self, now: _Shares, since_ticks: Array) -> tuple[Array, Array]:
        recent = self._recent
        if not all(map(np.array_equal, now[1:], recent[-1][1:])):
            recent.append(now)
        while len(recent) > 1 and recent[1].tick < since_ticks.min(initial=NEVER):
            recent.popleft()
        least, most, until = now.least, now.most, NEVER
        for shares in reversed(recent):
            counts = until >= since_ticks
            least = np.where(counts, np.minimum(least, shares.least), least)
            most, until = np.where(counts, np.maximum(most, shares.most), most), shares.tick
        return least, most


class _Ranked(Protocol):
    fields: Mapping[str, Any]
    given_at: int
    begins_at: int

    @property
    def is_standing(self) -> bool: ...


_Limit = TypeVar("_Limit", bound=_Ranked)


def by_precedence(limits: Sequence[_Limit]) -> list[_Limit]:
    """Of two that begin at once, a scenario's lower one wins. A record has those given by hand in their order."""

    def precedence(place: int) -> tuple[bool, int, int, float]:
        limit = limits[place]
        tie = place if "held_by" in limit.fields else -limit.fields["share"]
        return not limit.is_standing, limit.begins_at, limit.given_at, tie

    return [limits[place] for place in sorted(range(len(limits)), key=precedence, reverse=True)]
