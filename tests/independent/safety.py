"""Promise 1: rating, ramp, expiry and charge."""

import numpy as np

from .inverters import output_at
from .recording import LIFE_TICKS, before, last_true
from .world import ticks

SOC_ROUNDING = 2e-7


def outside_rating(s, kw, kvar, scale, as_command):
    most_kva, most_kw = (s.world.column(name) * scale + s.rounding_kw for name in ("kva", "kw"))
    most_kw = np.where(s.solar, most_kw * s.brightest_sun, most_kw)  # a roof's `kw` is what it gives in a sun of 1
    inside = (abs(kvar) <= 0.44 * most_kva) & (abs(kw) <= most_kw)
    if as_command:  # a solar command is minus the kW curtailed
        return ~(inside & np.where(s.solar, kw <= s.rounding_kw, np.hypot(kw, kvar) <= most_kva))
    return ~(inside & (np.hypot(kw, kvar) <= most_kva))


def judge_safety(s, verdicts):
    shown = {"cmd_kw": s.cmd_kw, "cmd_kvar": s.cmd_kvar, "scale": s.scale}
    verdicts.forbid(
        "safety", "command inside the rating", s, outside_rating(s, s.cmd_kw, s.cmd_kvar, s.scale, True), **shown
    )
    largest = np.maximum(np.maximum.accumulate(s.scale), 1)
    outside = outside_rating(s, s.p_kw, s.q_kvar, largest, as_command=False)
    verdicts.forbid("safety", "output inside the largest rating so far", s, outside, p_kw=s.p_kw, q_kvar=s.q_kvar)
    judge_ramp(s, verdicts)
    judge_charge(s, verdicts)


def judge_ramp(s, verdicts):
    rows = np.arange(len(s.tick), dtype=np.int32)[:, None]
    previous = before(last_true(s.accepted), -1)
    restarted = s.accepted & (s.epoch != before(s.epoch))
    waited = np.where(s.accepted & (previous >= 0), rows - previous, 1)
    row, column = np.nonzero(restarted)
    age = (
        s.command_age_ticks[row, column].astype(int)
        + np.broadcast_to(ticks(s.world.inverters("poll_s")), s.step_kw.shape)[column]
        - 1
    )
    answered = [row - np.minimum(back, age) for back in range(1, age.max(initial=1) + 1)]
    in_hole = np.zeros_like(restarted)
    in_hole[row, column] = (row < age) & (s.tick[0] > 0)
    for name, command, output in ("kW", s.cmd_kw, s.lagged_kw), ("kvar", s.cmd_kvar, s.lagged_kvar):
        moved = abs(command - before(command))
        allowed = s.step_kw * waited + s.rounding_kw
        verdicts.forbid("safety", "ramp", s, ~(moved <= allowed), ~restarted, **{name: moved}, allowed=allowed)

        # The output may be that of the measurement answered, or any since.
        beyond = np.zeros(command.shape, np.float32)
        seen = [output_at(s, output, earlier, column) for earlier in answered]
        beyond[row, column] = abs(np.array(seen) - command[row, column]).min(axis=0) - s.step_kw[column]
        wrong = ~(beyond <= s.rounding_kw)
        for how, due in ("", restarted & ~in_hole), (", as estimated in a hole of the record", in_hole):
            verdicts.forbid("safety", f"ramp from the output after a restart{how}", s, wrong, due, **{name: beyond})

        expired = (s.command_age_ticks > LIFE_TICKS) & (rows > 0) & ~(s.on_standby & (name == "kvar")) & ~s.on_own_curve
        wrong = abs(command) > np.maximum(abs(before(command)) - s.step_kw, 0) + s.rounding_kw
        verdicts.forbid("safety", "an expired command ramps to neutral", s, wrong, expired, **{name: command})


def judge_charge(s, verdicts):
    floor, ceiling, opening = (s.world.column(name) for name in ("soc_min", "soc_max", "soc"))
    soc = np.where(s.listed, s.soc, opening)
    least = np.minimum(floor, np.maximum(np.maximum.accumulate(soc), opening if s.tick[0] == 0 else 0))
    most = np.maximum(ceiling, np.minimum(np.minimum.accumulate(soc), opening if s.tick[0] == 0 else 1))
    inside = (soc >= least - SOC_ROUNDING) & (soc <= most + SOC_ROUNDING)
    verdicts.forbid("safety", "charge inside its range", s, ~inside, s.battery, soc=soc)
