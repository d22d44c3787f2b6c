"""A feeder in full sun, whose zone has to absorb, and orders to it."""

from dataclasses import replace

import numpy as np

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.results.summary import summarize
from fairvolt.commissioning.placement import place
from fairvolt.control.facts.host_letters import is_for_the_store
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

NOON = load_scenario("noon:60")
ZONE, NAMES = NOON.zones[0], NOON.devices.name.tolist()
SLOW = replace(NOON.inverters, poll_s=1.0, dead_s=0.5, lag_s=2.2)
SUN = {"at_s": 1, "kind": "solar", "to": 1.0}
EVENING = {"at_s": 1.1, "kind": "solar", "to": 0}, {"at_s": 1.1, "kind": "source", "to": 0.958}


def order(at_s, kind, zone=ZONE, **fields):
    return {"at_s": at_s, "kind": "order", "order": kind, "zone": zone, **fields}


def crash(at_s, devices, down_s, disk="kept"):
    return {"at_s": at_s, "kind": "crash", "devices": devices, "down_s": down_s, "disk": disk}


def sunny(duration_s, *events, **changes):
    return with_events(replace(NOON, duration_s=duration_s, **changes), [SUN, *events])


def cut_hosts_apart(node):
    """A host hears no other once a silence or a partition has cut off all of its devices."""
    arrive, hosts = node.arrive_from_hosts, node.placement.hosts

    def arrive_unless_cut_off(mail):
        linked = ~np.isin(node.core.ids[: len(hosts)], node._network._cut_off(node._tick, node.core.ids))
        apart = set(np.setdiff1d(hosts, hosts[linked]).tolist())
        arrive([each for each in mail if not (is_for_the_store(each) and {each.to_host, each.message.host} & apart)])

    node.arrive_from_hosts = arrive_unless_cut_off
    node.unreached = lambda: np.setdiff1d(node.placement.hosts, node.placement.hosts[node.core.running]).tolist()


def placed_apart(scenario, hosts, names):
    """Those devices are all that the last host has."""
    return np.where(np.isin(scenario.devices.name, names), hosts - 1, place(scenario, hosts - 1))


class Ordered:
    """A finished run. `claimed` is the scenario that the audit is told of."""

    def __init__(self, scenario, hosts=4, claimed=None, control="corridor", only_radio_fails=False, apart=()):
        placed, self._blocks = placed_apart(scenario, hosts, apart) if apart else place(scenario, hosts), []
        self.cluster, auditor = (
            VirtualCluster(scenario, control, placed, hosts),
            Auditor(claimed or scenario, placed),
        )
        if not only_radio_fails:
            cut_hosts_apart(self.cluster.node)
        RegionRun(scenario, self.cluster, self._blocks.append).run()
        for block in self._blocks:
            auditor.feed(block)
        self.summary = summarize([auditor.findings()], self.cluster.requests(), {"mode": "simulate"})
        self.answers = [giving.answer for giving in self.cluster.orders.given] if self.cluster.orders else []

    def column(self, name, from_s, to_s):
        return np.concatenate([getattr(block, name) for block in self._blocks])[round(10 * from_s) : round(10 * to_s)]

    def acting(self, from_s, to_s):
        """For each device."""
        return ((self.column("cmd_kvar", from_s, to_s) != 0) | (self.column("cmd_kw", from_s, to_s) != 0)).any(axis=0)

    @property
    def breaches(self):
        promises = self.summary["promises"].values()
        return [(each["rule"], each["t_s"], each["detail"]) for promise in promises for each in promise["breaches"]]
