"""fairvolt band"""

import argparse

from fairvolt.operator.order_commands import add_order_options, order, share


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("low", type=share, metavar="LOW", help="in pu, such as 0.96")
    parser.add_argument("high", type=share, metavar="HIGH", help="such as 1.04")
    add_order_options(parser)


def main(args: argparse.Namespace) -> int:
    return order(args, "band", band_pu=[args.low, args.high])
