"""While many hosts are dead no quorum ends a doubt, so any store that has all of the lost one must end it."""

import numpy as np
import pytest
from orders.test_catching_up import tell_switches
from rigs.grids.switched_grids import two_feeders
from rigs.runs.ordered_zones import NOON, Ordered, crash, cut_hosts_apart, order, sunny

from fairvolt.commissioning.placement import place
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

HOSTS, ZONES = place(NOON, 7), two_feeders().zones


def on(*hosts):
    return NOON.devices.name[np.isin(HOSTS, hosts)].tolist()


def resumed_on_a_lost_disk(*orders):
    faults = crash(0, on(4, 5, 6), 60), crash(8, on(0), 6, "lost")
    return Ordered(sunny(25, *faults, *orders, order(10, "resume", ends=["a"])), hosts=7)


@pytest.mark.parametrize("end", [{}, {"for_s": 99}])
def test_a_host_is_resumed_though_it_never_sees_the_pause_that_it_had(end):
    run = resumed_on_a_lost_disk(order(4, "pause", id="a", **end))
    assert run.acting(13, 14)[np.isin(HOSTS, (1, 2, 3))].all() and run.summary["promises"]["safety"]["kept"]
    assert run.acting(24, 25)[HOSTS < 4].all()


def test_but_not_by_the_end_of_one_of_two_pauses():
    run = resumed_on_a_lost_disk(order(3, "pause", id="b"), order(4, "pause", id="a"))
    assert not run.acting(8, 25)[HOSTS < 4].any()


def test_the_lost_opt_out_of_a_hosts_only_device_idles_nobody_else():
    orders = order(3, "opt_out", ZONES[0], id="a", member="d0", for_s=99), order(10, "resume", ZONES[0], ends=["a"])
    faults = crash(0, ["d4", "d5"], 60), crash(8, ["d0"], 6, "lost")
    orders = Ordered(two_feeders(*faults, *orders, duration_s=20), hosts=6).cluster.node.core.orders
    assert not any(map(orders.why_idle, (1, 2, 3)))


@pytest.mark.parametrize("paused", [ZONES[:1], ZONES[:2]], ids=["the old zone", "both"])
@pytest.mark.parametrize("down_s", [5, 5.1, 5.2])
def test_one_that_is_switched_as_it_starts_keeps_to_the_zone_that_it_has_left(down_s, paused):
    faults = crash(6, ["d0", "d4"], 60), crash(8, ["d2", "d3"], down_s)
    scenario = two_feeders(*(order(3, "pause", zone) for zone in paused), *faults)
    cluster = VirtualCluster(scenario, "corridor", np.arange(6), 6)
    cut_hosts_apart(cluster.node)
    core, run, load = cluster.node.core, RegionRun(scenario, cluster, lambda block: None), cluster.node.core.load

    def load_and_hear_of_the_transfer(*disk):
        load(*disk)
        core.awake[[2, 3]] = True
        tell_switches(cluster, S1="open", tie="closed")

    core.load = load_and_hear_of_the_transfer
    for tick in range(200):
        run.step()
        if tick > (133 if ZONES[1] in paused else 180):
            assert [bool(core.orders.why_idle(device)) for device in (2, 3, 5)] == [ZONES[1] in paused] * 3
    assert core.fleet.settings["zone"][[2, 3]].tolist() == [1, 1]


@pytest.mark.parametrize("pauses", [(), (order(4, "pause"),)], ids=["no order", "paused"])
def test_a_device_that_was_never_enrolled_lacks_no_curve(pauses):
    events = crash(6, on(5, 6), 60), crash(8, on(0), 1, "lost"), {"at_s": 12, "kind": "enroll", "devices": on(0)[:1]}
    scenario, row = sunny(22, order(1, "band", band_pu=[0.95, 1.05]), *pauses, *events), int(HOSTS.argmin())
    run, kvar = RegionRun(scenario, VirtualCluster(scenario, "corridor", HOSTS, 7), lambda block: None), []
    cut_hosts_apart(run.control.node)
    run.grid._terminals.curve[row] = 0  # as it is installed
    for _ in range(210):
        run.step()
        kvar.append(run.grid._terminals.held.set_point[1, row])
    assert run.grid._terminals.committed.enrolled[row]
    assert any(kvar) == (not pauses)
