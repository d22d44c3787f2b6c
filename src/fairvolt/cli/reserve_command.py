"""fairvolt reserve"""

import argparse

from fairvolt.operator.order_commands import add_order_options, order, share


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("soc", type=share, metavar="CHARGE", help="that batteries keep, such as 80%% or 0.8")
    add_order_options(parser)


def main(args: argparse.Namespace) -> int:
    return order(args, "reserve", soc=args.soc)
