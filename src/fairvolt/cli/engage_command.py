"""fairvolt engage"""

import argparse

from fairvolt.errors import InputError
from fairvolt.operator.engaging import add_options, ask_agents


def configure(parser: argparse.ArgumentParser) -> None:
    add_options(parser, timeout_s=180)
    parser.add_argument(
        "--at-once", type=int, metavar="N", help="probe N at a time (default: all that cannot affect each other)"
    )
    # It holds the band when boxes die, where IEEE 1547's usual curve does not. Off since the curve that is there may be
    # a condition of the home's connection: turn it on with the utility's consent.
    # See journal/decisions/standby-over-sunspec.md
    parser.add_argument(
        "--replace-curve", action="store_true", help="put the standby curve in place of an enabled volt-var curve"
    )


def main(args: argparse.Namespace) -> int:
    from fairvolt.host.api_messages import ENGAGE_PATH

    if args.at_once is not None and not 1 <= args.at_once <= 96:
        raise InputError("--at-once must be from 1 to 96")
    consent = {"replace_curve": True} if args.replace_curve else {}  # earlier agents refuse that field
    return ask_agents(args, ENGAGE_PATH, "not engaged", args.at_once, alone=args.at_once in (None, 1), **consent)
