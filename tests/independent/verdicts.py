"""What was checked, and what was found, for each promise."""

from collections import Counter
from dataclasses import dataclass, field

import numpy as np

SIX_PROMISES = ["safety", "voltage", "fairness", "durability", "fallback", "harm"]
PROMISES = [*SIX_PROMISES, "idempotence", "epochs", "orders", "limits", "switches", "keys", "gateways", "cells"]
PROMISES += ["physics", "operation", "timing"]


@dataclass
class Verdicts:
    cases: Counter = field(default_factory=Counter)  # by (promise, rule)
    breaches: dict = field(default_factory=dict)  # (promise, rule) -> [count, the first in words]
    most: dict = field(default_factory=dict)
    sums: Counter = field(default_factory=Counter)
    excused: Counter = field(default_factory=Counter)  # group-ticks out of band, by their right verdict
    unproven: dict = field(default_factory=dict)  # promise -> why

    def expect(self, promise, rule, holds, words=""):
        self.cases[promise, rule] += 1
        if not holds:
            self.breach(promise, rule, 1, words)

    def forbid(self, promise, rule, stretch, wrong, among=True, names=None, **shown):
        """Judges arrays of ticks by devices, or by `names`. Only the places in `among` count."""
        among = np.broadcast_to(among, wrong.shape)
        self.cases[promise, rule] += int(np.count_nonzero(among))
        wrong = wrong & among
        if wrong.any():
            row, column = np.unravel_index(wrong.argmax(), wrong.shape)
            name = (stretch.world.devices.index if names is None else names)[column]
            values = "".join(f", {k} {np.broadcast_to(v, wrong.shape)[row, column]:.6g}" for k, v in shown.items())
            self.breach(promise, rule, int(wrong.sum()), f"{name} at {stretch.tick[row] / 10} s{values}")

    def breach(self, promise, rule, count, words):
        self.breaches.setdefault((promise, rule), [0, words])[0] += count

    def note_most(self, name, value):
        self.most[name] = max(self.most.get(name, value), value)

    def add(self, other):
        self.cases.update(other.cases)
        self.sums.update(other.sums)
        self.excused.update(other.excused)
        self.unproven |= other.unproven
        for key, (count, words) in other.breaches.items():
            self.breach(*key, count, words)
        for name, value in other.most.items():
            self.note_most(name, value)
        return self

    def state(self, promise):
        broken = any(key[0] == promise for key in self.breaches)
        if promise in self.unproven:
            return "UNPROVEN, with breaches" if broken else "UNPROVEN"
        if broken:
            return "BROKEN"
        if promise == "voltage" and self.excused.total():
            return "excused"
        return "kept" if self.count(promise) else "not exercised"

    def count(self, promise):
        return sum(count for key, count in self.cases.items() if key[0] == promise)

    def breach_lines(self):
        return [
            f"{promise}: {rule}: {n:,} times, first {words}" for (promise, rule), (n, words) in self.breaches.items()
        ]
