"""fairvolt engage"""

import argparse

from fairvolt.operator.engaging import add_options, ask_agents


def configure(parser: argparse.ArgumentParser) -> None:
    add_options(parser, timeout_s=180)
    parser.add_argument("--reseed", action="store_true", help="even with a new disk and silent neighbors")


def main(args: argparse.Namespace) -> int:
    from fairvolt.host.api_messages import ENGAGE_PATH

    return ask_agents(args, ENGAGE_PATH, "not engaged", reseed=args.reseed)
