"""How often the audit misses a certain breach amid random events, or blames its honest twin.

python benchmarks/audit_misses.py [SEEDS] [FIRST] [JOBS]
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from arguments import arguments

sys.path.append(str(Path(__file__).parents[1] / "tests"))

from rigs.audits.attack import FAULTS, verdicts


def main(seeds, first, jobs):
    seeds, missed_in_all, blamed_in_all = range(first, first + seeds), 0, 0
    with ProcessPoolExecutor(jobs) as pool:
        for name, fault in FAULTS.items():
            states = dict(zip(seeds, pool.map(verdicts, [name] * len(seeds), seeds), strict=True))
            missed = [seed for seed, (dishonest, _) in states.items() if dishonest != "broken"]
            blamed = [seed for seed, (_, honest) in states.items() if honest in ("broken", "unproven")]
            print(
                f"{fault.promise:11}{name:28} missed {len(missed)} {missed[:8]}, blamed {len(blamed)} {blamed[:8]}",
                flush=True,
            )
            missed_in_all, blamed_in_all = missed_in_all + len(missed), blamed_in_all + len(blamed)
    print(f"Of {len(FAULTS) * len(seeds):,} pairs: {missed_in_all} breaches missed, {blamed_in_all} honest runs blamed")


if __name__ == "__main__":
    main(**vars(arguments(__doc__, seeds=20, first=1, jobs=2)))
