"""Seeded fault schedules in which the witnesses' own disks are empty or old, on pairs, lines, stars and meshes."""

import random
from collections import Counter

from drill_agents import Street, copy_of
from rigs.drills.agent_schedules import AgentSchedule

SHAPES = {
    "pair": (2, [(0, 1)]),
    "line of 3": (3, [(0, 1), (1, 2)]),
    "line of 5": (5, [(0, 1), (1, 2), (2, 3), (3, 4)]),
    "star": (5, [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2)]),
    **{f"mesh of {count}": (count, None) for count in (3, 4, 5, 6)},
}


class WitnessSchedule(AgentSchedule):
    """Three episodes, with requests and lesser faults throughout. Each begins once every box answers again."""

    def __init__(self, seed, shape=None):
        self.random = pick = random.Random(f"witnesses {seed}")
        shape = shape or pick.choice(("pair", "mesh of 4", *SHAPES))
        count, links = SHAPES[shape]
        self.done = Counter([shape])
        self.street = street = Street(count, loss=pick.choice((0, 0.2, 0.2, 0.4)), seed=seed, links=links)
        self.fragile = None  # no lesser fault takes a disk
        self.owner = pick.randrange(count)
        self.witnesses = street.neighbors[self.owner]
        self.changed = sorted({self.owner, pick.choice(self.witnesses)})
        self.old_disks = [[copy_of(street.disks[device], device)] for device in street.devices]

    def run(self):
        street, pick = self.street, self.random
        for device in self.changed:
            street.order(device, "engage")
        for _ in range(3):
            self._settle()
            for device in street.devices:
                self.old_disks[device].append(copy_of(street.disks[device], device))
            for action in (self._order, self._order, self._repeat):
                street.after(pick.randint(1, 150), action)
            pick.choice((self._lose_disks_in_turn, self._lose_two_in_a_power_cut, self._forget_a_replacement))()
            street.run(15)
            for _ in range(2):
                self._strike()
            street.run(9)
        return self._finish()

    def _may_ask_for_a_restart(self, device):
        return True

    def _bad_disk(self, device, state=None):
        state = state or self.random.choice(("empty", "old"))
        self.done[f"{state} disk"] += 1
        return copy_of(
            self.old_disks[device][0] if state == "empty" else self.random.choice(self.old_disks[device][1:]), device
        )

    def _cut(self):
        self.street.order(self.owner, "capacity", scale=0.8)
        self._wait_for(lambda: not self.street.errands[self.owner])

    def _lose_disks_in_turn(self):
        """Each as soon as the box before answers."""
        street = self.street
        self._cut()
        turn = self.random.sample(self.witnesses, len(self.witnesses))
        for device in (*turn, self.owner, turn[0]):
            street.kill(device, self._bad_disk(device), self.random.choice((1, 1, 30)))
            self._wait_for(lambda: device in street.serving and "version" in street.status(device))  # noqa: B023
        self.done["disks lost in turn"] += 1

    def _miss_the_next_change(self):
        """As many witnesses as can. Returns those that will have it."""
        shuffled = self.random.sample(self.witnesses, len(self.witnesses))
        spared = (len(shuffled) - 1) // 2
        self.street.broken_links = [{self.owner, witness} for witness in shuffled[:spared]]
        return shuffled[spared:]

    def _lose_two_in_a_power_cut(self):
        """The owner's and a holder's. The other holders come back last."""
        street, pick = self.street, self.random
        unlucky, *late = self._miss_the_next_change()
        self._cut()
        # Two disks may go only if a third has the record. So the holder must have another neighbor for its own.
        struck = (
            [self.owner, unlucky]
            if late and len(street.neighbors[unlucky]) > 1
            else [pick.choice((self.owner, unlucky))]
        )
        street.broken_links = []
        for device in street.devices:
            if device in (self.owner, unlucky, *late) or pick.random() < 0.5:
                disk = self._bad_disk(device) if device in struck else "kept"
                street.kill(device, disk, 130 if device in late else pick.randint(1, 20))
        self.done[f"power cut, {len(struck)} disks bad"] += 1

    def _forget_a_replacement(self):
        """A replacement makes a change and goes down. A holder's disk goes bad, and the earlier box comes back."""
        street, pick, owner = self.street, self.random, self.owner
        street.run(5)
        self._settle()
        unlucky, *others = self._miss_the_next_change()
        # With one neighbor, a running twin or an old disk looks just like a plain restart of that neighbor.
        is_frozen = not others or pick.random() < 0.5
        old = street.serving[owner]
        old.frozen = is_frozen
        street.silent.add(old)
        street.replace_box(owner, self._bad_disk(owner))
        if not is_frozen:
            street.order(owner, "release")
        self._cut()
        street.kill(owner)
        street.kill(unlucky, self._bad_disk(unlucky, None if others else "empty"), 1)
        street.run(pick.choice((0.5, 4)))
        street.broken_links = [{owner, witness} for witness in others]
        old.frozen = False
        street.silent.discard(old)
        street.serving[owner] = old
        street.order(owner, "capacity", scale=0.9)
        street.run(12)
        street.broken_links = []
        street.kill(owner, down_ticks=1)
        self.done[f"{'frozen' if is_frozen else 'running'} twin, and a witness on a bad disk"] += 1


class FourBoxSchedule(WitnessSchedule):
    """Boxes leave in turn. Each return comes with another fault, while the others take that box back."""

    def __init__(self, seed):
        super().__init__(seed, "mesh of 4")

    def run(self):
        street, pick = self.street, self.random
        street.order(self.owner, "engage")
        for _ in range(4):
            self._settle()
            street.run(3)
            self._order()
            away = pick.choice(self.witnesses)
            self._leave(away, pick.randint(20, 70))
            for device in street.devices:
                self.old_disks[device].append(copy_of(street.disks[device], device))
            street.run(pick.randint(0, 12) / 10)
            pick.choice((self._cut_power, self._cut_power, self._lose_a_disk_beside_a_twin))()
        return self._finish()

    def _leave(self, device, ticks):
        street = self.street
        if self.random.random() < 0.5:
            street.kill(device, down_ticks=ticks)
        else:
            street.silent.add(box := street.serving[device])
            street.after(ticks, street.silent.discard, box)
        street.run(ticks / 10)

    def _change_without(self, witness):
        """It may have to wait for that one."""
        street = self.street
        street.broken_links = [{self.owner, witness}]
        street.order(self.owner, "capacity", scale=0.8)
        street.run(self.random.choice((1, 3, 8)))

    def _cut_power(self):
        """The owner and one holder come back on bad disks, and the other holder comes back last."""
        street, pick = self.street, self.random
        missed, unlucky, late = pick.sample(self.witnesses, 3)
        self._change_without(missed)
        street.broken_links = []
        for device in street.devices:
            if device != missed or pick.random() < 0.7:
                disk = self._bad_disk(device) if device in (self.owner, unlucky) else "kept"
                street.kill(device, disk, 130 if device == late else pick.randint(1, 20))
        street.run(14)
        self.done["power cut as a box is taken back"] += 1

    def _lose_a_disk_beside_a_twin(self):
        street, pick = self.street, self.random
        missed, replaced, late = pick.sample(self.witnesses, 3)
        self._settle()
        street.broken_links = [{replaced, missed}]
        street.silent.add(twin := street.replace_box(replaced, self._bad_disk(replaced)))
        street.run(pick.choice((1, 2, 3, 10)))
        self._change_without(missed)
        for device in (replaced, late):
            street.kill(device, down_ticks=130)
        street.kill(self.owner, self._bad_disk(self.owner), pick.randint(1, 20))
        street.broken_links = []
        street.silent.discard(twin)
        street.run(12)
        street.boxes = [box for box in street.boxes if box is not twin]
        street.run(2)
        self.done["a witness's twin, and a bad disk"] += 1
