"""Each call of a kernel of control runs twice from the same memory: uncompiled, and as machine code."""

import random
from collections import Counter
from contextlib import ExitStack, contextmanager
from unittest.mock import patch

import numpy as np

from fairvolt.compiled import Column, Lane, functions
from fairvolt.compiled.lanes import layout
from fairvolt.compiled.uncompiled.functions import kernel

ON_A_BOX = ("fairvolt.control", "fairvolt.chance", "fairvolt.radio.log", "fairvolt.host.zone_figures")


class Differences:
    def __init__(self):
        self.calls, self.unlike, self.worst = Counter(), Counter(), {}

    @np.errstate(invalid="ignore")
    def note(self, name, ours, theirs):
        """A real's difference counts as a share of its size, or of a thousandth. Any other difference is infinite."""
        ours, theirs = np.asarray(ours), np.asarray(theirs)
        for field in ours.dtype.names or ():
            self.note(f"{name}.{field}", ours[field], theirs[field])
        if ours.dtype.names or np.array_equal(ours, theirs, equal_nan=ours.dtype.kind == "f"):
            return
        error = np.inf
        if ours.dtype.kind == "f":
            differs = (ours != theirs) & ~(np.isnan(ours) & np.isnan(theirs))
            shares = abs(ours[differs] - theirs[differs]) / np.maximum(abs(theirs[differs]), 1e-3)
            error = float(np.nan_to_num(shares, nan=np.inf).max())
        self.unlike[name] += 1
        self.worst[name] = max(self.worst.get(name, 0), error)


def _memory(values):
    for value in values:
        if isinstance(value, tuple):
            yield from _memory(value)
        elif isinstance(value, Lane):
            yield value._place.storage
        elif isinstance(value, np.ndarray) and value.flags.writeable:
            yield value


def _fields(value, name):
    if isinstance(value, tuple):
        for at, each in enumerate(value):
            yield from _fields(each, f"{name}.{at}")
    elif isinstance(value, Lane):
        for field in layout(type(value)).fields:
            yield from _fields(getattr(value, field), f"{name}.{field}")
    elif isinstance(value, Column | np.ndarray):
        yield name, np.array(value)


def _twice(compiled, found, share):
    name, entry, uncompiled = compiled.py_func.__qualname__, compiled._entry, kernel(compiled.py_func)

    dice = random.Random(0)

    def call(*values):
        if name in found.calls and dice.random() >= share:
            return entry(*values)
        memory = list({id(each): each for each in _memory(values)}.values())

        def copies():
            return [each.view(f"V{each.itemsize}").copy() for each in memory]

        def put_back(saved):
            for each, was in zip(memory, saved, strict=True):
                each.view(was.dtype)[...] = was

        before, result, after = copies(), uncompiled(*values), copies()
        put_back(before)
        true_result, true_after = entry(*values), copies()
        found.calls[name] += 1
        if result != true_result:
            found.note(name, result, true_result)
        if any(ours.tobytes() != theirs.tobytes() for ours, theirs in zip(after, true_after, strict=True)):
            theirs = dict(_fields(values, name))
            put_back(after)
            for field, ours in _fields(values, name):
                found.note(field, ours, theirs[field])
            put_back(true_after)
        return true_result

    return call


@contextmanager
def both_ways(share=1.0):
    """For that `share` of the calls. The run goes on from the machine code's results, so errors do not add up."""
    found = Differences()
    with ExitStack() as patches:
        for each in functions._kernels:
            if each.py_func.__module__.startswith(ON_A_BOX):
                patches.enter_context(patch.dict(vars(each), _entry=_twice(each, found, share)))
        yield found
