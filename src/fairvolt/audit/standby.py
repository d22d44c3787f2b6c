"""An inverter on its standby curve: it was rightly given one, keeps to it, and never pushes away from 1.0 pu."""

import numpy as np

from fairvolt.audit.plant import Plant
from fairvolt.audit.ratio_table import VAR_SHARE
from fairvolt.audit.stretch import Stretch
from fairvolt.audit.tally import Tally
from fairvolt.grid import hardware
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
    if not (stretch.follows_break or stretch.changed("curve").any()):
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
        count = len(plant.kind)
        self._follows = -np.expm1(-TICK_S / np.maximum(plant.own_lag_s.astype(float), 1e-9))
        self._standby_ticks = np.zeros(count, np.int64)
        # Both are (injecting and absorbing, devices).
        self._lagged_kvar = np.zeros((2, count))  # the most that its set-points so far can leave of the output
        self._unasked_ticks = np.zeros((2, count), np.int64)  # since its set-point last went that way

    def feed(self, stretch: Stretch) -> None:
        on_standby = stretch.on_standby.any(axis=0)
        self._standby_ticks *= on_standby
        if not len(rows := np.flatnonzero(on_standby)):
            return
        plant, block = self._plant, stretch.block
        self._fallback.exercised |= bool(block.cmd_kvar[stretch.on_standby].any())
        # A faulty sensor misleads the curve too, so either voltage will do.
        seen_pu = np.array([stretch.before(name)[:, rows] for name in ("v_pu", "read_pu")], float)
        seen_pu = np.stack([np.fmin(*seen_pu), np.fmax(*seen_pu)], axis=1)
        strays, lingers = self._judge(stretch, rows, seen_pu)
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

    def _judge(self, stretch: Stretch, rows: Array, seen_pu: Array) -> Array:
        """Each (ticks, ways, rows): whether the set-point is too far that way, and whether the output is."""
        plant, block, follows = self._plant, stretch.block, self._follows[rows]
        curve, kva = np.ascontiguousarray(block.curve[:, rows]).view(CURVE), plant.kva[rows] * block.scale[:, rows]
        wanted = _WAYS * _curve_share(curve, seen_pu) * kva[:, None]
        # One that has tripped aims for nothing, and a cut may be obeyed before the record shows it.
        may_idle = (block.service[:, rows] != 0) | (stretch.standing.asked_at[rows] >= 0)
        wanted = np.where(may_idle[:, None], np.maximum(wanted, 0), wanted)
        closes = np.minimum(1 - 0.1 ** (1 / np.maximum(curve["response_ticks"], 1)), follows)
        new, old, output = (
            _WAYS * column[:, None, rows] for column in (block.cmd_kvar, stretch.before("cmd_kvar"), block.q_kvar)
        )
        mode_change_ticks = plant.scenario.inverters.mode_change_s / 0.9 / TICK_S
        fading_ticks = plant.delay_ticks[rows] + _LAGS_TO_FADE * plant.own_lag_s[rows] / TICK_S + 1
        ticks, lagged, unasked = self._standby_ticks[rows], self._lagged_kvar[:, rows], self._unasked_ticks[:, rows]
        wrong = np.zeros((2, *wanted.shape), bool)
        for at, on_standby in enumerate(stretch.on_standby[:, rows]):
            ticks, full_kvar = (ticks + 1) * on_standby, VAR_SHARE * kva[at]
            if stretch.grid_restarts[at] or (stretch.follows_break and not at):
                ticks, lagged, unasked = 1 * on_standby, np.array([full_kvar, full_kvar]), 0 * unasked
                continue
            held = old[at].clip(-full_kvar, full_kvar)
            lagged = np.where(ticks == 1, held, lagged.clip(-full_kvar, full_kvar))
            pace = np.where(ticks < mode_change_ticks + 1, full_kvar / max(mode_change_ticks, 1e-9), np.inf)
            slowest = lagged + np.maximum(closes[at] * (wanted[at] - lagged), -pace) / follows
            most = np.maximum(np.maximum(slowest, wanted[at]), held - plant.step_kw[rows])
            unasked = (unasked + 1) * (on_standby & (new[at] <= _SET_POINT_SLACK * kva[at]))
            wrong[0, at] = on_standby & (new[at] > most + _SET_POINT_SLACK * plant.kva[rows])
            gives = output[at] > _OUTPUT_SLACK * np.maximum(kva[at], plant.kva[rows])
            wrong[1, at] = gives & (unasked > fading_ticks)
            lagged = lagged + follows * (new[at] - lagged)
        self._standby_ticks[rows], self._lagged_kvar[:, rows], self._unasked_ticks[:, rows] = ticks, lagged, unasked
        return wrong


def _curve_share(curve: Array, v_pu: Array) -> Array:
    """The share of its kva that each curve (ticks, devices) injects at the voltages (ticks, any, devices)."""
    share = np.zeros(v_pu.shape)
    for side, way in enumerate(_WAYS):
        dead_band, slope, percent = (curve[name][:, None, :, side] for name in ("dead_band", "slope", "percent"))
        past = way * (1 - v_pu) / CURVE_STEP_PU - dead_band
        share += way * np.clip(past / np.maximum(slope, 1), 0, 1) * percent / 100
    return share
