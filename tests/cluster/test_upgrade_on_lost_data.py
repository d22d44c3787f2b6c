"""An upgrade on lost grid data. Of an earlier release, the hosts have only their records, and no tally or ledger."""

import shutil

import pytest
from known_faults import assert_mended, still_broken
from rigs.drills.grid_schedules import GRID, SOLAR, WAIT_TICKS, Schedule

from fairvolt.control.registry.records import Request
from fairvolt.grid import nameplates
from fairvolt.host.api_messages import INSTALL_PATH
from fairvolt.host.store import VirtualDisk
from fairvolt.wire.datagram import Kind


class DeviceMissing(AssertionError):
    pass


class Upgrade(Schedule):
    def run_the_earlier_release(self):
        self.roof = next(iter(self.devices))
        self._install("barn")
        self._settle()
        for name, kind, scale in ((self.roof, "retire", None), ("barn", "capacity", 0.25)):
            self.asking[name] = Request("only", self.devices[name]["id"], kind, scale)
        self._settle()
        grid = self.machines[GRID]
        self.joins, self.earlier_data = grid.site._stored(), grid.part.state(grid.state.tick - 1)
        for number in list(self.machines):
            self._crash(number, 1)
            shutil.rmtree(self.folder / str(number))
        self.forgetting = True

    def upgrade_on_sound_disks(self):
        """All stop, and keep what an earlier release would have left: the stores, and the inverters' numbers."""
        found = self.machines[GRID].part.state(self.machines[GRID].state.tick - 1)
        for number in list(self.machines):
            self._crash(number, 1)
            shutil.rmtree(self.folder / str(number))
        (data := self.folder / str(GRID)).mkdir()
        nameplates.save(data / nameplates.FILE_NAME, found)

    def start_grid(self, joins):
        self._crash(GRID, 1)
        self._step()
        self.machines[GRID].site.recorded = joins

    def upgrade_without_the_roofs_host(self):
        self.run_the_earlier_release()
        self._crash(host := self.devices[self.roof]["host"], 10**6)
        self.start_grid(self.joins)
        self._wait(5 * WAIT_TICKS)
        return host

    def restart_grid(self, losing_data=True):
        self._crash(GRID, 1)
        if losing_data:
            shutil.rmtree(self.folder / str(GRID))
        self.start_grid(self.joins)

    def replace(self, host):
        self._crash(host, 1)
        shutil.rmtree(self.folder / str(host), ignore_errors=True)
        self.disks[host] = VirtualDisk()

    def watch_the_roof(self):
        """The set that it returns fills with what the record shows: whether the roof is enrolled."""
        enrolled, see_block = set(), self.see_block
        self.see_block = lambda part, block: enrolled.update(block.enrolled[:, 0].tolist()) or see_block(part, block)
        return enrolled

    def upgrade_without_a_host(self, step, ran_alone=False):
        """Returns what the record shows: whether the roof is enrolled, and the barn's scale, or None without it."""
        with self._started():
            self.run_the_earlier_release()
            if ran_alone:  # so its data is no longer empty when the hosts come
                self.back_at |= dict.fromkeys(self.hosts, self.tick + 2 * WAIT_TICKS + 1)
                self._wait(2 * WAIT_TICKS)
            self._crash((self.devices[self.roof]["host"] + step) % len(self.hosts), 5 * WAIT_TICKS)
            enrolled, scales, see_block = self.watch_the_roof(), set(), self.see_block

            def see(part, block):
                scales.update(block.scale[:, len(self.scenario.devices) :].ravel().tolist() or [None])
                see_block(part, block)

            self.see_block = see
            self.start_grid(self.joins)
            self._settle()
            return enrolled, scales


@pytest.mark.parametrize("hosts", [1, 2, 3])
def test_an_installed_device_keeps_its_changes(hosts, tmp_path):
    with (world := Upgrade(0, tmp_path, hosts=hosts))._started():
        world.run_the_earlier_release()
        world.start_grid(world.joins)
        world._settle()
        assert list(world._states())[-1]["kva"] == pytest.approx(SOLAR["kva"] * 0.25)


@pytest.mark.parametrize("hosts", [1, 3, 5])
def test_the_earlier_releases_data_may_come_after_the_hosts_ledger_has_begun(hosts, tmp_path):
    with (world := Upgrade(0, tmp_path, hosts=hosts))._started():
        world.run_the_earlier_release()
        world._wait(3 * WAIT_TICKS)
        world._crash(GRID, 1)
        shutil.rmtree(data := tmp_path / str(GRID))
        data.mkdir()
        nameplates.save(data / nameplates.FILE_NAME, world.earlier_data)
        world.start_grid(world.joins)
        world._settle()
        assert list(world._states())[-1]["kva"] == pytest.approx(SOLAR["kva"] * 0.25)


def test_without_the_record_a_lone_host_keeps_its_id_from_a_new_device(tmp_path):
    with (world := Upgrade(0, tmp_path, hosts=1))._started():
        world.run_the_earlier_release()
        world._wait(3 * WAIT_TICKS)
        site, bus = world.machines[GRID].site, world.scenario.buses.name[world.scenario.devices.bus[0]]
        for reply in (
            site._route(f"{INSTALL_PATH}/barn", None),
            site._route(INSTALL_PATH, SOLAR | {"device": "shed", "bus": bus}),
        ):
            assert reply.code == 503 and "has the record of an installed device" in reply.body["reason"]
        world.start_grid(world.joins)
        world._settle()


@pytest.mark.parametrize("ran_alone", [False, True])
@pytest.mark.parametrize(("hosts", "step"), [(3, 0), (3, 1), (5, 0)])
def test_changes_hold_while_a_host_is_down(hosts, step, ran_alone, tmp_path):
    enrolled, scales = Upgrade(0, tmp_path, hosts=hosts).upgrade_without_a_host(step, ran_alone)
    assert enrolled == {False} and scales - {None} == {0.25}
    assert hosts == 3 or None not in scales


@pytest.mark.xfail(strict=True, raises=DeviceMissing, reason="the silent host may have a ledger that comes first")
def test_installed_devices_run_while_one_host_of_three_is_down(tmp_path):
    if None in Upgrade(0, tmp_path, hosts=3).upgrade_without_a_host(1)[1]:
        raise DeviceMissing


@pytest.mark.parametrize("hosts", [3, 5])
@pytest.mark.parametrize("grid_data", ["kept", "lost", "lost in a power cut"])
def test_a_host_that_missed_the_upgrade_gets_its_changes_back_on_empty_data(grid_data, hosts, tmp_path):
    with (world := Upgrade(0, tmp_path, hosts=hosts))._started():
        host = world.upgrade_without_the_roofs_host()
        for number in list(world.machines) if "power" in grid_data else ():
            world._crash(number, 1)
        enrolled = world.watch_the_roof()
        world.restart_grid(losing_data=grid_data != "kept")
        world._wait(5 * WAIT_TICKS)
        world.replace(host)
        world._settle()
        assert enrolled == {False}


def test_a_host_that_was_replaced_meanwhile_passes_the_doubt_on(tmp_path):
    with (world := Upgrade(0, tmp_path, hosts=5))._started():
        host = world.upgrade_without_the_roofs_host()
        world.replace(spare := (host - 1) % 5)
        world._wait(WAIT_TICKS)
        world.restart_grid()
        grid = world.machines[GRID].recollection
        hear, grid.hear = grid.hear, lambda word: word.sender != spare or hear(word)
        world._wait(WAIT_TICKS)
        assert host in grid.doubted


def test_the_doubt_outlasts_a_crash_before_the_grid_process_has_heard_of_it(tmp_path):
    with (world := Upgrade(0, tmp_path, hosts=3))._started():
        host = world.upgrade_without_the_roofs_host()
        world.restart_grid()
        grid = world.machines[GRID].recollection
        hear, grid.hear = grid.hear, lambda word: word.kind == Kind.TALLIES or hear(word)
        world._wait(2 * WAIT_TICKS)
        world.restart_grid(losing_data=False)
        world._wait(WAIT_TICKS)
        world.replace(host)
        world._settle()


def test_once_every_host_has_joined_lost_data_puts_none_in_doubt(tmp_path):
    with (world := Upgrade(0, tmp_path, hosts=5))._started():
        host = world.upgrade_without_the_roofs_host()
        world.replace(host)
        world._settle()
        world._crash(host, 10**6)
        world.restart_grid()
        world._wait(2 * WAIT_TICKS)
        assert not world.machines[GRID].recollection.witnesses.may_miss_changes
        world.replace(host)
        world._settle()


@pytest.mark.parametrize("late", [False, True])
@pytest.mark.parametrize("hosts", [2, 3])
def test_a_change_outlasts_a_disk_that_one_of_its_holders_shared_with_the_grid_process(hosts, late, tmp_path):
    with (world := Upgrade(0, tmp_path, hosts=hosts))._started():
        world.run_the_earlier_release()
        host = world.devices[world.roof]["host"]
        world.replace((host + 1) % hosts)
        if late:
            world._crash((host - 1) % hosts, 5 * WAIT_TICKS)
        enrolled = world.watch_the_roof()
        world.start_grid(world.joins)
        world._settle()
        assert enrolled == {False}


def test_an_installed_device_keeps_its_changes_if_only_the_ledger_is_lost_before_any_tally(tmp_path):
    with (world := Upgrade(0, tmp_path, hosts=3))._started():
        world.run_the_earlier_release()
        host = world.devices["barn"]["host"]
        world.replace(host)
        world.start_grid(world.joins)
        grid = world.machines[GRID]
        while grid.part.state(0).nameplates["version"][-1] != world.devices["barn"]["version"]:
            world._step()
        grid.state._save()
        grid.sync()
        (grid.data / "joins.jsonl").unlink()
        world.restart_grid(losing_data=False)
        world._settle()


def test_a_host_that_has_only_lost_its_notes_revives_no_dropped_request(tmp_path):
    with (world := Schedule(0, tmp_path, hosts=3))._started():
        device = next(iter(world.devices.values()))
        host = device["host"]
        world._crash((host + 1) % 3, 3 * WAIT_TICKS)
        world.machines[host].node.submit(Request("dropped", device["id"], "capacity", 1.5))
        world._settle()
        (tmp_path / str(host) / "inverters.npz").unlink()
        world._cut_power()
        world._settle()


@pytest.mark.parametrize(
    "upgrading", [False, pytest.param(True, marks=still_broken("sound data of that release looks like a backup"))]
)
def test_a_start_on_sound_disks_revives_no_dropped_request(upgrading, tmp_path):
    with (world := Upgrade(0, tmp_path, hosts=3))._started():
        name, roof = next(iter(world.devices.items()))
        world.asking[name] = Request("only", roof["id"], "retire")
        world._settle()
        world._crash((roof["host"] + 1) % 3, 3 * WAIT_TICKS)
        world.machines[roof["host"]].node.submit(Request("dropped", roof["id"], "enroll"))
        world._settle()  # it is still retired
        world.upgrade_on_sound_disks() if upgrading else world._cut_power()
        world._wait(5 * WAIT_TICKS)
        state = next(world._states())["state"]
        roof["enrolled"] = state == "enrolled"  # all else must be as it was acknowledged
        world._settle()
        assert_mended(state == "retired", state)


def test_a_backup_that_lacks_an_acknowledged_change_leaves_the_same_disks_so_the_device_is_named(tmp_path, caplog):
    def disks_at_the_upgrade(is_acknowledged):
        (folder := tmp_path / str(is_acknowledged)).mkdir()
        with (world := Upgrade(0, folder, hosts=3))._started():
            name, roof = next(iter(world.devices.items()))
            sharing, request = (roof["host"] + 1) % 3, Request("only", roof["id"], "retire")
            world._crash(sharing, 3 * WAIT_TICKS)
            world.machines[roof["host"]].node.submit(request)
            world._settle()  # it got "try again"
            backup = world.machines[GRID].part.state(world.machines[GRID].state.tick - 1)
            if is_acknowledged:
                world.asking[name] = request
                world._settle()
                world.disks[sharing] = VirtualDisk()
                world.used.append(world.disks[sharing])
            world.upgrade_on_sound_disks()
            nameplates.save(folder / str(GRID) / nameplates.FILE_NAME, backup)
            stores = [{entry[1:] for entry in disk.load(disk.holders)} for disk in world.disks.values()]
            roof["enrolled"], world.forgetting = False, True
            world._settle()
            return stores, backup.nameplates.tobytes()

    assert disks_at_the_upgrade(True) == disks_at_the_upgrade(False)
    assert caplog.text.count("unconfirmed_change") == 2
