"""fairvolt engage"""

import argparse

from fairvolt.errors import InputError
from fairvolt.operator.engaging import add_options, ask_agents


def configure(parser: argparse.ArgumentParser) -> None:
    add_options(parser, timeout_s=180)
    parser.add_argument("--at-once", type=int, default=1, metavar="N", help="probes, which add up (default: 1)")


def main(args: argparse.Namespace) -> int:
    from fairvolt.host.api_messages import ENGAGE_PATH

    if not 1 <= args.at_once <= 96:
        raise InputError("--at-once must be from 1 to 96")
    return ask_agents(args, ENGAGE_PATH, "not engaged", args.at_once, alone=args.at_once == 1)
