"""An inverter on its standby curve: it was rightly given one, keeps to it, and never pushes away from 1.0 pu."""

from typing import Annotated, NamedTuple

import numpy as np

from fairvolt.array_types import DoubleTable, IndexTable
from fairvolt.audit.fairness.ratio_table import VAR_SHARE
from fairvolt.audit.physics.plant import Plant, Ratings
from fairvolt.audit.results.tally import Tally
from fairvolt.audit.stream.columns import Reals, Truths
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.compiled import Doubles, Indices, array_of, clip, double, kernel, maximum, single
from fairvolt.grid import hardware
from fairvolt.grid.sensors import fixed_errors_pu
from fairvolt.signals import CURVE, CURVE_STEP_PU
from fairvolt.units import TICK_S, Array

# IEEE 1547-2018, 5.3.3, in the record's units.
_LIMITS = {"dead_band": (0, 30), "slope": (20, 180), "percent": (0, 44), "response_ticks": (10, 900)}
_WAYS = np.array([[1.0], [-1.0]])  # injecting and absorbing
_SET_POINT_SLACK, _OUTPUT_SLACK = 0.001, 0.005  # of kva
_LAGS_TO_FADE = 6


def check_curves(stretch: Stretch, tally: Tally) -> None:
    """Only a running controller sets a curve, only in an inverter that takes one, and only as the standard allows."""
    plant, block = stretch.plant, stretch.block
    if not (stretch.follows_break or "curve" in stretch.changes):
        return
    curve, held = np.ascontiguousarray(block.curve).view(CURVE), block.curve != 0
    unlawful = np.zeros(held.shape, bool)
    for name, (least, most) in _LIMITS.items():
        unlawful |= np.atleast_3d((curve[name] < least) | (curve[name] > most)).any(axis=2)
    unasked = (block.curve != stretch.before("curve")) & ~block.running & ~stretch.grid_restarts[:, None]
    for wrong, detail in (
        (held & ~hardware.takes_curve(plant.scenario), "it holds a standby curve, and its inverter takes none"),
        (held & unlawful, "its standby curve is outside the ranges of IEEE 1547"),
        (unasked, "its standby curve changed while its controller was not running"),
    ):
        tally.flag("wrong curve", wrong, plant.scenario, stretch.first_tick, lambda *_, text=detail: text)


class Following:
    """Each set-point must close in on its curve as fast as the response time, a change of mode and the ramp allow."""

    def __init__(self, plant: Plant, safety: Tally, fallback: Tally) -> None:
        self._plant, self._safety, self._fallback = plant, safety, fallback
        count, self._errors_pu = len(plant.kind), fixed_errors_pu(plant.scenario)
        self._follows = -np.expm1(-TICK_S / np.maximum(plant.own_lag_s.astype(float), 1e-9))
        self._fading_ticks = plant.delay_ticks + _LAGS_TO_FADE * plant.own_lag_s / TICK_S + 1
        self._standby_ticks = np.zeros(count, np.int64)
        # Both are (injecting and absorbing, devices).
        self._lagged_kvar = np.zeros((2, count))  # the most that its set-points so far can leave of the output
        self._unasked_ticks = np.zeros((2, count), np.int64)  # since its set-point last went that way

    def feed(self, stretch: Stretch) -> None:
        plant, block = self._plant, stretch.block
        if not (stretch.any_on_standby or (plant.has_own_curves and (stretch.on_own_settings & block.enrolled).any())):
            self._standby_ticks[:] = 0
            return
        # A standby curve that is set while the inverter follows its own goes on from there, so both are followed.
        on_a_curve = stretch.on_standby | stretch.on_own_settings & block.enrolled
        self._standby_ticks *= on_a_curve.any(axis=0)
        rows = np.flatnonzero(on_a_curve.any(axis=0))
        self._fallback.exercised |= bool(block.cmd_kvar[stretch.on_standby].any())
        # A faulty sensor misleads the curve too, so either voltage will do.
        felt_pu = stretch.before("v_pu") + self._errors_pu
        seen_pu = np.array([felt_pu[:, rows], stretch.before("read_pu")[:, rows]], float)
        seen_pu = np.stack([np.fmin(*seen_pu), np.fmax(*seen_pu)], axis=1)
        strays, lingers = self._judge(stretch, on_a_curve, rows, seen_pu) & stretch.on_standby[:, None, rows]
        pushes_away = (strays & (_WAYS * block.cmd_kvar[:, None, rows] > 0)) | lingers
        pushes_away &= _WAYS * (seen_pu - 1) > 0
        pushes_away &= ~plant.off_grid[rows]

        def detail(at: int, column: int) -> str:
            cell = at, rows[column]
            return (
                f"on its standby curve at {block.v_pu[cell]:.4f} pu, it aims for {block.cmd_kvar[cell]:.3f} kvar"
                f" and gives {block.q_kvar[cell]:.3f}"
            )

        self._safety.flag("off its curve", strays.any(axis=1), plant.scenario, stretch.first_tick, detail, rows)
        self._fallback.flag("pushes away", pushes_away.any(axis=1), plant.scenario, stretch.first_tick, detail, rows)

    def _judge(self, stretch: Stretch, on_a_curve: Array, rows: Array, seen_pu: Array) -> Array:
        """Each (ticks, ways, rows): whether the set-point is too far that way, and whether the output is."""
        plant, block, follows = self._plant, stretch.block, self._follows[rows]
        curve, kva = np.ascontiguousarray(block.curve[:, rows]).view(CURVE), plant.kva[rows] * block.scale[:, rows]
        wanted = _WAYS * _curve_share(curve, seen_pu) * kva[:, None]
        # One that has tripped aims for nothing, and a cut may be obeyed before the record shows it.
        may_idle = (block.service[:, rows] != 0) | (stretch.standing.asked_at[rows] >= 0)
        wanted = np.where(may_idle[:, None], np.maximum(wanted, 0), wanted)
        closes = np.minimum(1 - 0.1 ** (1 / np.maximum(curve["response_ticks"], 1)), follows)
        afresh = stretch.grid_restarts | (stretch.follows_break & (stretch.ticks == stretch.first_tick))
        afresh = afresh[:, None] | stretch.loses_command
        swaps = (block.curve != 0) != (stretch.before("curve") != 0)
        shown = _Shown(on_a_curve, afresh, swaps, block.scale, block.cmd_kvar, stretch.before("cmd_kvar"), block.q_kvar)
        own = _Followers(self._follows, self._fading_ticks, self._standby_ticks, self._lagged_kvar, self._unasked_ticks)
        aims, wrong = (
            (np.ascontiguousarray(each, float) for each in (wanted, closes)),
            np.zeros((2, *wanted.shape), bool),
        )
        _follow(
            own,
            plant.ratings,
            shown,
            rows,
            _Aims._make([*aims, plant.scenario.inverters.mode_change_s / 0.9 / TICK_S]),
            wrong,
        )
        return wrong


class _Followers(NamedTuple):
    follows: Doubles
    fading_ticks: Doubles
    standby_ticks: Indices
    lagged_kvar: DoubleTable
    unasked_ticks: IndexTable


class _Shown(NamedTuple):
    on_standby: Truths
    afresh: Truths  # nothing is known of the tick before
    swaps: Truths  # its own curve for a standby curve, which is a change of mode too
    scale: Reals
    cmd_kvar: Reals
    last_cmd_kvar: Reals
    q_kvar: Reals


class _Aims(NamedTuple):
    """Their last axis has the rows that are judged."""

    wanted_kvar: Annotated[Array, array_of(float, 3)]
    closes: DoubleTable  # the share of its way that the output goes in a tick
    mode_change_ticks: float


@kernel
def _follow(
    own: _Followers,
    ratings: Ratings,
    shown: _Shown,
    rows: Indices,
    aims: _Aims,
    wrong: Annotated[Array, array_of(bool, 4)],
) -> None:
    for at, afresh in enumerate(shown.afresh):
        for column, d in enumerate(rows):
            on_standby, kva = shown.on_standby[at, d], ratings.kva[d] * shown.scale[at, d]
            own.standby_ticks[d] = ticks = (
                1 if afresh[d] or shown.swaps[at, d] else own.standby_ticks[d] + 1
            ) * on_standby
            full_kvar = VAR_SHARE * kva
            pace = (
                full_kvar / single(max(aims.mode_change_ticks, 1e-9)) if ticks < aims.mode_change_ticks + 1 else np.inf
            )
            for side in range(2):
                if afresh[d]:
                    own.lagged_kvar[side, d], own.unasked_ticks[side, d] = full_kvar, 0
                    continue
                way, wanted = double(1 - 2 * side), aims.wanted_kvar[at, side, column]
                new, held = way * shown.cmd_kvar[at, d], clip(way * shown.last_cmd_kvar[at, d], -full_kvar, full_kvar)
                lagged = held if ticks == 1 else clip(own.lagged_kvar[side, d], -full_kvar, full_kvar)
                slowest = lagged + maximum(aims.closes[at, column] * (wanted - lagged), -pace) / own.follows[d]
                most = maximum(maximum(slowest, wanted), held - ratings.step_kw[d])
                unasked = (own.unasked_ticks[side, d] + 1) * (on_standby & (new <= _SET_POINT_SLACK * kva))
                gives = way * shown.q_kvar[at, d] > _OUTPUT_SLACK * maximum(kva, ratings.kva[d])
                wrong[0, at, side, column] = on_standby & (new > most + _SET_POINT_SLACK * ratings.kva[d])
                wrong[1, at, side, column] = gives & (unasked > own.fading_ticks[d])
                own.lagged_kvar[side, d], own.unasked_ticks[side, d] = lagged + own.follows[d] * (new - lagged), unasked


def _curve_share(curve: Array, v_pu: Array) -> Array:
    """The share of its kva that each curve (ticks, devices) injects at the voltages (ticks, any, devices)."""
    share = np.zeros(v_pu.shape)
    for side, way in enumerate(_WAYS):
        dead_band, slope, percent = (curve[name][:, None, :, side] for name in ("dead_band", "slope", "percent"))
        past = way * (1 - v_pu) / CURVE_STEP_PU - dead_band
        share += way * np.clip(past / np.maximum(slope, 1), 0, 1) * percent / 100
    return share
