"""Promise 5's second half: in steady weather a silent device's ratio stays within 0.05, from 20 s on."""

from typing import Annotated, NamedTuple

import numpy as np

from fairvolt.array_types import FloatTable
from fairvolt.audit.fairness.excuse_time import ExcuseTime
from fairvolt.audit.fairness.ratio_table import Corners
from fairvolt.audit.fairness.ratios import FULL_RAMP, table_kw
from fairvolt.audit.fallback.forced_moves import STEADY_PU, ForcedMoves
from fairvolt.audit.fallback.solitude import Solitude
from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.results.tally import Tally
from fairvolt.audit.stream.columns import Reals, reals
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.compiled import Floats, Indices, array_of, clip, double, kernel, maximum, minimum, single
from fairvolt.units import TICKS_PER_S, Array

_STEADY_S = 60
_SETTLE_TICKS = 20 * TICKS_PER_S
_DRIFT_TICKS = 15 * TICKS_PER_S  # a move that keeps its way and its pace for so long is no ripple
_SWING = 0.05
_SUN_STEP = 0.01  # of kw; the lag then shows as a change in the share that is curtailed
_LEAST_SEGMENT = 0.05  # of kw: a narrower part of the table would turn watts into swings
_WAYS = np.array([1, -1], np.float32)[:, None, None]


_Cubes = Annotated[Array, array_of(np.float32, 3)]


class _Moves(NamedTuple):
    """As in `Swings`. What they say of a device that is not watched means nothing."""

    least: _Cubes  # it comes as a copy of `base`
    base: _Cubes
    strayed: _Cubes
    turned_at: _Cubes
    moved: _Cubes
    unforced: Annotated[Array, array_of(float, 3)]  # how far it gets from `base`

    @kernel
    def follow(self, ratio: _Cubes, forced_to: FloatTable) -> None:
        for at, side, kind in np.ndindex((len(ratio), 2, 2)):
            least, base, strayed = self.least[side, kind], self.base[side, kind], self.strayed[side, kind]
            turned_at, moved, unforced = self.turned_at[side, kind], self.moved[side, kind], self.unforced[side, kind]
            for d in range(len(base)):
                now = single(1 - 2 * side) * ratio[at, kind, d]
                least[d], turned_at[d] = minimum(least[d], now), minimum(turned_at[d], now)
                base[d] = maximum(least[d], minimum(now, forced_to[side, d]))
                unforced[d] = maximum(unforced[d], double(now) - base[d])
                strayed[d] = maximum(strayed[d], minimum(now - base[d], now) * (now < _SWING))
                moved[d] = maximum(moved[d], now - turned_at[d])


class Swings:
    lasting = (
        *("_forced", "_steady_since", "_held_ticks", "_covered", "_watching", "_flagged", "_answered"),
        *("_base", "_turned_at", "_moved", "_strayed", "_narrowness", "_solitude"),
    )

    def __init__(self, plant: Plant, tally: Tally) -> None:
        self._plant, self._tally, self._forced = plant, tally, ForcedMoves(plant)
        count = len(plant.kind)
        self._solitude, self._excuse_time = Solitude(count), ExcuseTime(plant, silence_excuses=False)
        self._steady_since, self._held_ticks, self._drifted_ticks = np.zeros((3, count), int)
        self._excused_at, self._eased_at, self._sun_stepped_at = np.full((3, count), -NEVER)
        self._answered = np.full(count, -1)  # when the request was made whose excuse it has used
        self._sun_kw = np.zeros((2, count), np.float32)  # least and most, while its steps excuse
        self._bare_pu = np.empty((0, 2, _STEADY_S), np.float32)  # least and most by second, of those ever alone
        self._ring_of = np.full(count, -1)
        self._last_bare_pu = np.full(count, np.nan, np.float32)
        self._watching, self._flagged, self._faulty, self._misled = np.zeros((4, count), bool)
        self._covered = np.zeros((2, 2, count), np.float32)  # (up and down, kW and kvar): its furthest commands
        self._base = np.zeros((2, 2, count), np.float32)  # (up and down, `_ratios`): from where a move counts
        self._turned_at, self._moved = np.zeros((2, 2, 2, count), np.float32)  # the same, and how far, forced or not
        self._strayed = np.zeros((2, 2, count), np.float32)  # the same: how far it has left neutral unforced
        self._narrowness = np.zeros((2, 2, count), np.float32)  # (`_ratios`, injecting and absorbing)

    def feed(self, stretch: Stretch) -> None:
        plant, alone, faulty = self._plant, self._solitude.feed(stretch), stretch.standing.faulty
        self._excuse_time.follow(stretch.block, stretch.earlier, stretch.standing)
        reading_jumps = (faulty != self._faulty) & (stretch.misled | self._misled)
        self._faulty, self._misled = faulty, stretch.misled
        if not np.count_nonzero(alone):
            self._steady_since[:], self._watching[:], self._last_bare_pu[:] = stretch.ticks[-1] + 1, False, np.nan
            return
        bare_pu = plant.network.at_devices(stretch.voltages.uncontrolled_pu)
        disturbed = ~alone | plant.has_new_band
        disturbed[self._unsteady(stretch, bare_pu, np.flatnonzero(alone))] = True
        disturbed |= self._drifting(stretch, bare_pu)
        self._last_bare_pu[:] = bare_pu[-1]
        self._steady_since[disturbed] = stretch.ticks[-1] + 1
        self._count_ramping(stretch)
        at_work = stretch.silent.all(axis=0) & ~stretch.block.service.any(axis=0)
        settled = self._steady_since + plant.delay_ticks + self._held_ticks <= stretch.first_tick - _SETTLE_TICKS
        # It has the 20 s once in each silence and weather, but none of them while it is stopped.
        self._held_ticks[~(settled | at_work | disturbed)] += len(stretch)
        self._excused_at[reading_jumps | self._must_adjust(stretch)] = stretch.ticks[-1]
        excused_until = np.maximum(self._excused_at, stretch.standing.back_at) + self._excuse_time.ticks(stretch.block)
        watching = settled & at_work & (excused_until < stretch.first_tick)
        sun_calmed = self._follow_sun(stretch)
        new, self._watching = watching & (~self._watching | self._flagged | sun_calmed), watching
        self._base[..., new], self._strayed[..., new] = np.inf, 0
        if watching.any():
            self._judge(stretch, np.flatnonzero(watching), new)

    def _count_ramping(self, stretch: Stretch) -> None:
        """The time to settle leaves out what the ramp limit takes, for as long as it covers new ground."""
        block, earlier = stretch.block, stretch.earlier
        old, new = (_WAYS * np.array([each.cmd_kw[-1], each.cmd_kvar[-1]]) for each in (earlier, block))
        begins = self._steady_since >= stretch.first_tick
        self._covered[..., begins], self._held_ticks[begins] = old[..., begins], 0
        gained = (new - self._covered).max(axis=(0, 1))
        held = (gained > 0) & (gained >= FULL_RAMP * self._plant.step_kw * len(stretch))
        self._held_ticks[held & ~self._watching] += len(stretch)
        np.maximum(self._covered, new, out=self._covered)

    def _judge(self, stretch: Stretch, rows: Array, new: Array) -> None:
        ratio = _ratios(stretch) if stretch.active.any() else np.zeros((1, 2, len(new)), np.float32)
        forced_to = self._forced.feed(stretch, self._watching, new).astype(np.float32)
        self._allow_for_charge(stretch)
        answering = self._forced.stirred_at + stretch.excuse_ticks > stretch.first_tick
        self._turned_at[..., answering], self._moved[..., answering] = np.inf, 0
        moves = _Moves(
            self._base.copy(), self._base, self._strayed, self._turned_at, self._moved, np.zeros(self._base.shape)
        )
        moves.follow(ratio, forced_to)
        # It may be forced back to neutral from either side, but not to leave it. So the two ways add up.
        unforced = np.maximum(moves.unforced, self._strayed.sum(axis=0))
        # While nothing else moves, no promise can force it there and back.
        rise, fall = np.maximum(unforced, self._moved.min(axis=0) * ~answering).max(axis=1).take(rows, axis=1)
        least_kw, most_kw = self._sun_kw[:, rows]
        wrong = np.maximum(rise, fall) >= _SWING + 2 * (most_kw - least_kw) / np.maximum(least_kw, 1e-6)
        self._flagged[rows] = wrong
        wrong &= ~self._answers_a_request(stretch, rows, wrong, ratio)
        self._tally.flag(
            "oscillates",
            wrong[None],
            self._plant.scenario,
            stretch.ticks[-1],
            lambda _, d: f"in steady weather its ratio rose by {rise[d]:.3f} and fell by {fall[d]:.3f}",
            rows,
        )

    def _answers_a_request(self, stretch: Stretch, rows: Array, moved: Array, ratio: Array) -> Array:
        """An open request may reach a silent device at any time, so its one excuse can wait for a move to give less.

        A late one excuses only that move, and not the way back.
        """
        asked_at, excuse_ticks = stretch.standing.asked_at[rows], stretch.excuse_ticks[rows]
        if not (moved := moved & (asked_at >= 0)).any():
            return moved
        was, now = (
            abs(table_kw(self._plant, each)[1][-1]) + abs(each.q_kvar[-1]) for each in (stretch.earlier, stretch.block)
        )
        regained = (abs(ratio) - np.minimum.accumulate(abs(ratio))).max(axis=(0, 1))[rows]
        eases = moved & (now < was)[rows] & (regained < _SWING)
        unused = asked_at != self._answered[rows]
        at_once = moved & unused & (asked_at + excuse_ticks >= stretch.first_tick)
        self._excused_at[rows[at_once]] = self._eased_at[rows[eases & unused]] = stretch.ticks[-1]
        self._answered[rows] = np.where(at_once | eases, asked_at, self._answered[rows])
        return at_once | eases & (self._eased_at[rows] + excuse_ticks >= stretch.first_tick)

    def _allow_for_charge(self, stretch: Stretch) -> None:
        """While the charge narrows or widens a segment under `_LEAST_SEGMENT`, the share in use of it creeps."""
        table, kw = stretch.outputs.table, _WAYS[..., 0] * stretch.outputs.kw[1][-1]
        heads_kw = np.array([table.inject_kw[-1], table.absorb_kw[-1]])
        reserves_kw = np.array([table.inject_limit_kw[-1], table.absorb_limit_kw[-1]]) - heads_kw
        widths_kw = np.array([reserves_kw, heads_kw])
        used = np.clip([kw - heads_kw, kw] / np.maximum(widths_kw, 1e-6), 0, 1)
        narrowness = np.minimum(widths_kw / _least_kw(stretch)[-1], 1) * self._plant.is_battery
        creep, self._narrowness = (used * abs(narrowness - self._narrowness)).sum(axis=1), narrowness
        self._base += creep
        self._turned_at += creep

    def _unsteady(self, stretch: Stretch, bare_pu: Array, rows: Array) -> Array:
        """Those of the rows whose weather has moved within the last minute, counted from its last disturbance."""
        if len(new := rows[self._ring_of[rows] < 0]):
            self._ring_of[new] = len(self._bare_pu) + np.arange(len(new))
            nothing = np.full((len(new), 2, _STEADY_S), np.inf * _WAYS[:, 0], np.float32)
            self._bare_pu = np.concatenate([self._bare_pu, nothing])
        least_pu, most_pu, moved_pu = reals(bare_pu.min(axis=0), bare_pu.max(axis=0), np.zeros(len(rows)))
        own = self._bare_pu, self._ring_of, self._steady_since
        _note_weather(*own, rows, stretch.first_tick, least_pu, most_pu, moved_pu)
        return rows[np.fmax(moved_pu, abs(self._last_bare_pu - bare_pu[0])[rows]) >= STEADY_PU]

    def _drifting(self, stretch: Stretch, bare_pu: Array) -> Array:
        """For each device, whether its weather is on its way to move too far within the minute."""
        moved_pu = np.nan_to_num(bare_pu[-1] - self._last_bare_pu)
        way = np.sign(moved_pu).astype(int) * (abs(moved_pu) >= STEADY_PU * len(stretch) / (_STEADY_S * TICKS_PER_S))
        self._drifted_ticks = self._drifted_ticks * (way * self._drifted_ticks > 0) + way * len(stretch)
        return abs(self._drifted_ticks) >= _DRIFT_TICKS

    def _must_adjust(self, stretch: Stretch) -> Array:
        """For each device, whether a trip, its charge, its job, fading vars or a new rating move it."""
        plant, sun_kw = self._plant, _sun_kw(stretch)
        most_kvar = plant.kvar_limits.clip(plant.kva + 0 * sun_kw, sun_kw, stretch.scale[-1])
        fading = (np.ptp(sun_kw, axis=0) > _SUN_STEP * plant.kw) & (most_kvar[0] != most_kvar[1])
        if stretch.known_job_kw is not None:
            fading |= np.ptp(stretch.known_job_kw[:, -1], axis=0) > _SUN_STEP * plant.kw
        return fading | stretch.changed("scale") | stretch.block.service.any(axis=0) | self._tapers(stretch)

    def _follow_sun(self, stretch: Stretch) -> Array:
        """A step in the sun that it curtails excuses a move of that size, either way. Returns where that has ended."""
        sun_kw, stirred = _sun_kw(stretch), self._sun_kw[1] > 0
        stepped = (np.ptp(sun_kw, axis=0) > _SUN_STEP * self._plant.kw) & (stretch.block.cmd_kw[-1] != 0)
        self._sun_stepped_at[stepped] = stretch.ticks[-1]
        excused = self._sun_stepped_at + stretch.excuse_ticks >= stretch.first_tick
        seen_kw = np.r_[sun_kw, np.where(stirred, self._sun_kw, sun_kw)]
        self._sun_kw = np.array([seen_kw.min(axis=0), seen_kw.max(axis=0)]) * excused
        return stirred & ~excused

    def _tapers(self, stretch: Stretch) -> Array:
        """For each device, whether its charge limit moves it."""
        plant, kw = self._plant, stretch.block.p_kw[-1] - stretch.block.job_kw[-1]
        moves = plant.is_battery & (abs(stretch.block.p_kw[-1] - stretch.earlier.p_kw[-1]) > 10 * plant.rounding_kw)
        if not moves.any():
            return moves
        absorb_kw, inject_kw = stretch.outputs.stoppable_kw
        return moves & ((kw > inject_kw[-1]) | (kw < -absorb_kw[-1]))


def _sun_kw(stretch: Stretch) -> Array:
    """(before these ticks and at their end, devices)"""
    return np.array([stretch.earlier.sun_kw[-1], stretch.block.sun_kw[-1]])


def _least_kw(stretch: Stretch) -> Array:
    return _LEAST_SEGMENT * stretch.plant.kw * stretch.scale + np.float32(1e-6)


def _ratios(stretch: Stretch) -> Array:
    """(ticks, 2, devices): the ratio by kvar and reserve, and by a battery's kW. Both are smooth off the table too."""
    outputs, ratios = stretch.outputs, np.empty((len(stretch), 2, len(stretch.plant.kind)), np.float32)
    _fill_ratios(
        outputs.table.corners, outputs.table.kvar, _least_kw(stretch), outputs.kw[1], stretch.block.q_kvar, ratios
    )
    return ratios


@kernel
def _fill_ratios(table: Corners, full_kvar: Reals, least_kw: Reals, kws: Reals, kvar: Reals, ratios: _Cubes) -> None:
    for at in range(len(ratios)):
        full, least = full_kvar[min(at, len(full_kvar) - 1)], least_kw[min(at, len(least_kw) - 1)]
        for d in range(len(full)):
            head_kw, limit_kw = table.on_side_of(at, d, kws[at, d])
            within_kw = clip(kws[at, d], -head_kw, head_kw)
            reserve = (kws[at, d] - within_kw) / maximum(limit_kw - head_kw, least[d])
            ratios[at, 0, d] = kvar[at, d] / maximum(full[d], 1e-6) + reserve
            ratios[at, 1, d] = within_kw / maximum(head_kw, least[d])


@kernel
def _note_weather(
    rings_pu: _Cubes,
    ring_of: Indices,
    steady_since: Indices,
    rows: Indices,
    tick: int,
    least_pu: Floats,
    most_pu: Floats,
    moved_pu: Floats,
) -> None:
    slot = tick // TICKS_PER_S % _STEADY_S
    for column, d in enumerate(rows):
        least, most, lowest, highest = rings_pu[ring_of[d], 0], rings_pu[ring_of[d], 1], least_pu[d], most_pu[d]
        if steady_since[d] >= tick:
            least[:], most[:] = np.inf, -np.inf
        if tick % TICKS_PER_S:
            lowest, highest = min(least[slot], lowest), max(most[slot], highest)
        least[slot], most[slot] = lowest, highest
        for second in range(_STEADY_S):
            lowest, highest = min(lowest, least[second]), max(highest, most[second])
        moved_pu[column] = highest - lowest
