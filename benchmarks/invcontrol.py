"""The case `invcontrol` of `fairvolt bench`, for each of several rules.

python benchmarks/invcontrol.py ieee8500 --control corridor ieee1547
"""

import argparse
import sys

from fairvolt import cli
from fairvolt.control.rules import DEFAULT_RULE

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scenario", help="a folder from `fairvolt import`")
    parser.add_argument("--control", nargs="+", default=[DEFAULT_RULE], help="fairvolt's rules to run")
    args = parser.parse_args()
    sys.exit(
        max(cli.main(["bench", "invcontrol", "--feeder", args.scenario, "--control", rule]) for rule in args.control)
    )
