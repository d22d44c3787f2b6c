"""Seeded fault schedules on hosts that have their store: of orders, and of records in the store's shadow."""

import random
from collections import Counter
from dataclasses import replace

import numpy as np
from rigs.drills.hosts import Drill, village

from fairvolt.control.facts.as_items import Kept, store_holder
from fairvolt.control.facts.fact import NO_ZONE, Fact
from fairvolt.control.orders.restraints import is_idle
from fairvolt.control.orders.signatures import public_key_of
from fairvolt.host.order_desk import parse_orders
from fairvolt.operator.giving import Giving
from fairvolt.store.acknowledgment import Acknowledgment
from fairvolt.wire.zones import zones_of

KEY = b"k" * 32
SHADOW = 200  # a kind of fact that controllers are not handed


class StoredDrill(Drill):
    def holders_on(self, host):
        return [*super().holders_on(host), *(store_holder(host, shelf) for shelf in (0, NO_ZONE))]

    def start(self, host):
        (process := super().start(host)).node.open_store(public_key_of(KEY))
        return process

    def stores(self):
        """Of the hosts that answer just now."""
        serving = (process for process in self.serving.values() if not process.frozen)
        return {each.host: each.node.core.keeping.stores[each.host] for each in serving if each.node.core.hosts_up}


class ShadowDrill(StoredDrill):
    """Each record that is acknowledged is also put in the store. A host that has caught up must then find it there."""

    def __init__(self, *world):
        self.counts, self._puts, self._safe, self._owed = Counter(), {}, {}, {}
        self._bad, self._has_had_two = set(), False  # disks whose hosts have yet to catch up
        super().__init__(*world)
        events = (each for each in self.scenario.events if each.fields.get("disk", "kept") != "kept")
        for event in events:
            for host in set(self.host_of[event.devices].tolist()):
                if np.isin(self.rows_on(host), event.devices).all():
                    self.after(event.tick + 1, self._spoil, host)

    def start(self, host):
        process = super().start(host)
        self._owed[host] = process.node.core.keeping.stores[host], dict(self._safe)
        return process

    def step(self):
        super().step()
        stores = self.stores()
        for fact, acknowledgment in [*self._puts.items()]:
            if owner := stores.get(self.host_of[fact.subject]):
                owner.file(Kept(fact, is_for_radio=True))
            acknowledgment.take_round({host: own.replica.boot for host, own in stores.items() if own.has_synced(fact)})
            if acknowledgment.is_due:
                self._safe[fact.subject] = max(fact, self._safe.get(fact.subject, fact))
                self.counts["shadow: acknowledged"] += 1
                del self._puts[fact]
        for host, (store, owed) in [*self._owed.items()]:
            if stores.get(host) is store and not store.replica.is_getting:
                del self._owed[host]
                is_whole = all((store.latest(fact) or ()) >= fact for fact in owed.values())
                bad = "after two bad disks at once" if self._has_had_two else "with one bad disk at a time"
                self.counts[f"shadow: gets that {'found all' if is_whole else 'MISSED one'}, {bad}"] += bool(owed)
        healed = (host for host, own in stores.items() if own.replica.is_synced and not own.replica.is_getting)
        self._bad.difference_update(healed)

    def assert_shadow_equals(self, device):
        """Once all is settled."""
        self.run_until(lambda: not self._puts, 20)
        self.run(2)
        record = (core := self.serving[self.host_of[device]].node.core)._registry.record(core.row(device))
        for store in self.stores().values() if device in self._safe else ():
            assert store.latest(self._safe[device]).value == record.encode(), f"device {device}: the shadow differs"
        self.counts["shadow: final records that are equal"] += device in self._safe

    def kill(self, host, disk="kept", down_ticks=None):
        if disk != "kept":
            self._spoil(host)
        super().kill(host, disk, down_ticks)

    def replace_machine(self, host):
        self._spoil(host)
        return super().replace_machine(host)

    def _spoil(self, host):
        self._bad.add(host)
        self._has_had_two |= len(self._bad) > 1

    def _deliver(self, answer):
        if answer.status == "acknowledged" and (record := answer.record):
            fact = Fact(SHADOW, record.device, record.version, (), record.encode())
            self._puts.setdefault(fact, Acknowledgment(list(self.disks)))
        super()._deliver(answer)


class OrderSchedule:
    """Pauses and resumes, while hosts die, freeze, fill their disks, and lose them one at a time.

    A device whose inverter has shown an acknowledged pause must not act until its resume has been given.
    """

    def __init__(self, seed):
        self.dice = dice = random.Random(seed)
        world = replace(village(dice.choice((12, 20)), seed % 16), seed=seed)
        self.drill = StoredDrill(world, dice.choice((3, 3, 4, 5, 6)), wire_faults=dice.choice((0, 0, 0.1)))
        self._zone = zones_of(world, dict(enumerate(self.drill.host_of.tolist())))[world.zones[0]]
        self._ids = {name: id_ for id_, name in enumerate(world.devices.name)}
        self.counts, self._giving, self._bad = Counter(), None, None
        self._number, self._is_paused, self._bound = 0, False, set()

    def run(self, ticks=500):
        for _ in range(ticks):
            self._strike()
            self._step()
        for disk in self.drill.disks.values():
            disk.full.clear()
        for _ in range(600):
            self._step(may_begin=False)
            if not self._giving and self._all_agree():
                return self.counts
        raise AssertionError(f"it never settles: {self._giving and self._giving.answer}")

    def _all_agree(self):
        cores = [process.node.core for process in self.drill.serving.values()]
        idle = [bool(core.orders.why_idle(device)) for core in cores for device in core.ids.tolist()]
        return len(idle) == len(self._ids) and set(idle) == {self._is_paused}

    def _step(self, may_begin=True):
        drill = self.drill
        drill.step()
        if may_begin and not self._giving and self.dice.random() < (0.01 if self._is_paused else 0.05):
            self._number, self._bound = self._number + (not self._is_paused), set()
            fields = {"order": "resume", "ends": [str(self._number)]} if self._is_paused else {"order": "pause"}
            self._giving, self._is_paused = Giving({"id": str(self._number), **fields}, self._zone, KEY), False
        if self._giving and drill.tick % 3 == 0:
            self._go_on(self._giving)
        if self._is_paused:
            self._bound.update(np.flatnonzero(is_idle(drill.grid._terminals.restraints)).tolist())
        for core in (process.node.core for process in drill.serving.values() if not process.frozen):
            for device in self._bound.intersection(core.ids[core._registry.epochs.held].tolist()):
                assert core.orders.why_idle(device), f"device {device} has left its pause at tick {drill.tick}"
                self.counts["checks"] += 1
        if (store := drill.stores().get(self._bad)) and store.replica.is_synced and not store.replica.is_getting:
            self._bad = None

    def _go_on(self, giving):
        reached = (each for each in self.drill.serving.values() if not each.frozen and self.dice.random() < 0.9)
        giving.take([each.node.take_orders(parse_orders(giving.message), self._ids) for each in reached])
        assert giving.answer["status"] != "refused", giving.answer
        if giving.answer["status"] == "acknowledged":
            self.counts[giving.fields["order"]] += 1
            self._giving, self._is_paused = None, giving.fields["order"] == "pause"

    def _strike(self):
        drill, dice = self.drill, self.dice
        host, draw, ticks = dice.choice(list(drill.disks)), dice.random(), dice.choice((1, 5, 20, 60))
        if host not in drill.serving or drill.serving[host].frozen:
            return
        if draw < 0.02 and self._bad in (None, host):
            self._bad = host
            self.counts["bad disks"] += 1
            drill.kill(host, dice.choice(("old", "lost")), ticks)
        elif draw < 0.035:
            drill.kill(host, "kept", ticks)
        elif draw < 0.04:
            self.counts["power cuts"] += 1
            for each in [each for each, process in drill.serving.items() if not process.frozen]:
                drill.kill(each, "kept", dice.choice((1, 5, 40)))
        elif draw < 0.045:
            drill.freeze(host, ticks)
        elif draw < 0.05:
            drill.disks[host].full.update(drill.holders_on(host))
            drill.after(ticks, drill.disks[host].full.clear)
