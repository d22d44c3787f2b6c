"""Groups: the running, enrolled devices of one zone that reach each other by radio, both ways."""

from dataclasses import dataclass

import numpy as np
import pandas as pd
from scipy import sparse
from scipy.sparse.csgraph import connected_components

from .churn import Churn
from .world import ticks


@dataclass
class Era:
    """Rows of a stretch in which no group changes."""

    start: int
    end: int
    label: np.ndarray  # of each device's group; -1 outside any
    formed: np.ndarray  # the row since which each device's group has had these members
    _nearest: np.ndarray | None = None

    def nearest_member(self, world):
        if self._nearest is None:
            self._nearest = world.nearest_in_zone(self.label >= 0)
        return self._nearest

    def groups(self):
        members = np.flatnonzero(self.label >= 0)
        members = members[np.argsort(self.label[members], kind="stable")]
        return np.split(members, np.flatnonzero(np.diff(self.label[members])) + 1) if len(members) else []


def links_up(world, cuts, sender, hearer):
    up = np.ones(len(sender), bool)
    for event in cuts:
        hit = world.selected(event)[1]
        if event["kind"] == "heal":
            up[:] = True
        elif event["kind"] == "silence":
            up &= ~(hit[sender] | hit[hearer])
        else:
            up &= ~(hit[sender] & ~hit[hearer] if event.get("one_way") else hit[sender] != hit[hearer])
    return up


def eras(s):
    """Any running radio relays, enrolled or not, but for a regulator's."""
    world, count = s.world, len(s.world.devices)
    a, b = (world.devices.index.get_indexer(world.links[end]) for end in "ab")
    sender, hearer = np.r_[a, b], np.r_[b, a]
    relays = ~(world.is_kind("switch")[sender] | world.is_kind("switch")[hearer])
    sender, hearer = sender[relays], hearer[relays]
    zone = pd.factorize(world.devices.zone)[0]
    member, cuts = s.running & s.enrolled & ~world.is_kind("switch"), world.of_kind("partition", "silence", "heal")
    moments = [ticks(event["at_s"]) for event in cuts]
    changes = (member[1:] != member[:-1]) | (s.running[1:] != s.running[:-1])
    changes = np.r_[True, changes.any(axis=1)] | np.isin(s.tick, moments)
    churn, found = Churn(world, sender, hearer), []
    for row in np.flatnonzero(changes | churn.happens):
        now = s.tick[row]
        if changes[row]:
            uncut = links_up(world, [event for event in cuts if ticks(event["at_s"]) <= now], sender, hearer)
            uncut &= s.running[row, sender] & s.running[row, hearer]
        up = uncut & ~churn.down(now) if churn.happens else uncut
        radio = sparse.csr_matrix((np.ones(up.sum()), (sender[up], hearer[up])), shape=(count, count))
        piece = connected_components(radio, connection="strong")[1]
        label = np.where(member[row], pd.factorize(piece * (zone.max() + 1) + zone)[0], -1)
        formed = np.full(count, row)
        if found:
            if not changes[row] and np.array_equal(label, found[-1].label):
                continue
            found[-1].end = row
            formed = np.where(same_members(found[-1].label, label), found[-1].formed, formed)
        found.append(Era(row, len(s.tick), label, formed))
    return found


def same_members(old, new):
    def size(label):
        _, index, counts = np.unique(label, return_inverse=True, return_counts=True)
        return counts[index]

    both = size((old + 1) * (len(new) + 1) + new + 1)
    return (old >= 0) & (new >= 0) & (both == size(old)) & (both == size(new))
