"""Seeded fault schedules for agents: requests of every kind under faults, then a demand that all is as acknowledged."""

import random
from collections import Counter

from drill_agents import Street, copy_of

STORM_TICKS = 400
SETTLE_S = 120
REPAIR_S = 100


class AgentSchedule:
    """During the storm one box has old or empty disks, and twins. `WitnessSchedule` strikes its neighbors' too."""

    def __init__(self, seed):
        self.random = pick = random.Random(seed)
        self.done, self.shifts = Counter(), seed % 2
        count, reach = pick.choice(((2, 1), (3, 2), (4, 3), (4, 3), (5, 4), (5, 4), (5, 1), (6, 2), (9, 4)))
        self.street = Street(count, reach, pick.choice((0, 0.2, 0.2, 0.4)), seed)
        self.fragile = pick.randrange(count)
        self.changed = sorted({self.fragile, pick.choice(self.street.neighbors[self.fragile])})
        self.backups = [copy_of(self.street.disks[self.fragile], self.fragile)]

    def run(self):
        street, pick = self.street, self.random
        for device in self.changed:
            street.order(device, "engage")
        for action, most in ((self._order, 14), (self._strike, 10), (self._back_up, 5), (self._repeat, 8)):
            for _ in range(pick.randint(most // 3, most)):
                street.after(pick.randint(1, STORM_TICKS), action)
        for _ in range(2 * self.shifts):
            street.after(pick.randint(60, STORM_TICKS - 50), self._shift_partition)
        street.run(STORM_TICKS / 10 + 8)
        return self._finish()

    def _finish(self):
        street, pick = self.street, self.random
        self._settle()
        street.run_until(self._repaired, REPAIR_S)
        # Whatever was acknowledged must now outlast a power cut everywhere and the loss of two neighbors' disks.
        unlucky = self.changed if min(map(len, street.neighbors)) > 1 else [pick.choice(self.changed)]
        for device in street.devices:
            street.kill(device, "lost" if device in unlucky else "kept", pick.randint(1, 20))
        self._settle()
        kinds = Counter(f"{kind} {answer['status']}" for _, kind, _, answer in street.settled)
        return self.done + kinds + Counter(ticks=street.tick - 1000)

    def _settle(self):
        street = self.street
        self._wait_for(lambda: not any(street.errands))
        # An order that was planned may come meanwhile, and be in force before its acknowledgment.
        self._wait_for(lambda: all(not street.errands[d] and street.is_as_acknowledged(d) for d in street.devices))

    def _wait_for(self, reached):
        """As their operator would, it restarts each box that asks for that."""
        street = self.street

        def restart_or_reached():
            for device, box in list(street.serving.items()) if street.tick % 50 == 0 else ():
                if not box.frozen and "restart it" in (street.status(device)["problem"] or ""):
                    assert self._may_ask_for_a_restart(device), f"device {device} waits for an operator"
                    street.kill(device, down_ticks=1)
                    self.done["restarted by hand"] += 1
            return reached()

        street.run_until(restart_or_reached, SETTLE_S)

    def _may_ask_for_a_restart(self, device):
        return self.street.neighbors[device] == [self.fragile]

    def _repaired(self):
        street = self.street
        return all(
            device in street.serving and street.copies(device) == {device, *street.neighbors[device]}
            for device in street.devices
        )

    def _order(self):
        street, pick = self.street, self.random
        device = pick.choice(self.changed)
        kind = pick.choice(("capacity", "capacity", "capacity", "retire", "enroll", "engage", "engage", "release"))
        planned = street.acknowledged[device].scale
        for _, message in street.errands[device]:
            planned *= message.get("scale", 1)
        scale = pick.choice([scale for scale in (0.3, 0.5, 0.9, 1.5, 3) if planned * scale <= 1])
        street.order(device, kind, **{"scale": scale} if kind == "capacity" else {})

    def _shift_partition(self):
        """A change is made among some neighbors, and an empty disk then hears only the others."""
        street, device = self.street, self.fragile
        links = [{device, neighbor} for neighbor in street.neighbors[device]]
        self.random.shuffle(links)
        split = self.random.randint(0, len(links))
        street.broken_links = links[:split]
        street.order(device, "capacity", scale=0.9)
        street.after(40, street.kill, device, "lost", 1)
        street.after(40, setattr, street, "broken_links", links[split:])
        street.after(100, setattr, street, "broken_links", [])
        self.done["shifting partition"] += 1

    def _back_up(self):
        self.backups.append(copy_of(self.street.disks[self.fragile], self.fragile))

    def _repeat(self):
        """As a copy that was delayed in the network would, to whichever box listens."""
        street = self.street
        if street.settled:
            device, kind, message, _ = self.random.choice(street.settled)
            for box in street.boxes:
                if box.device == device and not box.frozen:
                    street.send(box, kind, message, lambda answer: None)
            self.done[f"old {kind} repeated"] += 1

    def _strike(self):
        street, pick = self.street, self.random
        device = pick.choice((self.fragile, self.fragile, pick.choice(self.changed), pick.choice(street.devices)))
        box, ticks = street.serving.get(device), pick.choice((1, 5, 15, 40, 80))
        if not box or box.frozen:
            return
        how = pick.choice(("power cut", "power cut", "freeze", "silence", "slow disk", "full disk"))
        state, disk = "kept", "kept"
        if device == self.fragile:
            how = pick.choice((how, "power cut", "frozen twin", "live twin", "twin cut off"))
            state = pick.choice(("old", "old", "empty"))
            disk = copy_of(pick.choice(self.backups) if state == "old" else self.backups[0], device)
        if how in ("freeze", "frozen twin"):
            box.frozen = True
            street.after(ticks, setattr, box, "frozen", False)
        elif how in ("silence", "twin cut off"):
            street.silent.add(box)
            street.after(ticks, street.silent.discard, box)
        elif how == "slow disk":
            street.disks[device].slow_ticks[device] = 25
            street.after(ticks, street.disks[device].slow_ticks.clear)
        elif how == "full disk":
            street.disks[device].full.add(device)
            street.after(ticks, street.disks[device].full.clear)
        if how == "power cut":
            street.kill(device, disk, ticks)
        elif "twin" in how:
            street.replace_box(device, disk)
            street.after(ticks + 60, lambda: box in street.boxes and street.boxes.remove(box))
        self.done[f"{how}, disk {state}" if how == "power cut" or "twin" in how else how] += 1
