"""A host that returns on a backup cannot know it, and gets its copies back all the same."""

import numpy as np
import pytest
from rigs.drills.hosts import Drill, settle, village

from fairvolt.control.registry.transport import MessageType
from fairvolt.control.rules import find_rule

WORLD = village(12)


def long_after_a_change(hosts):
    """Its checks have become rare."""
    drill = Drill(WORLD, placed=np.arange(12) % hosts, rule=find_rule("none"))
    drill.run(1)
    settle(drill, "leave", "retire", device=0)
    drill.run(130)
    return drill


def restore(drill, host, awaited=range(12)):
    """From before the change. Unlike an empty disk, it gives no sign of that."""
    disk = drill.disks[host]
    disk.write(drill.tick, [entry._replace(body=None) for entry in disk.load(drill.holders_on(host))])
    disk.poll(drill.tick + 1)
    drill.kill(host, down_ticks=1)
    drill.step()
    drill.run_until(lambda: all("version" in drill.status(device) for device in awaited), 10)


@pytest.mark.parametrize("hosts", [2, 3, 6])
def test_a_change_outlasts_old_disks_in_turn(hosts):
    drill = long_after_a_change(hosts)
    for host in [*range(1, hosts), 0]:
        restore(drill, host)
        drill.run(0.3)
    assert drill.status(0)["state"] == "retired"


def test_copies_return_as_soon_as_a_partition_that_hid_the_restart_heals(monkeypatch):
    drill = long_after_a_change(3)
    drill.run_until(lambda: MessageType.IN_STOCK in drill.host_mail_kinds, 90)
    drill.run(1)  # no routine check is due for half a minute after one
    with monkeypatch.context() as cut:
        for way in ("arrive", "arrive_from_hosts"):
            cut.setattr(drill.serving[0].node, way, lambda *_: None)
        restore(drill, 1)
        cut.setattr(drill.serving[1].node, "arrive_from_hosts", lambda *_: None)
        drill.run(6)
    assert drill.copies(0) == {0, 2}
    drill.run(1.5)
    assert drill.copies(0) == {0, 1, 2}


def test_a_restart_is_announced_only_until_it_is_heard(monkeypatch):
    drill, kinds = long_after_a_change(3), []
    restore(drill, 1)
    drill.run(2)
    monkeypatch.setattr(drill.serving[0].node, "arrive_from_hosts", lambda mail: kinds.extend(m[1].kind for m in mail))
    drill.run(6)
    assert MessageType.COPIES_LOST not in kinds


def test_a_host_that_is_just_starting_is_told_again(monkeypatch):
    drill = long_after_a_change(2)
    drill.kill(0)
    node = drill.start(0).node
    with monkeypatch.context() as unmeasured:
        step = node.step
        unmeasured.setattr(node, "step", lambda tick, clock_s, measured: step(tick, clock_s, measured[:0]))
        restore(drill, 1, awaited=())
        drill.run(0.8)
    drill.run(1.3)
    assert drill.copies(0) == {0, 1}
