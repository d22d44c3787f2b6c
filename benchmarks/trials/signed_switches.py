"""What the signature on a switch's state costs. A simulation has no keys, so this signs as hosts and boxes do.

python -m benchmarks.trials.signed_switches 770100 12 fsk150
"""

import os
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import cycle

import numpy as np
from arguments import arguments

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.results.summary import summarize
from fairvolt.commissioning.placement import place
from fairvolt.control.facts.fact import FactKind
from fairvolt.control.facts.switch_words import is_signed_state
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.keys.authority import Authority
from fairvolt.keys.machine import Machine
from fairvolt.keys.revocations import Revocations
from fairvolt.keys.switch_signer import signed_state
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import Wishes
from fairvolt.scenario.earshot import with_channel
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.units import TICK_S

HOSTS = 3


def signing():
    """The hearers of a switch lie on all hosts, so each report has three rival signatures."""
    machines = (Machine("host", host, host, ("127.0.0.1", 1)) for host in range(HOSTS))
    secrets = cycle([Authority(bytes(32)).credential(each, 1, Revocations()).api for each in machines])

    def vouched(fact, held, is_first_hand):
        return fact if fact.kind != FactKind.SWITCH or is_signed_state(fact) else signed_state(fact, next(secrets))

    return vouched


def run(channel, is_signed, seed):
    """When half and 95% had a state after the first, the longest spell, and whether all promises were kept."""
    scenario = with_channel(draw_case(seed, "brief", wishes=Wishes(("transfer",), ("big-zone",))).scenario, channel)
    hosts, taken = place(scenario, HOSTS), {}
    cluster, auditor = VirtualCluster(scenario, DEFAULT_RULE, hosts, HOSTS), Auditor(scenario, hosts=hosts)
    region, facts = RegionRun(scenario, cluster, auditor.feed), cluster.node.core.facts
    facts.vouched = signing() if is_signed else None
    for tick in range(scenario.ticks):
        region.step()
        for device in scenario.devices.id.tolist():
            for fact in (fact for fact in facts.holding(device).unsigned.values() if fact.kind == FactKind.SWITCH):
                taken.setdefault((fact.subject, fact.version), {}).setdefault(device, tick)
    region.grid.close()
    info = {"name": scenario.name, "control": DEFAULT_RULE, "ticks": scenario.ticks, "mode": "simulate"}
    summary = summarize([auditor.findings()], cluster.requests(), info)
    delays = [tick - min(own.values()) for own in taken.values() for tick in own.values()] or [np.nan]
    is_kept = all(promise["kept"] for promise in summary["promises"].values())
    return *np.quantile(delays, [0.5, 0.95]) * TICK_S, summary["recovery_s"], is_kept


if __name__ == "__main__":
    asked = arguments(__doc__, seed=770100, count=12, channels=["none", "fsk150"])
    print("channel | signed | half have it, s | 95%, s | longest spell, s (medians) | seeds that keep every promise")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for channel in asked.channels:
            for is_signed in (False, True):
                trial = partial(run, None if channel == "none" else channel, is_signed)
                results = np.array([*pool.map(trial, range(asked.seed, asked.seed + asked.count))])
                medians = np.nanmedian(results[:, :3], axis=0).round(1)
                print(channel, is_signed, *medians, int(results[:, 3].sum()), sep=" | ", flush=True)
