"""What befalls the machines in each drill of the territory."""

import signal
import time
from math import inf

from ..cluster import InTheFolder, fairvolt, is_grid, spare_port
from ..relay import LOOPBACK
from ..season.drills import isolate, recover, stall, strike
from ..season.town import HOME, NEIGHBOR, THIRD, ZONES
from .cells import ZONES_OF
from .stage import Territory

RELEASED = "fac9a0b8"  # 0.3.0


def earlier_work(desk):
    return desk.order_something, desk.tell_something, desk.rerate, desk.install, desk.summarize


def begin_new_work(stage, *jobs, limited=ZONES):
    stage.people.begin()
    stage.control_room.open()
    stage.desk.start(*jobs, *map(stage.people.limiter_of, limited), stage.people.crew_at_work)
    stage.desk.start(stage.control_room.pause_something)


def hosts_in(cell):
    return [node for node in cell if not is_grid(node)]


def lose_gateways(stage, gateways, down_s):
    for gateway in gateways:
        gateway.kill()
    time.sleep(down_s)
    for gateway in gateways:
        gateway.start()


def darken(stage, cell, _):
    """Meanwhile the other cell acknowledges an order, a change and an installation, each at the first try."""
    desk, (other_grid,) = stage.desk, ZONES_OF.keys() - set(cell)
    zone = ZONES_OF[other_grid][-1]
    for node in cell:
        stage.cluster.cut_power(node)
    time.sleep(8)
    name = next(name for name in stage.quiet_devices() if stage.devices.zone[name] == zone)
    order_id = desk.order(zone, "band", 0.955, 1.045)
    desk.resume(zone, order_id)
    tries = [each["exit"] for each in desk.commands if order_id in each["words"]]
    stage.verdicts.expect("cells", "a cell takes orders while the other is dark", tries == [0, 0], f"{tries}")
    answer = stage.ask(name, f"beside {cell}", scale=0.95, patience_s=10)
    stage.verdicts.expect("cells", "and changes", answer.get("status") == "acknowledged", f"{answer}")
    desk.install(stage.chance, [stage.devices.bus[name]], 3)
    time.sleep(8)
    for node in cell:
        stage.cluster.restart(node)


def strike_at_random(stage, faults):
    """Each just as some command has been acknowledged."""
    for fault, nodes, down_s, *disk in stage.chance.sample(faults, len(faults)):
        stage.desk.acknowledged.clear()
        stage.desk.acknowledged.wait(5)
        fault(stage, nodes, down_s, *disk)
        recover(stage) if disk or fault is darken else time.sleep(8)


def at_random(stage):
    """Every kind of fault, in either cell."""
    chance, cells = stage.chance, stage.cells
    begin_new_work(stage, *earlier_work(stage.desk))
    time.sleep(25)
    for node in stage.cluster.ports:
        stage.cluster.back_up(node)

    def some_hosts(many):
        return chance.sample(hosts_in(chance.choice(cells)), many)

    faults = [(fault, some_hosts(2), chance.uniform(4, 14)) for fault in (strike, stall, isolate)]
    faults += [(strike, some_hosts(3), 12), (stall, [chance.choice([*ZONES_OF])], 7), (strike, [*stage.nodes], 1)]
    faults += [(darken, chance.choice(cells), 0), (lose_gateways, stage.control_room.gateways, 2)]
    grid, cell = chance.choice([*zip(ZONES_OF, cells, strict=True)])
    for fault, nodes, down_s in (strike, some_hosts(1), 1), (strike, [grid, cell[0]], 1), (isolate, some_hosts(1), 12):
        faults.append((fault, nodes, down_s, chance.choice(["old", "lost"])))
    strike_at_random(stage, faults)


def under_limits(stage):
    """A standing limit under a pause, and two that last, go through a transfer and each way to lose a disk."""
    desk, people, (first, second) = stage.desk, stage.people, stage.cells
    begin_new_work(stage, desk.tell_something, desk.summarize, limited=())
    people.limit(THIRD, 0.8)
    for node in stage.cluster.ports:
        stage.cluster.back_up(node)
    time.sleep(22)
    people.limit(HOME, 0.12, is_standing=True)
    pause, last = desk.order(HOME, "pause"), people.limit(THIRD, 0.1)
    stage.control_room.operate(NEIGHBOR, "limit", 0.4, stage.chance)
    desk.install(stage.chance)
    for disk, at in ("lost", 1), ("old", 2):
        isolate(stage, [first[at], second[at]], 40, disk)
        recover(stage)
    strike(stage, ["grid", first[3], "grid1", second[3]], 0, "old")
    recover(stage)
    people.end(last)
    desk.resume(HOME, pause)
    time.sleep(45)


def handed_over(stage):
    """A host takes another's place in one cell, while the other cell is dark; then that one is drained of a host."""
    desk, cluster = stage.desk, stage.cluster
    begin_new_work(stage, *earlier_work(desk))
    for turn in range(2):
        time.sleep(30)
        leaving = stage.chance.choice(hosts_in(stage.cells[turn]))
        added = ("--add-host", f"{LOOPBACK}:{spare_port()}") * (turn == 0)
        fairvolt("prepare", cluster.scenario, "--out", cluster.folder, "--drain", leaving, *added)
        if added:
            stage.cells = stage.read_cells("next")
            stage.add_host()
        moving = [cell for cell in stage.cells if leaving in cell or (added and cluster.hosts - 1 in cell)]
        with stage.trouble([node for cell in moving for node in cell if is_grid(node)]):
            stage.operators.in_background(lambda: desk.run("handover", "--restart", "--timeout", 10))
            time.sleep(stage.chance.uniform(2, 12))
            strike(stage, stage.chance.sample(moving[0], 2), 1)
            desk.insist("handover", "--restart")
        code = cluster.processes[leaving].wait(30)
        stage.verdicts.expect("operation", "a drained host exits with 0", code == 0, f"{code}")
        stage.drained.append(leaving)
        stage.hosts = [host for host in stage.hosts if host != leaving]
        desk.insist("revoke", f"host-{leaving}")
        time.sleep(3)  # until the watch has seen who runs what
        recover(stage)
        strike(stage, [stage.chance.choice([host for host in stage.hosts if host in moving[0]])], 1, "lost")
        recover(stage)


def upgraded(stage):
    """0.3.0 acknowledges orders and changes on three disks. All stop amid that work, and one disk is lost."""
    desk, cluster, chance = stage.desk, stage.cluster, stage.chance
    desk.start(desk.order_something, *earlier_work(desk))
    visitor = desk.issue_token()
    standing = {HOME: desk.order(HOME, "reserve", "100%"), THIRD: desk.order(THIRD, "pause")}
    for node in cluster.ports:
        cluster.back_up(node)
    desk.install(chance)
    strike_at_random(stage, [(strike, chance.sample(stage.hosts, 2), 4), (stall, [chance.choice(stage.hosts)], 5)])
    desk.insist("revoke", visitor, voids=visitor)
    desk.acknowledged.clear()
    desk.acknowledged.wait(5)
    for node in cluster.ports:
        cluster.kill(node, chance.choice([signal.SIGTERM, signal.SIGKILL]))
    cluster.environment, lost = None, chance.choice(stage.hosts)
    for host in stage.hosts[1:]:  # the first converts its data as it starts
        fairvolt("upgrade", cluster.folder, "--data", cluster.data(host))
    stage.restart_all(but={lost})
    cluster.restart(lost, "lost")
    recover(stage)
    begin_new_work(stage)
    time.sleep(30)
    faults = [(strike, [chance.choice(stage.hosts)], 1, "old"), (isolate, [chance.choice(stage.hosts)], 12, "lost")]
    strike_at_random(stage, [*faults, (strike, ["grid1"], 3), (strike, chance.sample(stage.hosts, 2), 12)])
    stage.for_each(standing, lambda zone: desk.resume(zone, standing[zone]))


TERRITORIES = {
    "territory": Territory(at_random, (35, 140)),
    "territory-under-limits": Territory(under_limits, (50, 150)),
    "territory-handed-over": Territory(handed_over, (15, 100), cluster=InTheFolder, duration_s=inf),
    "territory-upgraded": Territory(upgraded, (15, 110), hosts=5, release=RELEASED),
}
