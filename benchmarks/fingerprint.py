"""Hashes of each scenario's commands, frames and summary, to show that a refactoring changed nothing.

python benchmarks/fingerprint.py SCENARIO ... [--control NAME]
"""

import argparse
import hashlib
import json

import fairvolt
from fairvolt.control.node import Node
from fairvolt.control.rules import DEFAULT_RULE


def fingerprint(scenario, control):
    commands, frames, step = hashlib.sha256(), hashlib.sha256(), Node.step

    def hashed_step(*args, **kwargs):
        output = step(*args, **kwargs)
        for digest, rows in ((commands, output.commands), (frames, output.frames)):
            for name in rows.dtype.names:  # by field, because padding is undefined
                digest.update(rows[name].tobytes())
        return output

    Node.step = hashed_step
    try:
        summary = fairvolt.simulate(scenario, control=control, jobs=1, record="light").summary
    finally:
        Node.step = step
    del summary["wall_s"]
    digests = commands, frames, hashlib.sha256(json.dumps(summary, sort_keys=True).encode())
    return [digest.hexdigest()[:12] for digest in digests]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+")
    parser.add_argument("--control", default=DEFAULT_RULE)
    asked = parser.parse_args()
    for name in asked.scenarios:
        print(name, *fingerprint(name, asked.control))
