"""How often the audit excuses a bus that another rule brings back at no other bus's cost, or a breach for a label.

python benchmarks/audit_excuses.py [SEEDS] [FIRST] [JOBS] [RULE...]
"""

import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from arguments import arguments

sys.path.append(str(Path(__file__).parents[1] / "tests"))

from rigs.audits.excuse_attack import FAMILIES, LABELS, SINS, attack, under_label


def main(seeds, first, jobs, rules):
    with ProcessPoolExecutor(jobs) as pool:
        for family in FAMILIES:
            runs, failed = Counter(), 0
            for outcomes, wrong in pool.map(partial(attack, family, rules=rules), range(first, first + seeds)):
                runs, failed = runs + outcomes, failed + bool(wrong)
                if wrong:
                    print(f"  {wrong[0]}, and {len(wrong) - 1} more", flush=True)
            print(f"{family}: a wrong excuse in {failed} of {seeds} cases. Runs by outcome: {dict(runs)}", flush=True)
        for label in LABELS:
            runs = Counter()
            for sin in SINS:
                runs.update(pool.map(partial(under_label, sin, label), range(first, first + seeds)))
            print(f"{label}: the breach and its honest twin were {dict(runs)}", flush=True)


if __name__ == "__main__":
    main(**vars(arguments(__doc__, seeds=100, first=1, jobs=2, rules=[])))
