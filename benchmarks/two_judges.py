"""Judges campaign seeds by the audit and by the independent check, and prints each difference.

Of ten seeds, three get export limits, two get own curves on all inverters, and one is a feeder with rated wires.
It exits with 1 if the two differ on which promises are broken.
"""

import argparse
import shutil
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np

from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.faults import HOSTS
from fairvolt.launch.campaign.feeders import SCRIPT_FILE, with_master
from fairvolt.launch.campaign.traits import Wishes
from fairvolt.scenario.events import event_table, with_events
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.selection import Selector
from fairvolt.simulation.simulate import simulate

sys.path.insert(0, str(Path(__file__).parents[1]))

from tests.independent.judge import judge
from tests.independent.verdicts import SIX_PROMISES

KINDS = ["plain", "limits", "own curves", "plain", "limits", "wires", "plain", "limits", "own curves", "plain"]


def drawn(seed: int, kind: str, folder: Path) -> Scenario:
    if kind == "wires":
        case = draw_case(seed, "feeders", "own", Wishes(("much-solar",), ("large-feeder",)))
        (master := folder / "feeder" / SCRIPT_FILE).parent.mkdir()
        master.write_text(case.script)
        return with_master(case.scenario, master)
    scenario = draw_case(seed, wishes=Wishes(left_out=("big-zone",))).scenario
    if kind == "own curves":
        return replace(scenario, inverters=replace(scenario.inverters, own_curve="ieee1547"))
    return with_limits(scenario, np.random.default_rng(seed)) if kind == "limits" else scenario


def with_limits(scenario: Scenario, rng: np.random.Generator) -> Scenario:
    selector, zone = Selector(scenario.buses, scenario.devices), scenario.zones[rng.choice(scenario.devices.zone)]
    events = [event_table(event, selector) for event in scenario.events]
    for at_s in np.sort(rng.choice(np.arange(2, scenario.duration_s - 25, 3), rng.integers(1, 4), replace=False)):
        span = [{}, {"standing": True}, {"for_s": float(rng.integers(25, 80))}][rng.integers(3)]
        share = float(rng.choice([0, 0.2, 0.4, 0.6, 0.8]))
        events.append({"at_s": float(at_s), "kind": "order", "order": "limit", "zone": zone, "share": share, **span})
    return with_events(scenario, events)


def differences(seed: int, folder: Path) -> list[str]:
    scenario = drawn(seed, KINDS[seed % len(KINDS)], folder)
    summary = simulate(scenario, out := folder / "run", "corridor", hosts=HOSTS, jobs=1)
    check = judge(out)
    by_audit = {name: promise["counts"] for name, promise in summary["promises"].items() if not promise["kept"]}
    by_check = {"durability" if promise == "limits" else promise for promise, _ in check.breaches}
    if not (differing := by_check ^ by_audit.keys()):
        return []
    lines = [line for line in check.breach_lines() if line.partition(":")[0] not in {*SIX_PROMISES} - differing]
    lines = [f"only the check: {line}" for line in lines]
    for name in differing & by_audit.keys():
        first = [(each["t_s"], each["detail"]) for each in summary["promises"][name]["breaches"][:1]]
        lines.append(f"only the audit: {name} {by_audit[name]}, first {first}")
    return lines


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int, help="the first seed")
    parser.add_argument("--count", type=int, default=1)
    parser.add_argument("--step", type=int, default=1, help="between seeds")
    parser.add_argument("--keep", type=Path, help="a folder for the records of the seeds that differ")
    options, differing = parser.parse_args(), 0
    for seed in range(options.first, options.first + options.count * options.step, options.step):
        (folder := Path(options.keep or tempfile.mkdtemp()).resolve() / str(seed)).mkdir()
        lines = differences(seed, folder)
        if not (lines and options.keep):
            shutil.rmtree(folder if options.keep else folder.parent)
        differing += bool(lines)
        print(f"{seed} {KINDS[seed % len(KINDS)]}: {'differ' if lines else 'agree'}", *lines, sep="\n    ", flush=True)
    print(f"They agree in {options.count - differing} of {options.count}")
    return int(bool(differing))


if __name__ == "__main__":
    sys.exit(main())
