"""The aimed drills. Each ends as `Stage.finish` says."""

import shutil
import signal
import time
from collections import Counter
from itertools import product

import pandas as pd

from ..cluster import Relayed, is_grid
from ..damage import change_a_digit, cut_in_half
from ..drills import drain
from ..releases import RELEASES, WITH_OWN_KEYS
from ..scenarios import FEEDERS, SLOW_METERS
from ..service import BACK_S, SETTLE_S
from ..world import read_table
from .absent_hosts import given_up, minority_dead, successor_lost
from .bounds import crowded_device, overload, repeated_datagrams
from .commands import commands_in_faults, most_installations, stopped_commands
from .errands import COPIED_AGAIN_S, begin_installing, change_quiet_devices
from .lagging_disks import recent_snapshots, slow_disks
from .recorded import full_transformers, late_first_commands, noon_on_j1, swing_the_source
from .stage import Aimed, until

SEARCH_S = 10  # before `reseed` applies
GRID_WAIT_S = 60  # for hosts that do not answer
VERSIONS_PER_EPOCH = 1000
BAD_INPUT_EXIT = 2


def installations(stage):
    """The grid process loses power as it installs, its disk fills up in mid-line, and it loses its record."""
    cluster = stage.cluster
    for turn, room_bytes in enumerate([100, None, 0, None]):
        if room_bytes is not None:
            stored = [path for folder in (cluster.record, cluster.data("grid")) for path in folder.glob("*.jsonl")]
            sizes = [path.stat().st_size for path in stored if path.name.startswith(("joins", "install"))]
            cluster.fill_disk("grid", max(sizes, default=0) + room_bytes)
            begin_installing(stage, f"on a full disk {turn}", 3)
            time.sleep(4)
            cluster.free_disk("grid")
            time.sleep(3)
        begin_installing(stage, f"at a power cut {turn}", 6)
        time.sleep(stage.chance.uniform(0.2, 0.3))
        cluster.cut_power("grid")
        if turn == 3:  # the record is not synced
            shutil.rmtree(cluster.record)
        cluster.restart("grid")
        stage.await_devices(f"after the grid's power cut {turn}")


def restart_grid_on(stage, disk, grid="grid"):
    """It may catch up, or refuse such data. Then it gets its own back."""
    cluster, own = stage.cluster, stage.cluster.work / "own-data"
    shutil.copytree(cluster.data(grid), own)
    cluster.restart(grid, disk)
    if until(lambda: cluster.processes[grid].poll() is not None, 15):
        code = cluster.processes[grid].returncode
        stage.verdicts.expect("operation", "a refused start exits with 2", code == BAD_INPUT_EXIT, f"it gave {code}")
        stage.verdicts.sums[f"grid refused {disk} data"] += 1
        cluster.cut_power(grid)
        shutil.rmtree(cluster.data(grid), ignore_errors=True)
        shutil.copytree(own, cluster.data(grid))
        cluster.restart(grid)
    shutil.rmtree(own)
    stage.await_devices(f"after the grid's start on {disk} data")


def grid_data(disk, with_record=False):
    """Alone, and then in a power cut everywhere. `with_record`, its record was on the same disk."""

    def script(stage):
        cluster = stage.cluster
        for everywhere in False, True:
            cluster.back_up("grid")
            if with_record:
                cluster.freeze("grid")
                shutil.copytree(cluster.record, cluster.work / "old-record", ignore=shutil.ignore_patterns("*.parquet"))
                cluster.thaw("grid")
            begin_installing(stage, f"before the loss {everywhere}", 3)
            cluster.kill(0)
            cluster.restart(0)
            change_quiet_devices(stage, f"before the loss {everywhere}")
            stage.cut_all_power() if everywhere else cluster.cut_power("grid")
            if everywhere:
                stage.restart_all(but={"grid"})
            if with_record:
                shutil.rmtree(cluster.record)
                old = cluster.work / "old-record"
                old.rename(cluster.record) if disk == "old" else shutil.rmtree(old)
            restart_grid_on(stage, disk)
            begin_installing(stage, f"after the loss {everywhere}", 3)
            change_quiet_devices(stage, f"after the loss {everywhere}")

    return script


def grid_lost_in_mid_change(stage):
    """Power cuts everywhere under many clients, each of which takes the grid's data. A host has just restarted."""
    cluster = stage.cluster
    for turn in range(8):
        cluster.back_up("grid")
        time.sleep(1)
        cluster.kill(host := stage.chance.choice(stage.hosts))
        cluster.restart(host)
        begin_installing(stage, f"turn {turn}", 2)
        time.sleep(stage.chance.uniform(0.3, 3))
        stage.cut_all_power()
        shutil.rmtree(cluster.record)
        stage.restart_all(but={"grid"})
        cluster.restart("grid", ["lost", "old"][turn % 2])
        stage.await_devices(f"after power cut {turn}")


def grid_lost_without_a_host(stage):
    """The grid process begins on empty data while a host is down, and then while one is frozen. It tires of waiting."""
    cluster = stage.cluster
    for host, (leave, come_back) in enumerate([(cluster.kill, cluster.restart), (cluster.freeze, cluster.thaw)]):
        begin_installing(stage, f"turn {host}", 6)
        change_quiet_devices(stage, f"turn {host}")
        leave(host)
        cluster.cut_power("grid")
        cluster.restart("grid", "lost")
        other = stage.quiet_devices(3)[0]
        until(lambda name=other: time.sleep(2) or "version" in stage.status(name), GRID_WAIT_S + BACK_S["kept"])
        begin_installing(stage, f"meanwhile {host}", 3)
        time.sleep(5)
        cluster.cut_power("grid")
        come_back(host)
        cluster.restart("grid")
        stage.await_devices(f"once host {host} was back")


def shared_machine(disk):
    """The grid process and a host run on one machine. It gets a new disk, or a backup that took seconds to make."""

    def script(stage):
        cluster = stage.cluster
        for node in "grid", 0:
            time.sleep(3)
            cluster.back_up(node)
        begin_installing(stage, "before the loss", 8)
        change_quiet_devices(stage, "before the loss")
        time.sleep(COPIED_AGAIN_S)
        cluster.cut_power("grid")
        cluster.cut_power(0)
        shutil.rmtree(cluster.record)
        cluster.restart(0, disk)
        restart_grid_on(stage, disk)
        change_quiet_devices(stage, "after the loss")

    return script


def damaged_folders(stage):
    """In each power cut, all of one process's files but its database have a digit changed, or lose their end."""
    cluster = stage.cluster
    begin_installing(stage, "before", 8)
    for turn, (node, spoil) in enumerate(product(["grid", 1], [change_a_digit, cut_in_half])):
        change_quiet_devices(stage, f"turn {turn}")
        stage.cut_all_power()
        for path in (path for path in cluster.data(node).iterdir() if path.suffix in (".jsonl", ".npz")):
            spoil(content := bytearray(path.read_bytes()))
            path.write_bytes(content)
        stage.restart_all()
        stage.await_devices(f"after {spoil.__name__} on {node}")
        for new in stage.operators.installed:
            described = {key: value for key, value in new.items() if key != "neighbors"}
            code, answer = stage.operators.post_installation(described)
            stage.verdicts.expect("durability", "an installation is as described", code in (200, 503), f"{answer}")


def add_a_region(scenario):
    """The same network again, under a source of its own."""
    for file, names in ("buses.csv", ["bus", "parent", "feeder"]), ("devices.csv", ["device", "bus", "zone"]):
        table = read_table(scenario / file)
        copy = table.assign(**{name: table[name].where(table[name] == "", "B" + table[name]) for name in names})
        pd.concat([table, copy]).to_csv(scenario / file, index=False)


def two_grids(stage):
    """Both are asked for the same names at once, also while one is down or frozen."""
    cluster, buses = stage.cluster, {}
    for grid in "grid", "grid1":
        for bus in stage.devices.bus.iloc[[0, -1]]:
            sensor = {"device": f"which {grid} {bus}", "bus": bus, "kind": "sensor"}
            if until(lambda s=sensor, g=grid: (stage.operators.post_installation(s, g)[0] or 503) % 503, 30) == 200:
                buses[grid] = [bus]
    for turn, fault in enumerate([None, (cluster.freeze, cluster.thaw), (cluster.cut_power, cluster.restart), None]):
        if fault:
            fault[0]("grid1")
        for grid in buses:
            begin_installing(stage, f"for both {turn}", 6, grid, buses[grid])
            begin_installing(stage, f"for {grid} {turn}", 2, grid, buses[grid])
        time.sleep(4)
        if fault:
            fault[1]("grid1")
        time.sleep(8)
    stage.operators.await_work(SETTLE_S)
    counts = Counter(new["device"] for new in stage.operators.installed)
    for name, count in counts.items():
        stage.verdicts.expect("idempotence", "a name belongs to one device", count == 1, name)
    stage.verdicts.expect("operation", "a free name is installed", len(counts) == 4 * 10, f"{len(counts)} of 40")
    stage.for_each(list(counts), lambda name: stage.ask(name, "cut", scale=0.5))


def reseed_findable(stage):
    """A host loses its disk while it is cut off. Requests with `reseed` are under way as it is heard again."""
    stage.operators.extra_fields = {"reseed": True}
    for host in stage.hosts:
        names = change_quiet_devices(stage, f"before {host}", host)
        stage.cluster.cut_off(host)
        stage.cluster.kill(host)
        stage.cluster.restart(host, "lost")
        time.sleep(SEARCH_S + 4)
        for name in names:
            stage.begin(name, "with reseed", scale=0.9, reseed=True)
            time.sleep(stage.chance.uniform(0, 0.2))
        stage.cluster.cut_off()
        stage.await_devices(f"after host {host} was heard again")
        time.sleep(5)


def reseed_lost(stage):
    """Every host loses its disk at once. Only `reseed` brings a changed device back, from its row."""
    names, expect = change_quiet_devices(stage, "doomed", 0), stage.verdicts.expect
    stage.unordered.update(names)
    for host in stage.hosts:
        stage.cluster.kill(host)
    for host in stage.hosts:
        stage.cluster.restart(host, "lost")
    started_s = time.monotonic()

    def reseed(name):
        plain = stage.ask(name, "plain", scale=0.5, patience_s=6 if name in names[::2] else SEARCH_S + 6)
        expect("durability", "a lost record takes no plain request", plain.get("status") == "retry", f"{plain}")
        expect("durability", "a lost record shows as recovering", stage.status(name)["state"] == "recovering", name)
        answer = stage.ask(name, "again", scale=0.25, reseed=True)
        expect("operation", "`reseed` applies to the table's row", answer.get("new_scale") == 0.25, f"{answer}")
        expect("durability", "`reseed` waits for the search", time.monotonic() - started_s > SEARCH_S, name)

    stage.for_each(names, reseed)
    stage.cut_all_power()
    stage.restart_all(but={0})
    stage.cluster.restart(0, "lost")
    stage.await_devices("after a reseeded host's second loss")
    for name in names:
        answer = stage.ask(name, "again", scale=0.25, reseed=True)
        expect("idempotence", "a repeated `reseed` takes effect once", answer.get("new_scale") == 0.25, f"{answer}")


def keep_busy(stage, name, changes, clients):
    """Each client sends its next change at once, so that one is always waiting."""

    def work(client):
        for number in range(client, changes, clients):
            kva = round(stage.devices.kva[name] * (1 + number / 10_000), 4)
            answer = stage.ask(name, f"busy {number}", kva=kva, patience_s=SETTLE_S)
            taken = answer.get("status") == "acknowledged"
            stage.verdicts.expect("operation", "a busy device acknowledges in 30 s", taken, f"{number}: {answer}")
            if not taken:
                return

    stage.for_each(range(clients), work)


def busy_device(stage):
    keep_busy(stage, stage.quiet_devices()[0], VERSIONS_PER_EPOCH + 40, clients=4)


def busy_then_wiped(stage):
    """After several pages of ids, the disks go one by one. Old ids stay known, and new ones are taken."""
    name = stage.quiet_devices(0)[0]
    keep_busy(stage, name, 200, clients=2)
    for host in 1, 2, 0:
        stage.cluster.kill(host)
        stage.cluster.restart(host, "lost")
        time.sleep(15)
    for request_id, fields in ("busy 0", {"kva": round(stage.devices.kva[name], 4)}), ("new", {"scale": 0.5}):
        answer = stage.ask(name, request_id, **fields)
        stage.verdicts.expect("durability", "no id is lost", answer.get("status") == "acknowledged", f"{answer}")


def full_disks(stage):
    """Disks fill up under running hosts, and are full when hosts start. `reseed` is no way round that."""
    cluster = stage.cluster
    change_quiet_devices(stage, "with room")
    for hosts in [0], [1, 2]:
        for host in hosts:
            cluster.fill_disk(host)
        name = stage.quiet_devices(hosts[0])[-1]
        answer = stage.ask(name, "without room", scale=0.7, patience_s=6)
        stage.verdicts.expect("durability", "a full disk acknowledges nothing", answer["status"] == "retry", name)
        stage.verdicts.expect("operation", "control goes on on a full disk", "ratio" in stage.status(name), name)
        for host in hosts:
            cluster.free_disk(host)
        stage.ask(name, "without room", scale=0.7)
    for how in signal.SIGTERM, signal.SIGKILL:
        for host in stage.hosts:
            cluster.kill(host, how)
        for host in stage.hosts:
            cluster.restart(host, "full")
        time.sleep(SEARCH_S + BACK_S["kept"] / 2)
        for name in stage.quiet_devices()[::3]:
            stage.begin(name, f"with reseed {how}", scale=0.9, reseed=True)
        time.sleep(2)
        for host in stage.hosts:
            cluster.free_disk(host)
            time.sleep(stage.chance.uniform(0, 1))
        stage.await_devices("once there was room")


def rolling_disks(stage):
    """Each host's disk is replaced once the last one has had some seconds to get its copies."""
    change_quiet_devices(stage, "before")
    for host in [*stage.hosts] * 2:
        stage.cluster.kill(host)
        stage.cluster.restart(host, "lost")
        stage.await_devices(f"after host {host} got a new disk")
        time.sleep(COPIED_AGAIN_S)


def slow_the_ramps(scenario):
    read_table(scenario / "devices.csv").assign(ramp_kw_s=0.2).to_csv(scenario / "devices.csv", index=False)


def disks_in_mid_cut(disk):
    """The two other hosts get such a disk in turn while cuts wait for the ramp. The own disk goes once one is taken."""

    def script(stage):
        cluster, before = stage.cluster, len(stage.operators.acknowledged)
        time.sleep(30)  # until the outputs are at their limits
        for host in 1, 2:
            cluster.back_up(host)
        for name in stage.quiet_devices(0):
            stage.begin(name, "slow cut", scale=0.1)
        for host in 1, 2:
            time.sleep(3)
            cluster.kill(host)
            cluster.restart(host, disk)
            stage.for_each(stage.quiet_devices(host), lambda name: until(lambda: "version" in stage.status(name), 30))
        waiting = len(stage.operators.acknowledged)
        stage.verdicts.sums["cuts taken too soon to count"] += waiting - before
        taken = until(lambda: len(stage.operators.acknowledged) > waiting, 2 * SETTLE_S)
        stage.verdicts.expect("operation", "a cut is acknowledged after its ramp", taken)
        cluster.cut_power(0)
        cluster.restart(0, "lost")

    return script


def quicken_the_table(scenario):
    read_table(scenario / "devices.csv").assign(lag_s=0.2, poll_s=0.1, dead_s=0).to_csv(
        scenario / "devices.csv", index=False
    )


def installed_batteries(stage):
    """They have the scenario's slow hardware, among quick neighbors, and are run down to their floor at full power."""
    names = [f"nearly flat {number}" for number in range(4)]
    for number, name in enumerate(names):
        new = {
            "device": name,
            "bus": stage.chance.choice(list(stage.devices.bus)),
            "kind": "battery",
            "kva": 6,
            "kw": 5,
        }
        new |= {"ramp_kw_s": 2, "kwh": 2, "soc": 0.205 + 0.002 * number, "soc_min": 0.2, "soc_max": 0.9}
        stage.cluster.placement[name] = stage.operators.post_installation(new)[1]["host"]
        stage.unordered.add(name)
        stage.operators.installed.append(new)
        stage.ask(name, "first", "enroll")
    for second in range(45):
        if second == 12:
            stage.cluster.kill(host := stage.cluster.placement[names[-1]])
            stage.cluster.restart(host, "lost")
        for answer in (answer for answer in map(stage.status, names) if answer.get("soc")):
            stage.verdicts.expect("safety", "charge inside its range", answer["soc"] > 0.2 - 1e-6, f"{answer}")
        time.sleep(1)


def make_devices_odd(scenario):
    devices = read_table(scenario / "devices.csv")
    devices["kvar_gain"] = [[1, 1.3, 0, -1, 0.5][row % 5] for row in devices.index]
    devices["takes_part"] = ["no" if kind == "solar" and row % 4 == 0 else "yes" for row, kind in devices.kind.items()]
    devices.to_csv(scenario / "devices.csv", index=False)


def odd_devices(stage):
    """Roofs that take no part and inverters that give other vars than they are asked for, in a sun over 1."""
    change_quiet_devices(stage, "odd")
    time.sleep(30)


def upgrade(stage):
    """An earlier release prepared the cluster and wrote its disks. It loses power, and today's code starts."""
    cluster = stage.cluster
    begin_installing(stage, "before", 4)
    change_quiet_devices(stage, "before")
    time.sleep(5)
    stage.cut_all_power()
    cluster.upgrade()
    stage.restart_all()
    stage.await_devices("after the upgrade")
    for name in stage.quiet_devices()[:6]:
        stage.ask(name, "before", scale=0.123)
    begin_installing(stage, "after", 4)
    change_quiet_devices(stage, "after")


def upgrade_in_turn(stage):
    """One process after another, in any order, while clients work. The last host to go also gets a new disk."""
    cluster = stage.cluster
    begin_installing(stage, "before", 4)
    change_quiet_devices(stage, "before")
    cluster.upgrade()
    for node in stage.chance.sample(["grid", *stage.hosts[:-1]], len(stage.hosts)):
        cluster.kill(node, signal.SIGTERM)
        cluster.restart(node)
        begin_installing(stage, f"beside {node}", 2)
        time.sleep(8)
    cluster.kill(stage.hosts[-1], signal.SIGTERM)
    cluster.restart(stage.hosts[-1], "lost")


def upgrade_in_trouble(stage):
    """Today's code first starts on full disks and then loses power as it starts, again and again. One disk is new."""
    cluster, lost = stage.cluster, stage.chance.choice(stage.hosts)
    begin_installing(stage, "before", 4)
    change_quiet_devices(stage, "before")
    time.sleep(COPIED_AGAIN_S)
    stage.cut_all_power()
    cluster.upgrade()
    for node in cluster.ports:
        cluster.restart(node, "lost" if node == lost else "full")
    time.sleep(6)
    for after_s in sorted(stage.chance.uniform(0.3, 4) for _ in range(8)):
        stage.cut_all_power()
        stage.restart_all()
        time.sleep(after_s)
    stage.await_devices("after the upgrade")
    change_quiet_devices(stage, "after")


def grid_lost_after_upgrade(stage):
    """As soon as today's code answers, the grid process loses its data and its record."""
    begin_installing(stage, "before", 4)
    change_quiet_devices(stage, "before")
    time.sleep(5)
    stage.cut_all_power()
    stage.cluster.upgrade()
    stage.restart_all()
    stage.await_devices("after the upgrade")
    stage.cut_all_power()
    shutil.rmtree(stage.cluster.record)
    stage.restart_all(but={"grid"})
    stage.cluster.restart("grid", "lost")


def grid_lost_and_flapping(stage):
    """A grid process and a host lose their shared disk, and then their power again and again as they catch up."""
    cluster, chance = stage.cluster, stage.chance
    for turn, disk in enumerate(["lost", "old", "old", "lost"]):
        grid, host = chance.choice([node for node in cluster.ports if is_grid(node)]), chance.choice(stage.hosts)
        for node in grid, host:
            cluster.back_up(node)
        begin_installing(stage, f"turn {turn}", 4, grid)
        change_quiet_devices(stage, f"turn {turn}")
        for again in range(5):
            nodes = {grid, host, *chance.sample(stage.hosts, again % 3)}
            for node in nodes:
                cluster.cut_power(node)
            for node in nodes:
                cluster.restart(node, disk if node in (grid, host) and not again else "kept")
            time.sleep(chance.uniform(1, 4))
        stage.await_devices(f"after turn {turn}")
        time.sleep(COPIED_AGAIN_S)


def with_reseed(script):
    def reseeding(stage):
        stage.operators.extra_fields = {"reseed": True}
        script(stage)

    return reseeding


AIMED = {
    "installations": Aimed(installations, 4),
    "grid-empty": Aimed(grid_data("lost"), 4),
    "grid-old": Aimed(grid_data("old"), 4),
    "grid-machine-empty": Aimed(grid_data("lost", with_record=True), 4),
    "grid-machine-old": Aimed(grid_data("old", with_record=True), 4),
    "grid-lost-busy": Aimed(grid_lost_in_mid_change, 4, clients=30, contested=28),
    "grid-lost-alone": Aimed(grid_lost_without_a_host, 4),
    "shared-machine": Aimed(shared_machine("lost"), 4),
    "shared-machine-old": Aimed(shared_machine("old"), 4),
    "damaged-folders": Aimed(damaged_folders, 4),
    "two-grids": Aimed(two_grids, 4, clients=0, edit=add_a_region, options=("--grids", 2)),
    "reseed-findable": Aimed(reseed_findable, 3, Relayed, contested=6),
    "reseed-lost": Aimed(reseed_lost, 3, clients=0),
    "busy-device": Aimed(busy_device, 1, clients=0),
    "busy-wiped": Aimed(busy_then_wiped, 3, clients=0),
    "full-disks": Aimed(full_disks, 3),
    "rolling-disks": Aimed(rolling_disks, 3),
    "installed-batteries": Aimed(
        installed_batteries, 3, clients=0, settings=SLOW_METERS | {"source_pu": 0.85}, edit=quicken_the_table
    ),
    "odd-devices": Aimed(odd_devices, 3, contested=24, settings={"solar": 1.2}, edit=make_devices_odd),
    "grid-flapping": Aimed(with_reseed(grid_lost_and_flapping), 4),
    "two-grids-flapping": Aimed(grid_lost_and_flapping, 6, edit=add_a_region, options=("--grids", 2)),
    "two-hosts-flapping": Aimed(grid_lost_and_flapping, 2),
    "busy-rolling-disks": Aimed(with_reseed(rolling_disks), 3, clients=7, contested=1),
    "commands-in-faults": Aimed(commands_in_faults, 4, clients=0),
    "stopped-commands": Aimed(stopped_commands, 4, clients=0),
    "most-installations": Aimed(most_installations, 4, clients=0),
    "crowded-device": Aimed(crowded_device, 3, clients=0, options=("--control", "local")),
    "overload": Aimed(overload, 3, settings={"source_pu": 0.93}, edit=drain),
    "repeated-datagrams": Aimed(repeated_datagrams, 3, Relayed),
    "successor-lost": Aimed(successor_lost(frozen=False), 4, Relayed),
    "successor-lost-frozen": Aimed(successor_lost(frozen=True), 3, Relayed),
    **{f"given-up-{disk}": Aimed(given_up(disk), 6) for disk in ("kept", "lost", "old")},
    "one-of-five-dead": Aimed(minority_dead(1), 5),
    "two-of-six-dead": Aimed(minority_dead(2), 6),
    "slow-disks": Aimed(slow_disks, 4),
    "recent-snapshots": Aimed(recent_snapshots, 4),
    "recent-snapshots-of-three": Aimed(recent_snapshots, 3),
    "upgrade-in-turn": Aimed(upgrade_in_turn, 5, release=WITH_OWN_KEYS),
    "late-first-commands": Aimed(late_first_commands, 3, Relayed, clients=0, edit=swing_the_source),
}
if "j1" in FEEDERS:
    for name, options in ("wires", (620,)), ("wires-metered", (1240, "--solar-kw", 7, "--meters", "transformer.*")):
        edit = noon_on_j1("--solar", *options)
        AIMED[name] = Aimed(full_transformers, 4, clients=0, settings=SLOW_METERS, edit=edit)
for suffix, script in ("", upgrade), ("-in-trouble", upgrade_in_trouble), ("-grid-lost", grid_lost_after_upgrade):
    AIMED |= {f"upgrade-{release}{suffix}": Aimed(script, 4, release=release) for release in RELEASES}
AIMED |= {
    f"mid-cut-{disk}": Aimed(disks_in_mid_cut(disk), 3, clients=0, settings={"source_pu": 1.12}, edit=slow_the_ramps)
    for disk in ("lost", "old")
}
