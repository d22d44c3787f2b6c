"""What each of the audit's allowances for spills decides, by judging runs without it.

python benchmarks/trials/audit_without_allowances.py 1430000 20
"""

import sys
import tempfile
from unittest.mock import patch

from fairvolt.audit.check import audit_record
from fairvolt.audit.harm import futile_spills, waiting_taps
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.faults import HOSTS
from fairvolt.launch.campaign.traits import Wishes
from fairvolt.record.read import Record
from fairvolt.simulation.simulate import simulate

WITHOUT = {
    "30 s to end a futile spill": lambda: patch.object(futile_spills, "SPILLED_TICKS", 0),
    "a regulator's delay": lambda: patch.object(
        waiting_taps, "_delays_s", lambda plant: -99 + 0 * plant.network.steppers
    ),
}


def counts(summary):
    return {rule: count for promise in summary["promises"].values() for rule, count in promise["counts"].items()}


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    wishes = Wishes(("much-solar", "high-set-point"), ("hours", "large-feeder", "no-regulator"))
    for seed in range(first, first + count):
        with tempfile.TemporaryDirectory() as folder:
            with_all = counts(simulate(draw_case(seed, "as-built", None, wishes).scenario, folder, hosts=HOSTS, jobs=1))
            gained = {}
            for name, patched in WITHOUT.items():
                with patched():
                    gained[name] = sorted(counts(audit_record(Record(folder), 1)[0]).keys() - with_all.keys())
        print(seed, {name: rules for name, rules in gained.items() if rules}, flush=True)
