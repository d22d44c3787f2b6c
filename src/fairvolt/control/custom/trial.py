"""A few ticks of a user's rule on a tiny fleet, so that a plain mistake is named before any run begins."""

import traceback
from collections.abc import Iterator

import numpy as np

from fairvolt.control.batch.rows import RowState
from fairvolt.control.rule import Decision, Heard, Lanes, Rule, View
from fairvolt.control.settings import blank_settings
from fairvolt.errors import InputError
from fairvolt.table import reach
from fairvolt.units import SOLAR, TICK_S

_LANES = 7
_TICKS = 3
_DEVICE = {"kind": SOLAR, "enrolled": 1, "kva": 5, "kw": 5, "ramp_kw_s": 1, "swing_pu": 0.02, "hops": 3, "hop_s": 0.2}


def try_rule(rule: type[Rule], name: str) -> None:
    try:
        with np.errstate(all="ignore"):
            problem = next(_problems(rule), None)
    except Exception as error:  # a user's rule may raise anything
        where = traceback.extract_tb(error.__traceback__)[-1]
        problem = f"{type(error).__name__}: {error} ({where.filename}, line {where.lineno})"
    if problem:
        raise InputError(f"control rule {name} fails on {_LANES} solar devices at 1.0 pu: {problem}")


def _problems(rule: type[Rule]) -> Iterator[str]:
    settings, ids = blank_settings(_LANES), np.arange(_LANES, dtype=np.uint32)
    settings["id"] = ids
    for field, value in _DEVICE.items():
        settings[field] = value
    ring = np.sort(np.c_[np.roll(ids, 1), np.roll(ids, -1)], axis=1)
    yes, ones, zeros = np.ones(_LANES, bool), np.ones(_LANES, np.float32), np.zeros(_LANES, np.float32)
    table = reach(settings["kind"], settings["kva"], settings["kw"], zeros, zeros, settings["kw"])
    instance = rule(Lanes(settings, ring, yes))
    heard = Heard(np.empty(0, np.intp), np.empty(0, rule.frame_type()))
    for tick in range(_TICKS):
        now_s = np.full(_LANES, tick * TICK_S)
        view = View(now_s, ones.copy(), yes, zeros, ones, zeros, table, resuming=~yes)
        decision = instance.step(view, heard)
        if not isinstance(decision, Decision):
            yield "`step` must return a Decision"
        for field in ("ratio", "why"):
            if getattr(getattr(decision, field), "shape", None) != (_LANES,):
                yield f"the decision's `{field}` must be an array with an entry for each lane"
        if len(decision.senders) != (0 if decision.frames is None else len(decision.frames)):
            yield "the decision needs one sender for each frame"
        instance.power(view, decision)
    yield from _misshapen(instance)


def _misshapen(state: RowState) -> Iterator[str]:
    for name, value in vars(state).items():
        if isinstance(value, RowState):
            yield from _misshapen(value)
        elif isinstance(value, np.ndarray) and value.shape[:1] != (_LANES,):
            yield f"the array `{name}` must have an entry for each lane; keep constants on the class"
