"""What stays bounded under too much: requests for one device, the registry's radio, overload and repeated datagrams."""

import re
import time

import numpy as np

from ..perform import save_lines
from ..recording import read_stretches, region_files
from ..safety import judge_safety
from ..service import RETRY_S, SETTLE_S
from ..usage.api import metrics_of
from ..world import TICK_S, read_table

MOST_REQUESTS = 8
BURST, MESSAGES_PER_S, BROADCAST = 200, 40, 8  # the manual counts a broadcast so, whatever its links
ABOUT = 1.1
WRITTEN_S = 12  # until the record has it


def metric(stage, name):
    """Summed over the hosts."""
    pages = (metrics_of(stage.cluster.ports[host]) for host in stage.hosts)
    return sum(float(re.search(rf"^fairvolt_{name} (\S+)", page, re.MULTILINE)[1]) for page in pages)


def stretches_so_far(stage):
    record, operators = stage.cluster.record, stage.operators
    operators.no_new_work.set()
    operators.await_work(SETTLE_S)
    time.sleep(WRITTEN_S)
    save_lines(record, {"checker-installations": operators.installed})
    return [stretch for files in region_files(record) for stretch in read_stretches(record, files)]


def crowded_device(stage):
    """Under a rule with no radio, so that all messages are the registry's."""
    name, expect = stage.quiet_devices(0)[0], stage.verdicts.expect
    stage.unordered.add(name)  # too many at once to search for their order
    for host in 1, 2:
        stage.cluster.freeze(host)
    requests = [{"id": f"crowd {number}", "device": name, "kind": "capacity", "scale": 0.9} for number in range(20)]
    stage.for_each(requests, stage.operators.call)
    took_s = [c["answered_s"] - c["sent_s"] for c in stage.operators.calls if c["request"] in requests]
    waited = sum(each_s > 2 for each_s in took_s)
    expect("operation", "8 requests wait for a device", waited <= MOST_REQUESTS and max(took_s) < RETRY_S, f"{took_s}")
    for host in 1, 2:
        stage.cluster.thaw(host)
    stage.for_each(requests, lambda request: stage.ask(name, request["id"], scale=0.9, patience_s=120))
    once = np.isclose(stage.status(name)["scale"], 0.9 ** len(requests), rtol=1e-4)
    expect("idempotence", "an id takes effect once", once, f"{stage.status(name)}")
    stage.for_each(stage.quiet_devices(), lambda each: [stage.ask(each, f"{n}", scale=0.99) for n in range(20)])
    for s in stretches_so_far(stage):
        ends = read_table(stage.cluster.record / "scenario" / "links.csv").iloc[:, :2].stack()
        broadcasts, others = divmod(s.messages, ends.value_counts()[s.world.devices.index].to_numpy())
        beyond = (BROADCAST * broadcasts + others).cumsum(axis=0) - MESSAGES_PER_S * TICK_S * np.arange(len(s.tick))[
            :, None
        ]
        burst = float((beyond - np.minimum.accumulate(beyond)).max())
        stage.verdicts.note_most("registry_burst", burst)
        expect("operation", "the registry keeps to its share of the radio", 0 < burst <= ABOUT * BURST, f"{burst}")
    time.sleep(20)
    before = metric(stage, "disk_writes")
    time.sleep(60)
    expect("operation", "a quiet device writes nothing", metric(stage, "disk_writes") == before)


def overload(stage):
    """Each host, and at times the grid process, gets slivers of processor time."""
    cluster, chance = stage.cluster, stage.chance

    def stutter(node):
        end_s = time.monotonic() + 70
        while time.monotonic() < end_s:
            cluster.freeze(node)
            time.sleep(chance.choice([0.15, 0.4, 0.9, 1.3, 1.9, 2.4]))
            cluster.thaw(node)
            time.sleep(chance.choice([0.002, 0.02, 0.15]) + (node == "grid") * chance.uniform(0, 8))

    stage.for_each(cluster.ports, stutter)
    skipped = metric(stage, "skipped_ticks_total")
    stage.verdicts.expect("operation", "a host that falls behind skips ticks", skipped > 100, f"{skipped}")
    for s in stretches_so_far(stage):
        judge_safety(s, stage.verdicts)


def repeated_datagrams(stage):
    """The network delivers old datagrams again, from their senders' addresses: also after restarts and lost disks."""
    cluster, names = stage.cluster, stage.quiet_devices()
    cluster.relay.copies = []
    for turn in range(2):
        stage.for_each(names, lambda name, turn=turn: stage.ask(name, f"{turn}", scale=0.9))
    copies, cluster.relay.copies = cluster.relay.copies, None
    for node, disk in (None, None), (0, "kept"), ("grid", "kept"), (1, "lost"):
        if disk:
            cluster.cut_power(node)
            cluster.restart(node, disk)
        for copy in copies:
            cluster.relay.forward(*copy)
            time.sleep(8 / len(copies))
        stage.await_devices(f"after the repeats around {node}")
        stage.for_each(names, lambda name, node=node: stage.ask(name, f"after {node}", scale=0.9))
    dropped = metric(stage, re.escape('datagrams_dropped_total{reason="replayed"}'))
    stage.verdicts.expect("operation", "repeats are counted", dropped > len(copies) / 2, f"{dropped} of {len(copies)}")
