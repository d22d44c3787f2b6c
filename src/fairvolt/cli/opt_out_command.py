"""fairvolt opt-out"""

import argparse

from fairvolt.operator.order_commands import add_order_options, order


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("member", metavar="DEVICE", help="the device that control is to leave alone")
    add_order_options(parser, needs_zone=False)


def main(args: argparse.Namespace) -> int:
    return order(args, "opt_out", member=args.member)
