"""fairvolt pause"""

import argparse

from fairvolt.operator.order_commands import add_order_options, order


def configure(parser: argparse.ArgumentParser) -> None:
    add_order_options(parser)


def main(args: argparse.Namespace) -> int:
    return order(args, "pause")
