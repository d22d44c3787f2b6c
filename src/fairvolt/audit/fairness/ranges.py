"""The commands that an output may stand for. They begin as the output itself, and each allowance widens them."""

from operator import attrgetter
from typing import Any, NamedTuple

import numpy as np

from fairvolt.array_types import FloatTable
from fairvolt.audit.fairness.ratio_table import TINY, TOLERANCE, VAR_SHARE, Corners
from fairvolt.audit.physics.plant import Ratings, Vars
from fairvolt.audit.stream.columns import Reals, reals
from fairvolt.compiled import clip, inlined, kernel, maximum, minimum, single, where
from fairvolt.grid import hardware
from fairvolt.grid.block import Block
from fairvolt.units import RATIO_LIMIT, Array

FAR = np.float32(1e9)


class Shown(NamedTuple):
    cmd_kw: Reals
    cmd_kvar: Reals
    p_kw: Reals
    q_kvar: Reals
    sun_kw: Reals
    job_kw: Reals
    scale: Reals
    ratings: Ratings
    vars: Vars

    @classmethod
    def of(cls, block: Block, ratings: Ratings, own_vars: Vars) -> "Shown":
        return cls._make([*reals(*attrgetter(*cls._fields[:-2])(block)), ratings, own_vars])

    @inlined
    def rounding(self, d: int) -> float:
        return 10 * self.ratings.rounding_kw[d]

    @inlined
    def full_kvar(self, at: int, d: int) -> float:
        return VAR_SHARE * (self.ratings.kva[d] * self.scale[at, d])

    @inlined
    def asked_kvar(self, at: int, d: int) -> float:
        """The share of its vars that a command asks for, in the table's kvar. A gain over 1 needs less to get there."""
        return clip(self.cmd_kvar[at, d] * maximum(self.vars.gain[d], 1), -self.full_kvar(at, d), self.full_kvar(at, d))

    @inlined
    def job_at_rating(self, at: int, d: int) -> tuple[bool, bool]:
        """Whether a battery's job and its command together take, and give, all that its rating allows."""
        ratings, kw, kvar = self.ratings, self.p_kw[at, d], self.q_kvar[at, d]
        kva = ratings.kva[d] * self.scale[at, d]
        most_kw = minimum(ratings.kw[d] * self.scale[at, d], np.sqrt(maximum(kva * kva - kvar * kvar, 0)))
        held = ratings.has_job[d] & (abs(kw) >= most_kw - self.rounding(d))
        return held & (kw < 0), held & (kw > 0)


class Range(NamedTuple):
    least: FloatTable
    most: FloatTable

    def copy(self) -> "Range":
        return Range(self.least.copy(), self.most.copy())

    def opened(self, downward: Array, upward: Array) -> "Range":
        return Range(self.least - FAR * downward, self.most + FAR * upward)

    @inlined
    def open(self, at: int, d: int, downward: Any, upward: Any) -> None:
        self.least[at, d] -= where(downward, FAR, 0)
        self.most[at, d] += where(upward, FAR, 0)

    @inlined
    def reach(self, at: int, d: int, does: Any, value: float, around: float) -> None:
        self.least[at, d] = where(does, minimum(self.least[at, d], value - around), self.least[at, d])
        self.most[at, d] = where(does, maximum(self.most[at, d], value + around), self.most[at, d])

    @inlined
    def stretch(self, at: int, d: int, by: float, command: float, rounding: float) -> None:
        """No further than the command: the rest of that move has arrived already."""
        self.least[at, d] = clip(command - rounding, self.least[at, d] + minimum(by, 0), self.least[at, d])
        self.most[at, d] = clip(command + rounding, self.most[at, d], self.most[at, d] + maximum(by, 0))


@kernel
def allow_for_var_limits(shown: Shown, kvar: Range) -> None:
    own = shown.vars
    for at in range(len(kvar.least)):
        for d in range(len(own.gain)):
            scale, sun_kw, kva = shown.scale[at, d], shown.sun_kw[at, d], shown.ratings.kva[d]
            faded_kvar = where(own.fades[d], hardware.faded_kvar(FAR, sun_kw, kva, scale), FAR)
            least = hardware.limited_kvar(-faded_kvar, own.inject_kvar[d], own.absorb_kvar[d], scale)
            most = hardware.limited_kvar(faded_kvar, own.inject_kvar[d], own.absorb_kvar[d], scale)
            kvar.open(at, d, kvar.least[at, d] <= least, kvar.most[at, d] >= most)


@kernel
def allow_for_jobs_at_rating(shown: Shown, kw: Range) -> None:
    for at in range(len(kw.least)):
        for d in range(kw.least.shape[1]):
            takes_all, gives_all = shown.job_at_rating(at, d)
            kw.open(at, d, takes_all, gives_all)


@kernel
def allow_for_delay(shown: Shown, coming_kw: Reals, coming_kvar: Reals, kw: Range, kvar: Range) -> None:
    for at in range(len(kw.least)):
        for d in range(kw.least.shape[1]):
            kw.stretch(at, d, coming_kw[at, d], shown.cmd_kw[at, d], shown.rounding(d))
            kvar.stretch(at, d, coming_kvar[at, d] * shown.vars.gain[d], shown.asked_kvar(at, d), shown.rounding(d))


@kernel
def allow_for_known_sun(shown: Shown, known_kw: Reals, added_kw: Reals, kw: Range) -> None:
    for at in range(len(kw.least)):
        for d in range(kw.least.shape[1]):
            sun_kw, cmd_kw = shown.sun_kw[at, d], shown.cmd_kw[at, d]
            share = maximum(where(shown.p_kw[at, d] > 0, added_kw[at, d], cmd_kw) / maximum(known_kw[at, d], TINY), -1)
            unknown = (known_kw[at, d] != sun_kw) & (cmd_kw < 0) & shown.ratings.is_solar[d]
            kw.reach(at, d, unknown, share * sun_kw, single(0))


@kernel
def allow_for_known_job(shown: Shown, table: Corners, job_kw: Reals, known: Corners, end_kw: Reals, kw: Range) -> None:
    """`known` is the table beside `job_kw`, which has one row."""
    for at in range(len(kw.least)):
        for d in range(kw.least.shape[1]):
            like_kw = table.kw(at, d, clip(known.ratio(at, d, end_kw[at, d]), -RATIO_LIMIT, RATIO_LIMIT))
            kw.reach(at, d, job_kw[0, d] != shown.job_kw[at, d], like_kw, shown.rounding(d))


@kernel
def allow_for_lag(shown: Shown, table: Corners, added_kw: Reals, kw: Range, kvar: Range) -> None:
    """Its last 2% to a corner."""
    ratings = shown.ratings
    for at in range(len(kw.least)):
        for d in range(kw.least.shape[1]):
            cmd_kw, cmd_kvar, rounding = shown.cmd_kw[at, d], shown.cmd_kvar[at, d], shown.rounding(d)
            limit_kw = where(cmd_kw > 0, table.inject_limit_kw[at, d], table.absorb_limit_kw[at, d])
            at_corner = abs(abs(cmd_kw) - where(ratings.is_battery[d], limit_kw, 0)) <= rounding
            size_kw = where(ratings.is_battery[d], limit_kw, shown.sun_kw[at, d])
            kw.reach(at, d, at_corner & (abs(cmd_kw - added_kw[at, d]) <= TOLERANCE * size_kw), cmd_kw, rounding)

            asked_kvar, full_kvar, q_kvar = shown.asked_kvar(at, d), shown.full_kvar(at, d), shown.q_kvar[at, d]
            close = abs(asked_kvar * clip(shown.vars.gain[d], 0, 1) - q_kvar) <= TOLERANCE * full_kvar
            past_kvar = asked_kvar + where(cmd_kvar > 0, 2 * rounding, where(cmd_kvar < 0, -2 * rounding, 0))
            kvar.reach(at, d, close & (abs(asked_kvar) >= full_kvar - rounding), past_kvar, single(0))

            # With no rating its table is all one corner, which has no size to take 2% of.
            cut_off = (shown.scale[at, d] == 0) & (abs(cmd_kw) <= rounding) & (abs(cmd_kvar) <= rounding)
            cut_off &= abs(shown.p_kw[at, d]) <= TOLERANCE * ratings.kw[d]
            cut_off &= abs(q_kvar) <= TOLERANCE * VAR_SHARE * ratings.kva[d]
            kw.open(at, d, cut_off, cut_off)
            kvar.open(at, d, cut_off, cut_off)


@kernel
def allow_for_commands_at_limit(
    shown: Shown,
    table: Corners,
    known_sun_kw: Reals,
    added_kw: Reals,
    earlier_kw: Reals,
    earlier_kvar: Reals,
    kw: Range,
    kvar: Range,
) -> None:
    """While the output follows them."""
    for at in range(len(kw.least)):
        last_kw, last_kvar = (
            added_kw[at - 1] if at else earlier_kw[-1],
            shown.q_kvar[at - 1] if at else earlier_kvar[-1],
        )
        for d in range(len(last_kw)):
            cmd_kw, known_kw = shown.cmd_kw[at, d], known_sun_kw[at, d]
            # A command that curtails all of the sun that it answered cannot know that there is more now.
            surprised = (shown.sun_kw[at, d] > known_kw) & (cmd_kw <= (TOLERANCE - 1) * known_kw)
            doubt_kw = where(shown.ratings.has_job[d], shown.rounding(d), 0)  # a job is known only by subtraction
            falls = (cmd_kw - doubt_kw <= table.kw(at, d, single(TOLERANCE - 2))) & (added_kw[at, d] < last_kw[d])
            rises = (cmd_kw + doubt_kw >= table.kw(at, d, single(2 - TOLERANCE))) & (added_kw[at, d] > last_kw[d])
            kw.open(at, d, falls | surprised, rises)
            asked_kvar, nearly_full_kvar = shown.asked_kvar(at, d), shown.full_kvar(at, d) - shown.rounding(d)
            falls = (asked_kvar <= -nearly_full_kvar) & (shown.q_kvar[at, d] < last_kvar[d])
            kvar.open(at, d, falls, (asked_kvar >= nearly_full_kvar) & (shown.q_kvar[at, d] > last_kvar[d]))
