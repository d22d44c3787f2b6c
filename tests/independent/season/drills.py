"""What befalls the machines in each drill of the season."""

import signal
import time
from math import inf

from ..aimed.errands import COPIED_AGAIN_S
from ..cluster import ByHand, fairvolt
from .stage import Season
from .town import HOME, NEIGHBOR, SPURS, THIRD


def strike(stage, nodes, down_s, disk="kept"):
    for node in nodes:
        stage.cluster.cut_power(node)
    time.sleep(down_s)
    for node in nodes:
        stage.cluster.restart(node, disk)


def stall(stage, nodes, down_s):
    for node in nodes:
        stage.cluster.freeze(node)
    time.sleep(down_s)
    for node in nodes:
        stage.cluster.thaw(node)


def isolate(stage, hosts, down_s, disk=None):
    with stage.cut_off(*hosts):
        if disk:
            strike(stage, hosts, 0, disk)
        time.sleep(down_s)


def recover(stage):
    """Only then may the next disk be lost."""
    stage.await_devices("after a lost disk")
    time.sleep(COPIED_AGAIN_S)


def everyday_work(desk):
    return desk.tell_something, desk.tell_something, desk.rerate, desk.install, desk.lend_a_token, desk.summarize


def at_random(stage):
    """Every kind of fault in a random order, each just as some command has been acknowledged."""
    desk, chance, hosts = stage.desk, stage.chance, list(stage.hosts)
    desk.start(*[desk.order_something] * 3, *everyday_work(desk))
    time.sleep(8)
    for node in stage.cluster.ports:
        stage.cluster.back_up(node)
    faults = [(fault, chance.sample(hosts, 2), chance.uniform(2, 9)) for fault in (strike, stall, isolate)]
    faults += [(strike, chance.sample(hosts, 3), 5), (stall, ["grid"], 5), (strike, [*hosts, "grid"], 1)]
    for fault, nodes, down_s in (strike, [], 1), (strike, ["grid"], 1), (isolate, [], 12):
        faults.append((fault, [*nodes, chance.choice(hosts)], down_s, chance.choice(["old", "lost"])))
    for fault, nodes, down_s, *disk in chance.sample(faults, len(faults)):
        desk.acknowledged.clear()
        desk.acknowledged.wait(5)
        fault(stage, nodes, down_s, *disk)
        recover(stage) if disk else time.sleep(6)


def under_orders(stage):
    """Two paused zones and one with a reserve go through a transfer, installations, and each way to lose a disk."""
    desk, cluster, town = stage.desk, stage.cluster, stage.town
    desk.start(desk.tell_something, desk.rerate, desk.lend_a_token)
    for node in cluster.ports:
        cluster.back_up(node)
    orders = {HOME: ["pause"], NEIGHBOR: ["pause"], THIRD: ["reserve", "100%"]}
    ids = dict(zip(orders, stage.for_each(orders, lambda zone: desk.order(zone, *orders[zone])), strict=True))
    stage.await_clock(town.transfers_s[0] + 8)
    desk.install(stage.chance, [bus for bus in town.devices.bus if town.buses.movable[bus]])
    isolate(stage, [1], 40, "lost")  # for longer than a controller waits for dissent
    recover(stage)
    strike(stage, [2], 0, "old")
    recover(stage)
    strike(stage, ["grid", 3], 0, "old")
    recover(stage)
    stage.for_each(ids, lambda zone: desk.resume(zone, ids[zone]))


def on_three_disks(stage):
    """What only three machines have acknowledged outlasts a power cut that takes one's disk, and keeps another down."""
    desk, cluster = stage.desk, stage.cluster
    desk.start(desk.rerate, desk.install, desk.summarize)
    earlier = desk.order(THIRD, "pause")
    desk.tell(SPURS[0], "open")
    with stage.full_disks(0, 1, 2):
        unsaved = desk.order(NEIGHBOR, "band", 0.96, 1.04, once=True)
    desk.resume(NEIGHBOR, unsaved)
    visitor = desk.issue_token()
    for host in (3, 4):
        cluster.cut_power(host)
    errands = [
        lambda: desk.order(NEIGHBOR, "pause"),
        lambda: desk.resume(THIRD, earlier),
        lambda: desk.tell(SPURS[0], "closed"),
        lambda: desk.tell(SPURS[1], "open"),
        lambda: desk.insist("revoke", visitor, voids=visitor),
    ]
    later, *_ = stage.for_each(errands, lambda errand: errand())
    for node in (0, 1, 2, "grid"):
        cluster.cut_power(node)
    cluster.grid_options = "--wait-s", 5
    cluster.restart(0, "lost")
    stage.restart_all(but={0, 1})
    time.sleep(30)
    cluster.restart(1)
    recover(stage)
    desk.resume(NEIGHBOR, later)


def drained(stage):
    """With no end. A host is drained under orders and all other work, and a power cut strikes the handover."""
    desk, cluster, leaving = stage.desk, stage.cluster, 4
    standing = desk.order(THIRD, "pause")
    desk.install(stage.chance)
    desk.start(desk.order_something, desk.tell_something, desk.rerate, desk.install, desk.summarize)
    stage.await_clock(stage.town.transfers_s[0] + 5)
    fairvolt("prepare", cluster.scenario, "--out", cluster.folder, "--drain", leaving)
    for node in cluster.ports:
        cluster.kill(node, signal.SIGTERM)
        cluster.restart(node)
        stage.await_devices("on the next edition")
    with stage.trouble(["grid"]):
        stage.operators.in_background(lambda: desk.run("handover", "--timeout", 5))
        time.sleep(stage.chance.uniform(1, 4))
        strike(stage, stage.chance.sample([*cluster.ports], 3), 1)
        desk.insist("handover")
    code = cluster.processes[leaving].wait(30)
    stage.verdicts.expect("operation", "a drained host exits with 0", code == 0, f"{code}")
    stage.drained.append(leaving)
    stage.hosts = range(leaving)
    time.sleep(25)
    desk.resume(THIRD, standing)


SEASONS = {
    "season": Season(at_random, (35, 110)),
    "season-under-orders": Season(under_orders, (25, 105)),
    "season-three-disks": Season(on_three_disks, (8, 45)),
    "season-drained": Season(drained, (15, 80), cluster=ByHand, duration_s=inf),
}
