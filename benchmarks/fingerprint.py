"""Hashes of each scenario's commands, frames and summary, to show that a refactoring changed nothing.

python benchmarks/fingerprint.py [SCENARIO ...] [--control NAME]
python benchmarks/fingerprint.py [SCENARIO ...] --constants 40

A scenario is a folder, an embedded name, or a campaign's FAMILY@SEED. With none, it takes the net below.
`--constants` tests the net: it raises random constants of `corridor` by half, one at a time, and says what noticed.
"""

import argparse
import ast
import hashlib
import inspect
import json
import random
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from unittest.mock import patch

import numpy as np

import fairvolt
from fairvolt.control.node import Node
from fairvolt.control.rules import DEFAULT_RULE, corridor
from fairvolt.launch.campaign import FAMILIES
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.workers import in_parallel

# Small seeds, chosen greedily for the lines of the rule and the traits that each adds for its time.
NET = """
balanced@45 hardware@17 balanced@60 feeders@12 feeders@19 balanced@61 feeders@14 hardware@4 feeders@5
balanced@49 feeders@3 feeders+hardware@4 balanced@80 feeders@18 hardware@13 feeders+hardware@7
"""


def plain(values):
    """Without the sign of a zero or of a NaN."""
    return np.where(np.isnan(values), np.nan, values + 0) if values.dtype.kind == "f" else values


def fingerprint(name, control):
    family, _, seed = name.partition("@")
    scenario = draw_case(int(seed), family).scenario if family in FAMILIES and seed else name
    commands, frames, step = hashlib.sha256(), hashlib.sha256(), Node.step

    def hashed_step(*args, **kwargs):
        output = step(*args, **kwargs)
        for digest, rows in ((commands, output.commands), (frames, output.frames)):
            for field in rows.dtype.names:  # one by one, because padding is undefined
                digest.update(plain(rows[field]).tobytes())
        return output

    with patch.object(Node, "step", hashed_step):
        summary = fairvolt.simulate(scenario, control=control, jobs=1, record="light").summary
    del summary["wall_s"]
    digests = commands, frames, hashlib.sha256(json.dumps(summary, sort_keys=True).encode())
    return [digest.hexdigest()[:12] for digest in digests]


def rule_modules():
    return [module for name, module in sorted(sys.modules.items()) if name.startswith(corridor.__name__)]


def constants():
    """The module and name of each real number that the rule defines. Whole numbers are mostly columns and sizes."""
    for module in rule_modules():
        for node in ast.walk(ast.parse(inspect.getsource(module))):
            is_assigned = isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)
            if is_assigned and isinstance(getattr(module, node.id, None), float):
                yield module.__name__, node.id


def first_to_notice(constant, prints, control):
    home, name = constant
    value = getattr(sys.modules[home], name)
    with ExitStack() as patches:
        for module in rule_modules():
            is_importer = not name.startswith("_") and getattr(module, name, None) is value
            if module.__name__ == home or is_importer:
                patches.enter_context(patch.object(module, name, 1.5 * value))
        return next((scenario for scenario in prints if fingerprint(scenario, control) != prints[scenario]), None)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="*", default=NET.split())
    parser.add_argument("--control", default=DEFAULT_RULE)
    parser.add_argument("--constants", type=int, default=0)
    parser.add_argument("--jobs", type=int)
    asked = parser.parse_args()

    prints, work = {}, partial(fingerprint, control=asked.control)
    for name, hashes in zip(asked.scenarios, in_parallel(work, asked.scenarios, asked.jobs), strict=True):
        prints[name] = hashes
        print(name, *hashes, flush=True)
    if asked.constants:
        chosen, noticed = random.Random(0).sample(list(constants()), asked.constants), 0
        work = partial(first_to_notice, prints=prints, control=asked.control)
        with ProcessPoolExecutor(asked.jobs, max_tasks_per_child=1) as fresh:  # compiled code keeps its constants
            for (home, name), scenario in zip(chosen, fresh.map(work, chosen), strict=True):
                noticed += scenario is not None
                print(f"{home.removeprefix(corridor.__name__ + '.')}.{name}: {scenario or 'not noticed'}", flush=True)
        print(f"noticed {noticed} of {len(chosen)}")


if __name__ == "__main__":
    main()
