"""Seeded schedules in virtual time in which devices are installed and changed while the grid process's disk fails.

The files are real. A save takes a tick, and a crash drops those that are under way.
"""

import random
import shutil
from collections import Counter
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from unittest import mock

import numpy as np
from rigs.drills.hosts import Slam, village

from fairvolt.cluster.grid_process import install, inverter_state
from fairvolt.cluster.grid_process.backing import Replaced, voters
from fairvolt.cluster.grid_process.holders import holders_of, keepers_of
from fairvolt.cluster.grid_process.inverter_state import InverterState
from fairvolt.cluster.grid_process.part import Part
from fairvolt.cluster.grid_process.recollection.recollection import RECOLLECTED
from fairvolt.commissioning.commission import commission
from fairvolt.commissioning.placement import place
from fairvolt.control.registry.placement import Placement, backup_holder
from fairvolt.control.registry.records import Request
from fairvolt.grid import nameplates
from fairvolt.grid.simulator import Grid
from fairvolt.host import counters, grid_copy, shown, tallies
from fairvolt.host.api_messages import INSTALL_PATH
from fairvolt.host.grid_copy import GridCopy
from fairvolt.host.scripted_node import ScriptedNode
from fairvolt.host.store import VirtualDisk
from fairvolt.signals import Action
from fairvolt.units import KVAR_SHARE, TICK_S
from fairvolt.wire import ledger
from fairvolt.wire.addresses import grid_number
from fairvolt.wire.answers import answers
from fairvolt.wire.datagram import ROOM_BYTES, Datagram, Kind

GRID = grid_number(0)
FAULTS = ("crash", "full", "lost", "old", "damaged", "lost with a host", "old with a host", "a host's lost")
SOLAR = {"kind": "solar", "kva": 3, "kw": 2.5, "ramp_kw_s": 2}
BATTERY = SOLAR | {"kind": "battery", "kwh": 0.03, "soc": 0.5, "soc_min": 0.2, "soc_max": 0.9}
FIRST_ID_ELSEWHERE = 10**6
WAIT_TICKS = 30
SETTLE_TICKS = 900
FAR_TOO_MUCH = 15  # for a rating that has been raised by half


class ChangeLost(AssertionError):
    pass


class EpochReused(AssertionError):
    pass


class EpochFell(AssertionError):
    pass


class Machine:
    def __init__(self, world, number):
        self.world, self.number, self.savers, self.full = world, number, [], False
        self.data = world.folder / str(number)
        self.data.mkdir(exist_ok=True)
        world.starting = self

    def send(self, to, kind, tick, rows):
        each = ROOM_BYTES // rows.itemsize
        for first in range(0, len(rows), each):
            if self.world.random.random() >= self.world.loss:
                text = rows[first : first + each].tobytes()
                self.world.wire.append(Datagram(kind, self.number, to, 0, tick, len(rows), 0, text))

    def sync(self):
        for saver in [] if self.full else self.savers:
            saver.flush()


class Saver:
    def __init__(self, machine, save, saved, failed, done=None):
        self.save, self.saved, self.newest, self.problem = save, saved, saved, None
        machine.savers.append(self)

    def offer(self, state):
        self.newest = state

    def confirm(self, path, nothing):
        """These disks show only what was synced."""

    def flush(self):
        if self.newest is not self.saved:
            self.save(self.newest)
            self.saved = self.newest

    close = flush


class GridMachine(Machine):
    def __init__(self, world):
        super().__init__(world, GRID)
        scenario, self.waited_ticks = world.scenario, 0
        self.state = InverterState(self.data, world.folder / "note")
        self.part = Part(scenario, world.placed, [0], world.see_block, self.state.first_tick)
        holders = holders_of(self.part, Placement.ring(len(world.disks)))
        ids = range(len(scenario.devices), FIRST_ID_ELSEWHERE)
        company = install.Company(voters(list(holders), keepers_of(holders)), (), self.send)
        self.site = install.InstallApi(None, "", scenario, world.placed, ids, self.data / "joins.jsonl", (), company)
        self.part.grow(self.site.poll())
        self.state.begin(self.part, self.site.backing, self.send, holders, world.given_up)
        self.recollection = self.state.recollection

    def step(self, arrived):
        for datagram in arrived:
            (self.recollection if datagram.kind in RECOLLECTED else self.site.backing).hear(datagram)
        self.site.tend(0)
        if joins := self.site.poll():
            self.part.grow(joins)
        self.state.catch_up(self.site.origins(joins))
        self.waited_ticks += 1 if self.recollection.silent else WAIT_TICKS
        return dict(self.state.step()) if self.waited_ticks >= WAIT_TICKS else {}


class HostMachine(Machine):
    def __init__(self, world, number):
        super().__init__(world, number)
        region, scenario = world if number in world.hosts else world.elsewhere, world.scenario
        rows = np.flatnonzero(region.placed == number)
        share, nonce = (region.fleet.take(rows), region.placement.take(rows)), world.random.getrandbits(32)
        self.node = ScriptedNode(*share, Slam, scenario.radio, [], [], scenario.seed, world.disks[number], nonce)
        self.copy = GridCopy(self.data, [0], self.node.records, self.send, None, world.disks[number] in world.used)
        world.used.append(world.disks[number])
        self.node.is_noted, self.tick = self.copy.is_noted, -1

    def step(self, arrived, measured):
        now_s = self.world.tick * TICK_S
        for datagram in arrived:
            self.copy.hear(datagram, now_s)
        self.node.join(*self.copy.new_joins())
        self.copy.tend(now_s)
        if measured is None:
            return None
        tick = int(measured["tick"][0])
        if tick <= self.tick:
            if tick < self.tick - 10:
                self.copy.remind(GRID, now_s)
            return None
        self.tick, measured = tick, self.copy.sound(GRID, measured, now_s)
        output = self.node.step(tick, 1.7e9 + now_s, measured)
        self.copy.shown.note(measured, output.commands)
        return output


class Elsewhere:
    """Another grid process's region, which never fails. Its hosts are backups for the others."""

    def __init__(self, hosts):
        scenario = village(12)
        scenario = replace(scenario, devices=replace(scenario.devices, id=scenario.devices.id + FIRST_ID_ELSEWHERE))
        self.hosts, self.placed, self.fleet = hosts, hosts[0] + place(scenario, len(hosts)), commission(scenario)
        self.placement = Placement.of(self.fleet, self.placed, hosts[-1] + 1)
        self.grid = Grid(scenario, lambda _: None)

    def step(self):
        measured = self.grid.step()
        return {host: measured[self.placed == host] for host in self.hosts}


class Schedule:
    """Each round has one fault of a disk, amid crashes. Then everything must come back as it was acknowledged."""

    cut_off = None  # a host that runs, but reaches nobody
    island = frozenset()  # hosts that reach only each other and the grid process
    reseeding = False  # with every request; some disk always has the record, so it may have no effect

    def __init__(self, seed, folder, others_late=False, hosts=None, hosts_elsewhere=0, stormy=False):
        """With `others_late` all hosts crash, and those with sound disks return after the grid process has begun.

        If `stormy`, the backup may be of the last moment, a host may have long been down, and crashes follow in a row.
        """
        self.others_late, self.stormy = others_late, stormy
        self.random = pick = random.Random(seed)
        self.seed, self.folder, self.done = seed, folder, Counter()
        self.scenario = replace(village(pick.choice((12, 20)), seed % 16), seed=seed)
        count, self.loss = pick.choice((3, 3, 4, 5)), pick.choice((0, 0.1, 0.3))
        self.hosts = range(hosts or count)
        count = len(self.hosts) + hosts_elsewhere
        self.elsewhere = Elsewhere(range(len(self.hosts), count)) if hosts_elsewhere else None
        self.placed, self.fleet = place(self.scenario, len(self.hosts)), commission(self.scenario)
        self.placement = Placement.of(self.fleet, self.placed, count)
        self.disks = {host: VirtualDisk() for host in range(count)}
        self.used = []  # the stores on which a host has started
        self.machines, self.back_at, self.wire, self.tick = {}, dict.fromkeys([GRID, *self.disks], 0), [], 0
        devices = self.scenario.devices
        # What was acknowledged, by name.
        rows = zip(devices.name.tolist(), devices.id.tolist(), self.placed.tolist(), devices.kva.tolist(), strict=True)
        self.devices = {name: self._device(id_, host, kva, True) for name, id_, host, kva in rows}
        self.installing, self.asking, self.contents, self.starts = {}, {}, {}, {}
        self.recorded, self.forgetting, self.given_up, self.replaced = np.zeros(0), False, (), None

    @contextmanager
    def _started(self):
        with self._patched():
            self._settle()
            yield

    @contextmanager
    def _patched(self):
        with ExitStack() as patches:
            for module in (ledger, shown, tallies, counters, grid_copy, inverter_state):
                patches.enter_context(mock.patch.object(module, "Saver", lambda *given: Saver(self.starting, *given)))
            patches.enter_context(mock.patch.multiple(install, JsonServer=mock.Mock(), _PATIENCE_S=0))
            patches.enter_context(mock.patch("fairvolt.saving.sync"))
            yield

    def run(self, rounds=2):
        with self._started():
            for number in range(rounds):
                self._round(FAULTS[(self.seed + 3 * number) % len(FAULTS)])
        return self.done

    def restore_after_one_change(self, after_ticks, absent_ticks=None, installing=False, one_late=False):
        """A shared disk is backed up. That much later comes a change, then a power cut everywhere, then the backup.

        Another host may have been down for `absent_ticks` before the backup. It returns well before the rest.
        With `one_late` it is rather the last to return.
        """
        with self._started():
            name, device = next(iter(self.devices.items()))
            hit, absent = (GRID, device["host"]), (device["host"] + 1) % len(self.hosts)
            if long_down := absent_ticks is not None:
                self._crash(absent, 10**6)
                self._wait(absent_ticks)
            old_records = self.machines[device["host"]].node.records()
            for number in hit:
                self._back_up(number)
            self._wait(after_ticks)
            if installing:
                self._install("first")
            else:
                self.asking[name] = Request("only", device["id"], "capacity", 1.5)
            while self.installing or name in self.asking:
                self._step()
            for number in list(self.machines):
                self._crash(number, 4 * WAIT_TICKS if long_down and number not in hit else 1)
            if long_down or one_late:
                self.back_at[absent] = self.tick + 4 * WAIT_TICKS * one_late
            for number in hit:
                self._spoil(number, "old with a host", old_records)
            self.forgetting = True
            if installing:
                self._install("second")
            self._settle()

    def restore_from_amid_a_change(self, late_ticks=4 * WAIT_TICKS):
        """The backup of a shared disk has the proposal. One of its two holders is the last to return."""
        with self._started():
            name, device = next(iter(self.devices.items()))
            host, version = device["host"], device["version"]
            self.asking[name] = Request("only", device["id"], "capacity", 1.5)
            while not (old_records := self.machines[host].node.records()):
                self._step()
            for number in (GRID, host):
                self._back_up(number)
            while device["version"] == version:
                self._step()
            self._cut_power(away=[(host + 1) % len(self.hosts)], restored=(GRID, host), old_records=old_records)
            self.back_at[(host + 1) % len(self.hosts)] = self.tick + late_ticks
            self._settle()

    def lose_a_second_disk_during_a_recovery(self, cut_after_ticks=0):
        """A host on an empty disk has its epochs but not yet its record. A power cut takes the grid process's data."""
        with self._started():
            name, device = next(iter(self.devices.items()))
            host = device["host"]
            self.asking[name] = Request("only", device["id"], "capacity", 1.5)
            self._settle()
            for number in (GRID, host):
                self._back_up(number)
            self._crash(host, 1)
            self._spoil(host, "lost", [])
            self._step()
            self.machines[host].node.arrive = self.machines[host].node.arrive_from_hosts = lambda *_: None
            self._wait(20)
            assert self._states_on(host)[0]["state"] == "recovering"
            self._crash(GRID, 1)
            self._spoil(GRID, "lost", [])
            self.forgetting = True
            self._wait(cut_after_ticks)
            self._cut_power()
            self._settle()

    def wake_a_replaced_host(self, changing, others_late=False, briefly=False, fault="lost", cut_off=False):
        """It wakes while its successor is down, and the grid process has lost its data. Or it was `cut_off`."""
        with self._started():
            name, device = next(iter(self.devices.items()))
            host = device["host"]
            for number in (GRID, host):
                self._back_up(number)
            self.replaced, disk = self.machines.pop(host), self.disks[host]
            self._spoil(host, "lost", [])
            self.back_at[host] = self.tick
            if changing:
                self.asking[name] = Request("only", device["id"], "capacity", 1.5)
            self.cut_off = self.replaced if cut_off else None
            self._wait(7) if briefly else self._settle()
            self.cut_off = None
            for number in (GRID, *self.hosts) if others_late else (GRID, host):
                self._crash(number, 1 if number == GRID else 4 * WAIT_TICKS)
            self._spoil(GRID, fault, [])
            self.forgetting, self.machines[host], self.disks[host] = True, self.replaced, disk
            del self.back_at[host]
            self._wait(6 * WAIT_TICKS)
            self._settle()

    def give_up_a_successors_witnesses(self):
        """The backup is from when the old host was cut off. Another change waits as the witnesses return.

        Returns the scales that the device has while they are away, and in the end.
        """
        with self._started():
            name, device = next(iter(self.devices.items()))
            host = device["host"]
            for number in (GRID, host):
                self._back_up(number)
            self.cut_off, disk = self.machines.pop(host), self.disks[host]
            self._spoil(host, "lost", [])
            self.back_at[host], self.asking[name] = self.tick, Request("cut", device["id"], "capacity", 0.5)
            self._settle()
            self.given_up = [other for other in self.hosts if other != host]
            self._cut_power(away=self.given_up)
            self._crash(GRID, 1)
            self._spoil(GRID, "old", [])
            self.machines[host], self.disks[host], self.cut_off = self.cut_off, disk, None
            self._forget_epochs()
            device["version"] = 0  # so that the run goes on
            self._wait(2 * WAIT_TICKS)
            meanwhile = self._states_on(host)[0]["scale"]
            self.asking[name] = Request("next", device["id"], "capacity", 0.5)
            self._settle()
            return meanwhile, self._states_on(host)[0]["scale"]

    def wake_a_replaced_grid_process(self, installing):
        """Its successor is down, and no host has seen both. Returns whether it has stopped."""
        with self._started():
            old, data = self.machines.pop(GRID), self.folder / str(GRID)
            data.rename(self.folder / "frozen")
            self.back_at[GRID], self.forgetting = self.tick, True
            self._install("acknowledged")
            self._settle()
            self._cut_power()
            self._crash(GRID, 4 * WAIT_TICKS)
            data.rename(self.folder / "successor")
            (self.folder / "frozen").rename(data)
            if installing:
                late = SOLAR | {"device": "late", "bus": self.scenario.buses.name[self.scenario.devices.bus[1]]}
                assert old.site._route(INSTALL_PATH, late).code == 503
            self.machines[GRID] = self.replaced = old
            self._wait(WAIT_TICKS)
            has_stopped = self.machines.get(GRID) is not old
            self._crash(GRID, 1)
            shutil.rmtree(data)
            (self.folder / "successor").rename(data)
            self._settle()
            return has_stopped

    def lose_its_data_while_a_host_is_down(self, fault, holders_down=False):
        """Returns the scales that the record shows for a device of that host, once cut, while it stays down."""
        with self._started():
            name, device = next(iter(self.devices.items()))
            self._back_up(GRID)
            self.island = host, *holders = [(device["host"] + step) % len(self.hosts) for step in range(3)]
            self.asking[name] = Request("only", device["id"], "capacity", 0.25)
            self._settle()
            for number in (host, *holders * holders_down):
                self._crash(number, 4 * WAIT_TICKS)
            self._crash(GRID, 1)
            self._spoil(GRID, fault, [])
            self.forgetting, scales, see_block = True, set(), self.see_block
            self.see_block = lambda part, block: scales.update(block.scale[:, 0].tolist()) or see_block(part, block)
            self._settle()
            return scales

    def restart_beside_a_frozen_host(self, replaced):
        """It wakes as the grid process starts again on its own data. Returns whether its rows are fenced."""
        with self._started():
            frozen = self.machines.pop(0)
            if replaced:
                self.disks[0], self.back_at[0] = VirtualDisk(), self.tick
            self._wait(50)
            self._crash(GRID, 1)
            self.machines[0] = self.replaced = frozen
            self._settle()
            return set(frozen.node.fenced.tolist())

    def restart_without(self, dead, restarting=(), frozen=(), fault="crash", boots=False):
        """The `dead` never return. Returns the epochs on each other host, a while after the grid process's start."""
        with self._started():
            for host in dead:
                self._crash(host, 10**6)
            self._wait(30)
            self._back_up(GRID)
            asleep = {host: self.machines.pop(host) for host in frozen}
            self._wait(30)
            for number in (GRID, *restarting):
                self._crash(number, 30)
            self._spoil(GRID, fault, [])
            self.forgetting = fault != "crash"
            if boots:
                (self.folder / "note").unlink()
            self._wait(30)
            self.machines |= asleep
            self._wait(3 * WAIT_TICKS)
            return [self._epochs_in_use(host) for host in self.hosts if host not in dead]

    def _epochs_in_use(self, host):
        tick = self.machines[GRID].state.tick
        return {state.get("epoch") for state in self._states_on(host) if self.machines[host].tick > tick - 20} - {None}

    def forget_a_successors_proposal(self, fault="lost"):
        """It ran for a moment, and reached one host. That stays away while the replaced host takes a change.

        After an `old` disk of the grid process, the disk that it shares with that host is lost at the end.
        """
        with self._started():
            name, device = next(iter(self.devices.items()))
            host = device["host"]
            holder, *others = ((host + step) % len(self.hosts) for step in range(1, len(self.hosts)))
            self._back_up(GRID)
            self._back_up(host)
            old, disk = self.machines.pop(host), self.disks[host]
            asleep = {other: self.machines.pop(other) for other in others}
            self._spoil(host, "lost", [])
            self.back_at[host] = self.tick
            self._propose(name, holder)
            for number in (GRID, host, holder):
                self._crash(number, 1 if number == GRID else 10**6)
            self._spoil(GRID, fault, [])
            self.machines |= asleep | {host: old}
            self.disks[host] = disk
            self._forget_epochs()
            del self.back_at[host]
            self._wait(2 * WAIT_TICKS)
            self._change_and_cut_power(name, losing_disk=fault == "old")

    def forget_a_first_runs_proposal(self):
        """Three hosts begin without one, and then without another and a shared disk. The proposal is of epoch 2."""
        with self._patched():
            name, device = next(iter(self.devices.items()))
            host = device["host"]
            holder, third = (host + 1) % 3, (host + 2) % 3
            self.back_at[third] = 10**6
            self._wait(2 * WAIT_TICKS)
            self._crash(host, 1)
            self._wait(WAIT_TICKS)
            self._propose(name, holder)
            for number in (GRID, host, holder):
                self._crash(number, 4 * WAIT_TICKS if number == holder else 1)
            for number in (GRID, host):
                self._back_up(number)
                self._spoil(number, "lost", [])
            self.back_at[third] = self.tick
            self._forget_epochs()
            self._settle()
            self._change_and_cut_power(name)

    def cut_power_before_a_commit(self):
        """The change has its copies. Returns the last tick before the cut, and the first that has the change."""
        with self._started():
            name, device = next(iter(self.devices.items()))
            host = device["host"]
            self.asking[name] = Request("only", device["id"], "capacity", 1.5)
            while not all(disk.load([*range(1000), backup_holder(number)]) for number, disk in self.disks.items()):
                self._step()
            last_tick = self.machines[host].tick
            self._cut_power()
            while not self.machines[GRID].part.state(0).nameplates["version"].any():
                self._step()
            first_tick = self.machines[GRID].state.tick
            self._settle()
            return last_tick, first_tick

    def restore_after_a_start_on_full_disks(self, full, away):
        """Host 1 shares the disk. At the first of two power cuts some disks are full; at the last, hosts are away."""
        with self._started():
            for number in (GRID, 1):
                self._back_up(number)
            self._cut_power()
            for host in full:
                self.machines[host].full = True
            self._wait(WAIT_TICKS)
            self._cut_power(away, restored=(GRID, 1))
            self._settle()

    def _forget_epochs(self):
        """So that the run goes on if one is granted again, which other tests look for."""
        self.forgetting = True
        self.starts.clear()
        for device in self.devices.values():
            device["start"] = 0, 0

    def _propose(self, name, holder):
        self.asking[name] = Request("forgotten", self.devices[name]["id"], "capacity", 1.5)
        for _ in range(2 * WAIT_TICKS):
            self._step()
            if self.machines[holder].node.records():
                break
        self._wait(2)
        assert self.machines[holder].node.records()
        del self.asking[name]
        self.devices[name]["sent"] = False

    def _change_and_cut_power(self, name, losing_disk=False):
        self.asking[name] = Request("cut", self.devices[name]["id"], "capacity", 0.5)
        self._wait(100)
        assert not self.asking
        self._lose_a_shared_disk(self.devices[name]["host"]) if losing_disk else self._cut_power()
        self._settle()

    def restore_after_starts(self, *absences, has_run=True):
        """A shared disk is backed up. Power cuts follow, each without some hosts. The backup is put in at the last."""
        with self._started() if has_run else self._patched():
            for number in (GRID, 0):
                (self.folder / str(number)).mkdir(exist_ok=True)
                self._back_up(number)
            for away in absences[:-1]:
                self._cut_power(away)
                self._wait(2 * WAIT_TICKS)
            self._cut_power(absences[-1], restored=(GRID, 0))
            self._settle()

    def _cut_power(self, away=(), restored=(), old_records=()):
        for number in (GRID, *self.disks):
            self._crash(number, 4 * WAIT_TICKS if number in away else 1)
        for number in restored:
            self._spoil(number, "old with a host", old_records)
            self.forgetting = True
        self._step()

    def _states_on(self, host):
        return [self.machines[host].node.status(each["id"]) for each in self.devices.values() if each["host"] == host]

    def restore_from_while_it_caught_up(self, fault):
        """A host has been down since that fault of the grid process's disk. Then as in `restore_after_one_change`."""
        with self._started():
            name, device = next(iter(self.devices.items()))
            hit, absent = (GRID, device["host"]), (device["host"] - 1) % len(self.hosts)
            self._back_up(GRID)
            self._wait(100)
            for number in list(self.machines):
                self._crash(number, 10**6 if number == absent else 1)
            self._spoil(GRID, fault, [])
            self.forgetting = True
            self._wait(150)
            assert self.machines[GRID].recollection.silent
            old_records = self.machines[device["host"]].node.records()
            for number in hit:
                self._back_up(number)
            self.asking[name] = Request("only", device["id"], "capacity", 1.5)
            self._wait(100)
            assert not self.asking
            for number in list(self.machines):
                self._crash(number, 1 if number in hit else 4 * WAIT_TICKS)
            self.back_at[absent] = self.tick
            for number in hit:
                self._spoil(number, "old with a host", old_records)
            self._settle()

    def restore_after_one_start(self, host_syncs):
        """The grid process is backed up as a host restarts. Both crash at its first command; the backup returns."""
        with self._started():
            device = next(iter(self.devices.values()))
            host, earlier = device["host"], device["start"]
            self._back_up(GRID)
            self._crash(host, 1)
            self._step()
            self.machines[host].full = not host_syncs
            for _ in range(WAIT_TICKS):
                self._step()
                if device["start"] != earlier:
                    break
            assert device["start"] != earlier
            for number in (GRID, host):
                self._crash(number, 1)
            self._spoil(GRID, "old", [])
            self._settle()

    def cut_power_after_a_change_was_given_up(self):
        """It reached one other host. Returns the states on its host while one of the others is still away."""
        with self._started():
            name, device = next(iter(self.devices.items()))
            for step in range(1, len(self.hosts) - 1):
                self._crash((device["host"] + step) % len(self.hosts), 10**6)
            self.asking[name] = Request("given up", device["id"], "capacity", 1.5)
            self._wait(5)
            del self.asking[name]
            self._wait(60)
            for number in (GRID, *self.disks):
                self._crash(number, 10**6 if number == (device["host"] + 1) % len(self.hosts) else 1)
            self._wait(4 * WAIT_TICKS)
            states = self._states_on(device["host"])
            self.back_at = dict.fromkeys(self.back_at, 0)
            self._settle()
            return states

    def cut_power_without(self, missing):
        """These hosts have never run. Returns the epochs of the other hosts' devices, before and after."""
        with self._patched():
            self.back_at |= dict.fromkeys(missing, 10**6)
            epochs, present = [], set(self.hosts) - missing
            for _ in range(2):
                self._wait(100)
                epochs.append({state.get("epoch") for host in present for state in self._states_on(host)})
                for number in list(self.machines):
                    self._crash(number, 1)
            return epochs

    def install_after_a_power_cut(self, dead, unheard):
        """At once, before the tallies of the `unheard` hosts arrive. Returns the hosts that go on waiting."""
        with self._started():
            self._cut_power()
            for host in dead:
                self._crash(host, 10**6)
            grid = self.machines[GRID]
            hear = grid.recollection.hear
            grid.recollection.hear = lambda word: (word.kind == Kind.TALLIES and word.sender in unheard) or hear(word)
            for number, bus in enumerate(self.scenario.buses.name[self.scenario.devices.bus].tolist()):
                self.installing[f"new {number}"] = SOLAR | {"device": f"new {number}", "bus": bus}
            while self.installing:
                self._step()
            grid.recollection.hear = hear
            self._wait(3 * WAIT_TICKS)
            alive = [host for host in self.hosts if host not in dead]
            waiting = [host for host in alive if not all("version" in state for state in self._states_on(host))]
            self.back_at = dict.fromkeys(self.back_at, 0)
            self._settle()
            return waiting

    def change_in_an_island(self, dead=()):
        """It spans three hosts, of which the first shares a disk that was just backed up. Returns the three."""
        name, device = next(iter(self.devices.items()))
        self.island = [(device["host"] + step) % len(self.hosts) for step in range(3)]
        self.old_records = self.machines[device["host"]].node.records()
        for number in (GRID, device["host"]):
            self._back_up(number)
        for step in dead:
            self._crash((device["host"] + step) % len(self.hosts), 10**6)
        self.asking[name] = Request("only", device["id"], "capacity", 1.5)
        self._wait(2 * WAIT_TICKS)
        return self.island

    def acknowledges_without(self, dead):
        """These are counted from the changed device's host."""
        with self._started():
            self.change_in_an_island(dead)
            return not self.asking

    def lose_an_islands_holders(self, restored, dead=(), shared=True):
        """In a power cut. Returns the hosts that wait for them, counted from the changed device's."""
        with self._started():
            host, *holders = self.change_in_an_island(dead)
            assert dead or not self.asking
            self._cut_power(restored=(GRID, host)[: 1 + shared] * restored, old_records=self.old_records)
            self.island = ()
            for holder in holders:
                self._crash(holder, 4 * WAIT_TICKS)
            self._wait(3 * WAIT_TICKS)
            waiting = [other for other in self.hosts if other not in holders and not self._epochs_in_use(other)]
            self._settle()
            return [(other - host) % len(self.hosts) for other in waiting]

    def upgrade_on_a_bad_disk(self, fault):
        """A release without witnesses acknowledged a change. Its two holders are the last to return."""
        with self._started():
            host, *holders = self.change_in_an_island()
            assert not self.asking
            for number in (GRID, *self.disks):
                self._crash(number, 4 * WAIT_TICKS if number in holders else 1)
            for number in (GRID, host):
                self._spoil(number, fault, self.old_records)
            for number in self.disks:
                shutil.rmtree(self.folder / str(number), ignore_errors=True)  # such a host had only its store
            if found := nameplates.recover(path := self.folder / str(GRID) / "inverters.npz"):
                del found.memory["doubted"]
                nameplates.save(path, found)
            self.island = ()
            self._forget_epochs()
            self._settle()

    def acknowledges_once_one_is_replaced(self, dead):
        """By a host on empty data."""
        with self._started():
            host = (self.change_in_an_island(dead)[0] + dead[0]) % len(self.hosts)
            assert self.asking
            self._back_up(host)
            self._spoil(host, "lost", [])
            self.back_at[host] = self.tick
            self._wait(2 * WAIT_TICKS)
            return not self.asking

    def restore_after_giving_up(self, given_up, absent, then_absent, may_fall=True):
        """A shared disk is backed up, and a run without some hosts takes a change. The backup meets those again."""
        with self._started():
            name, device = next(iter(self.devices.items()))
            host = device["host"]
            given_up, absent, then_absent = (
                [(host + step) % len(self.hosts) for step in steps] for steps in (given_up, absent, then_absent)
            )
            for number in (GRID, host):
                self._back_up(number)
            self.given_up = given_up
            self._cut_power(away=given_up + absent)
            self.asking[name] = Request("only", device["id"], "capacity", 1.5)
            self._wait(3 * WAIT_TICKS)
            self.given_up = ()
            self._cut_power(then_absent, restored=(GRID, host))
            for each in self.devices.values() if may_fall else ():
                each["start"] = 0, 0
            for _ in range(10):  # it takes up one block of epochs after the other
                self._wait(2 * WAIT_TICKS)
                self._cut_power(then_absent)
            self._settle()

    def meet_the_holders_of_a_forgotten_run(self, committed, losing_disk=False):
        """Half of six hosts ran alone, and lost a shared disk. The others took a change; all return in a power cut.

        The half is asked for a change. Unless `losing_disk` at the end, it is made to propose that all the same.
        """
        with self._started():
            name, device = next(iter(self.devices.items()))
            host, *holders = half = [(device["host"] + step) % 6 for step in range(3)]
            for number in (GRID, host):
                self._back_up(number)
            self.given_up = [other for other in self.hosts if other not in half]
            self._cut_power(away=self.given_up)
            self._wait(2 * WAIT_TICKS)
            self._crash(host, 1)
            self._wait(10)
            if losing_disk:
                self.machines[host].node.submit(Request("forgotten", device["id"], "capacity", 1.5))
                self._wait(5)
            else:
                self.machines[host].node.is_noted = lambda record: not record.version
                self._propose(name, holders[0])
            self._wait(WAIT_TICKS * committed)
            self.given_up = ()
            self._cut_power(restored=(GRID, host))
            for holder in holders:
                self._crash(holder, 10**6)
            self._forget_epochs()
            self._change_and_cut_power(name)
            if losing_disk:
                self._lose_a_shared_disk(host)
                self._settle()

    def change_once_the_given_up_return(self):
        """Half of six hosts go on alone. Returns the version that is acknowledged after the others have come."""
        with self._started():
            name, device = next(iter(self.devices.items()))
            self.given_up = [(device["host"] + step) % 6 for step in range(3, 6)]
            self._cut_power(away=self.given_up)
            self.asking[name] = Request("only", device["id"], "capacity", 1.5)
            self._settle()
            return device["version"]

    def restore_after_a_start_on_empty_data(self, repeated=True):
        """The backup of the shared disk shows a proposal as dropped. The start on empty data puts it in force."""
        with self._started():
            name, device = next(iter(self.devices.items()))
            self.island = host, *holders = [(device["host"] + step) % len(self.hosts) for step in range(3)]
            self.asking[name] = Request("first", device["id"], "capacity", 0.5)
            self._settle()
            self.asking[name] = Request("forgotten", device["id"], "capacity", 1.5)
            while not all(any(copy.version == 1002 for copy in self.machines[h].node.records()) for h in holders):
                self._step()
            del self.asking[name]
            device["sent"] = False
            self._cut_power(away=holders)
            self.island = ()
            self._settle()
            old_records = self.machines[host].node.records()
            for number in (GRID, host):
                self._back_up(number)
                self._crash(number, 1)
                shutil.rmtree(self.folder / str(number))
            self.disks[host], self.forgetting = VirtualDisk(), True
            self._cut_power()
            self._wait(2 * WAIT_TICKS)
            assert self.machines[host].node.status(device["id"])["version"] == 1002
            if repeated:
                self.asking[name] = Request("forgotten", device["id"], "capacity", 1.5)
            else:
                device |= {"version": 1002, "scale": 1.5 * device["scale"]}
            self._settle()
            assert (device["version"] > 1002) == repeated
            self._cut_power(restored=(GRID, host), old_records=old_records)
            self._settle()

    def revive_the_older_of_two_proposals(self, restarting, scale=0.5):
        """Each reached one holder. A shared disk fails while that of the later is away, and again once it is back."""
        with self._started():
            name, device = next(iter(self.devices.items()))
            host, first, second = [(device["host"] + step) % len(self.hosts) for step in range(3)]
            self.asking[name] = Request("first", device["id"], "capacity", 1.5)
            self._settle()
            older, later = (Request(str(each), device["id"], "capacity", each) for each in (scale, 0.8))
            for request, holder in ((older, first), (later, second)):
                self.island = host, holder
                self.machines[host].node.submit(request)
                self._wait(2 * WAIT_TICKS)
            self.island = ()
            self._lose_a_shared_disk(host, away=[second])
            self._wait(2 * WAIT_TICKS)
            assert self.machines[host].node.status(device["id"])["version"] == 1002
            if restarting:
                self._crash(host, 1)
            self.asking[name] = older
            self._settle()
            self._lose_a_shared_disk(host)
            self._settle()

    def _lose_a_shared_disk(self, host, away=()):
        for number in (GRID, *self.disks):
            self._crash(number, 4 * WAIT_TICKS if number in away else 1)
        for number in (GRID, host):
            self._back_up(number)
            self._spoil(number, "lost", [])
        self.forgetting = True

    def change_a_device_while_another_waits(self, losing_data=False):
        """For one of its holders, since a shared disk shows its change as a proposal. Then both are silent."""
        with self._started():
            (name, device), *rest = self.devices.items()
            host = device["host"]
            self.island = _, *holders = [(host + step) % len(self.hosts) for step in range(3)]
            self.asking[name] = Request("only", device["id"], "capacity", 1.5)
            while not (old_records := self.machines[host].node.records()):
                self._step()
            for number in (GRID, host):
                self._back_up(number)
            while self.asking:
                self._step()
            self._cut_power(restored=(GRID, host), old_records=old_records)
            self._crash(holders[0], 10**6)
            self.island, sibling = (), next(other for other, each in rest if each["host"] == host)
            self.asking[sibling] = Request("other", self.devices[sibling]["id"], "capacity", 1.5)
            self._wait(4 * WAIT_TICKS)
            assert not self.asking
            self._cut_power(away=holders)
            if losing_data:
                self._back_up(GRID)
                self._crash(GRID, 1)
                self._spoil(GRID, "lost", [])
            self._settle()

    def restart_a_host_without(self, dead, times):
        """The grid process runs on. Returns the epochs on host 0."""
        with self._started():
            self._crash(dead, 10**6)
            for _ in range(times):
                self._crash(0, 1)
                self._wait(6)
            self._wait(WAIT_TICKS)
            return self._epochs_in_use(0)

    def restart_on_full_disks(self, times, power_cuts=0, times_before=0):
        """Every host's disk is full, and one host starts again and again. Returns the states on it."""
        with self._started():
            for _ in range(power_cuts):
                self._cut_power()
                self._wait(WAIT_TICKS)
            for count in range(times_before + times):
                self._crash(0, 1)
                self._step()
                for host in self.hosts:
                    self.machines[host].full = count >= times_before
                self._wait(6)
            return self._states_on(0)

    def restore_an_installation_that_lost_its_id(self, later):
        """It reached no host. The grid process takes `later` others on empty data, and gets its old data back."""
        with self._started():
            for host in self.hosts:
                self._crash(host, 10)
            self._install("never acknowledged")
            self._wait(5)
            self.installing.clear()
            self._crash(GRID, 10)
            self._back_up(GRID)
            shutil.rmtree(self.folder / str(GRID))
            self.forgetting = True
            for number in range(later):
                self._install(f"acknowledged {number}")
            self._settle()
            self._crash(GRID, 1)
            self._spoil(GRID, "old", [])
            self._wait(4 * WAIT_TICKS)
            self._settle()

    def _install(self, name):
        self.installing[name] = SOLAR | {"device": name, "bus": self.scenario.buses.name[self.scenario.devices.bus[0]]}

    def _wait(self, ticks):
        for _ in range(ticks):
            self._step()

    def _back_up(self, number):
        shutil.copytree(self.folder / str(number), self.folder / f"old-{number}")

    def see_block(self, _, block):
        devices = min(block.version.shape[1], len(self.recorded))
        if not self.forgetting:
            assert (block.version[0, :devices] >= self.recorded[:devices]).all(), "the record shows a change undone"
        self.recorded = block.version[-1]
        soc = block.soc[block.soc > 0]
        assert ((soc > 0.05) & (soc < 1)).all(), "a battery has left its range"

    def _round(self, fault):
        pick, host = self.random, self.random.randrange(len(self.hosts))
        hit = [host] if fault.startswith("a host") else [GRID, host] if fault.endswith("a host") else [GRID]
        self._work(20)
        if self.stormy and len(self.disks) > 3 and (absent := pick.choice(list(self.disks))) != host:
            self._crash(absent, pick.choice((60, 200, 300)))
            self._work(pick.choice((0, 100)))
        for number in hit:
            self._work(pick.choice((0, 40)))  # a backup copies one folder after the other
            self._back_up(number)
        old_records = self.machines[host].node.records()
        fresh = self.stormy and pick.random() < 0.5
        self._work(0 if fresh else pick.randint(40, 100))
        self.machines[GRID].full = fault == "full"
        self._work(pick.randint(0, 20 if fresh else 50))
        for number in {*hit, *(self.disks if self.others_late else pick.choice(([], [host], self.disks)))}:
            late_ticks = 1 if number in hit else 4 * WAIT_TICKS
            self._crash(number, late_ticks if self.others_late else pick.choice((1, 1, 10, 50)))
        for number in hit:
            self._spoil(number, fault, old_records)
        self.done[fault] += 1
        self.forgetting = fault not in ("crash", "full", "a host's lost")  # until a silent host has told what it knows
        for _ in range(pick.randint(0, 6) if self.stormy else 0):
            self._work(pick.choice((1, 2, 3, 5, 10, WAIT_TICKS)))
            for number in pick.choice(
                ([GRID], [host], [GRID, host], [pick.choice(list(self.disks))], list(self.machines))
            ):
                self._crash(number, pick.choice((1, 1, 5, 40)))
        self._work(pick.randint(0, 40))
        if (again := pick.choice((None, GRID, host))) in self.machines:
            self._crash(again, 5)
        self._settle()

    def _spoil(self, number, fault, old_records):
        data = self.folder / str(number)
        if fault == "damaged":
            for path in sorted(data.glob("[ij]*")):
                path.write_bytes(path.read_bytes()[: self.random.randrange(path.stat().st_size - 1)])
        elif "lost" in fault or "old" in fault:
            shutil.rmtree(data)
            if "old" in fault:
                shutil.copytree(self.folder / f"old-{number}", data)
            if number != GRID:
                self.disks[number] = VirtualDisk()
                self.disks[number].write(-1, old_records if "old" in fault else [])
                self.disks[number].poll(0)
                self.used += [self.disks[number]] * ("old" in fault)
        shutil.rmtree(self.folder / f"old-{number}")

    def _crash(self, number, down_ticks):
        machine, self.back_at[number] = self.machines.pop(number, None), self.tick + down_ticks
        self.wire = [datagram for datagram in self.wire if number not in (datagram.sender, datagram.receiver)]
        if machine and number != GRID:
            self.disks[number].crash(machine.tick, {*machine.node.core.ids.tolist(), backup_holder(number)}, "kept")
            for name in self.asking:
                self.devices[name]["sent"] &= self.devices[name]["host"] != number

    def _work(self, ticks):
        pick, buses = self.random, self.scenario.buses.name[self.scenario.devices.bus].tolist()
        for _ in range(ticks):
            if pick.random() < 0.04:
                name = f"new {self.tick}"
                self.installing[name] = pick.choice((SOLAR, BATTERY)) | {"device": name, "bus": pick.choice(buses)}
            if pick.random() < 0.2 and (name := pick.choice(list(self.devices)[-10:])) not in self.asking:
                kind = pick.choice(("capacity", "capacity", "retire", "enroll", "enroll"))
                scale = pick.choice((0.5, 0.9, 1.5)) if kind == "capacity" else None
                self.asking[name] = Request(
                    str(self.tick), self.devices[name]["id"], kind, scale, reseed=self.reseeding
                )
            self._step()

    def _settle(self):
        for _ in range(SETTLE_TICKS):
            self._step()
            busy = self.installing or self.asking or self.back_at or self.machines[GRID].recollection.silent
            busy = busy or (backing := self.machines[GRID].site.backing).known < backing.in_force
            if not busy and all("version" in state for state in self._states()):
                break
        else:
            stuck = [state for state in self._states() if "version" not in state]
            raise AssertionError(f"it did not settle: {self.installing}, {self.asking}, {stuck}")
        self._compare()
        self._wait(100)  # for the copies that a lost disk held
        self._compare()

    def _compare(self):
        for (name, device), state in zip(self.devices.items(), self._states(), strict=True):
            assert np.isclose(state["kva"], device["kva"] * device["scale"], rtol=1e-4), f"{name}: {state}, {device}"
            assert (state["state"] == "enrolled") == device["enrolled"], f"{name}: {state}, {device}"
            assert self.machines[GRID].site._route(f"{INSTALL_PATH}/{name}", None).body["host"] == device["host"]
        assert len({device["id"] for device in self.devices.values()}) == len(self.devices)

    def _states(self):
        for device in self.devices.values():
            node = self.machines[device["host"]].node
            yield node.status(device["id"]) if device["id"] in node.core.ids else {}

    def _step(self):
        self.tick += 1
        for number in [number for number, tick in self.back_at.items() if tick <= self.tick]:
            del self.back_at[number]
            self.machines[number] = GridMachine(self) if number == GRID else HostMachine(self, number)
        wire, self.wire, outputs = self.wire, [], []
        for machine in self.machines.values():
            machine.sync()
        if self.cut_off:
            self.cut_off.step([], None)
            self.wire.clear()
        grid = self.machines.get(GRID)
        try:
            measured = grid.step([datagram for datagram in wire if datagram.receiver == GRID]) if grid else {}
        except ledger.Superseded:
            self._crash(GRID, 5)
            grid, measured = None, {}
        except Replaced:
            assert grid is self.replaced, "a grid process with no twin has been fenced"
            self._crash(GRID, 10**6)
            grid, measured = None, {}
        measured |= self.elsewhere.step() if self.elsewhere else {}
        for host in [machine for machine in self.machines.values() if machine is not grid]:
            try:
                output = host.step([item for item in wire if item.receiver == host.number], measured.get(host.number))
            except ledger.Superseded:
                self._crash(host.number, 5)
                continue
            if output and host.number in self.hosts:
                self._judge(output.commands)
                grid.part.hear(answers(output.commands, output.reports), host.number)
                grid.part.accept()
            elif output:
                self.elsewhere.grid.accept(output.commands, output.reports)
            if output:
                outputs.append((host, output))
            for answer in host.node.answers():
                self._hear(answer)
            if host.node.fenced.all():
                assert host is self.replaced, "a host with no twin has been fenced"
                self._crash(host.number, 1)
        for host in [machine for machine in self.machines.values() if machine is not grid]:
            for sender, output in outputs:
                if (sender.number in self.island) != (host.number in self.island):
                    continue
                if (sender.number in self.hosts) == (host.number in self.hosts):
                    host.node.arrive(sender.tick, output.frames, output.mail)
                host.node.arrive_from_hosts([item for item in output.host_mail if item.to_host == host.number])
        self._operate(grid)

    def _operate(self, grid):
        for name, description in list(self.installing.items()) if grid else ():
            code, answer, _ = grid.site._route(INSTALL_PATH, description)
            assert code in (200, 503), answer
            if code == 200:
                devices = grid.site.scenario.devices
                (id_,) = devices.id[devices.name == name].tolist()
                self.devices[name] = self._device(id_, answer["host"], self.installing.pop(name)["kva"], False)
                self.asking[name] = Request("first", id_, "enroll")
                self.done["installed"] += 1
        for name, request in self.asking.items():
            device = self.devices[name]
            host = self.machines.get(device["host"])
            if host and not device["sent"] and device["id"] in host.node.core.ids:
                device["sent"] = True
                host.node.submit(request)

    def _hear(self, answer):
        request = answer.request
        name, device = next(item for item in self.devices.items() if item[1]["id"] == request.device)
        assert answer.status != "refused" or request.scale == FAR_TOO_MUCH, answer
        device["sent"] = False
        if answer.status == "refused":
            del self.asking[name]
            self.done["refused"] += 1
        if answer.status == "acknowledged":
            del self.asking[name]
            device["scale"] *= request.scale or 1
            device["enrolled"] = {"enroll": True, "retire": False}.get(request.kind, device["enrolled"])
            device["version"] = answer.record.version
            self.done["acknowledged"] += 1

    def _judge(self, commands):
        by_id = {device["id"]: device for device in self.devices.values()}
        for command in commands[commands["action"] == Action.SET]:
            if device := by_id.get(int(command["device"])):
                if command["version"] < device["version"]:
                    raise ChangeLost(f"{command} goes back on {device}")
                content, key = command[["scale", "enrolled"]].item(), command[["device", "version"]].item()
                assert self.contents.setdefault(key, content) == content, f"{key} has two contents"
                assert abs(command["kvar"]) <= KVAR_SHARE * device["kva"] * command["scale"] * 1.0001 + 1e-6
                start = command[["epoch", "start"]].item()
                if self.starts.setdefault((device["id"], start[0]), start) != start:
                    raise EpochReused(f"{command} has a spent epoch")
                if start[0] < device["start"][0]:
                    raise EpochFell(f"{command} goes back on {device}")
                device["start"] = start

    @staticmethod
    def _device(id_, host, kva, enrolled):
        fresh = {"scale": 1, "version": 0, "start": (0, 0), "sent": False}
        return {"id": id_, "host": host, "kva": kva, "enrolled": enrolled, **fresh}


class WildSchedule(Schedule):
    """The backup is of any moment, and hosts stop, freeze or fill their disks around it. Some return late."""

    sizes = (2, 0), (3, 0), (3, 0), (4, 0), (5, 0), (7, 0), (1, 3), (2, 3)  # its own hosts, and another process's

    def __init__(self, seed, folder):
        hosts, elsewhere = random.Random(-seed).choice(self.sizes)
        super().__init__(seed, folder, hosts=hosts, hosts_elsewhere=elsewhere)
        self.reseeding = seed % 2 > 0
        self.frozen = {}  # with the tick at which each wakes

    def _step(self):
        for number in [number for number, (tick, _) in self.frozen.items() if tick <= self.tick]:
            self._thaw(number)
        super()._step()

    def _thaw(self, number):
        if number in self.frozen:
            self.machines[number] = self.frozen.pop(number)[1]

    def _crash(self, number, down_ticks):
        self._thaw(number)
        super()._crash(number, down_ticks)

    def _states(self):
        return [{}] if self.frozen else super()._states()

    def _choose_host(self):
        return self.random.randrange(len(self.hosts))

    def _choose_away(self, others):
        return self.random.sample(others, self.random.randint(0, min(len(others), 3)))

    def _round(self, fault):
        pick, host = self.random, self._choose_host()
        fault = pick.choice((fault, "old with a host"))
        hit = [host] if fault.startswith("a host") else [GRID, host] if fault.endswith("a host") else [GRID]
        others = [number for number in self.disks if number != host]
        self._work(pick.randint(5, 30))
        self._trouble(host, others, pick.randint(0, 2))
        old_records = self.disks[host].load([*range(1000), backup_holder(host)])
        for number in hit:
            self._back_up(number)
        self._trouble(host, others, pick.randint(0, 3))
        self._work(pick.choice((0, 3, 10, 30)))
        away = self._choose_away(others)
        for number in {*hit, *pick.choice(([host], self.disks, self.disks))}:
            self._crash(number, pick.choice((50, 4 * WAIT_TICKS)) if number in away else 1)
        for number in hit:
            self._spoil(number, fault, old_records)
        self.done[fault] += 1
        self.forgetting = True
        self._trouble(host, others, pick.randint(0, 4))
        for machine in [*self.machines.values(), *(machine for _, machine in self.frozen.values())]:
            machine.full = False
        self._settle()

    def _trouble(self, host, others, times):
        pick = self.random
        for _ in range(times):
            other, down_ticks = pick.choice(others), pick.choice((1, 5, 100))
            if self.seed % 4 and pick.random() < 0.4 and (number := pick.choice((host, other))) in self.machines:
                self.frozen[number] = self.tick + pick.choice((5, 20, 60)), self.machines.pop(number)
            if pick.random() < 0.2 and (machine := self.machines.get(pick.choice((host, other, GRID)))):
                machine.full = True
            else:
                for number in pick.choice(([other], [other], [host], [GRID], [GRID, host], list(self.machines))):
                    self._crash(number, down_ticks if number == other else 1)
            self._work(pick.choice((0, 2, 5, 12, 45)))


class IslandSchedule(WildSchedule):
    """Three hosts of many hold all copies of their changes. Two of them are the last to return."""

    sizes = (5, 0), (6, 0), (6, 0), (7, 0), (9, 0), (4, 3)

    def _choose_host(self):
        host = self.random.choice(list(self.devices.values())[-10:])["host"]
        self.island = [(host + step) % len(self.disks) for step in range(3)]
        return host

    def _choose_away(self, others):
        self._work(30)
        holders, self.island = self.island[1:], ()
        return [*holders, *self.random.sample(others, self.random.randint(0, 1))]


class GivingUpSchedule(IslandSchedule):
    """Those that are the last to return are given up. Only a provisional host may go by an older record meanwhile."""

    sizes = (4, 0), (5, 0), (5, 0), (6, 0), (7, 0), (4, 3)

    def _choose_away(self, others):
        for unaware in set(others).difference(self.island) if self.random.random() < 0.6 else ():
            self._crash(unaware, 31)
        self.given_up = super()._choose_away(others)
        return self.given_up

    def _provisional(self):
        return self.machines[GRID].recollection.trust.provisional

    def _states(self):
        return [{}] if self._provisional() else super()._states()

    def _judge(self, commands):
        if self._provisional().isdisjoint(self.machines[GRID].part.hosts_by_id(commands["device"]).tolist()):
            super()._judge(commands)
