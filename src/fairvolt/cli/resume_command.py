"""fairvolt resume"""

import argparse

from fairvolt.errors import InputError
from fairvolt.operator.order_commands import add_order_options, order


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("ends", nargs="*", metavar="ID", help="of the orders to end, of any kind")
    parser.add_argument("--all", action="store_true", help="every pause that the zone shows now, whoever gave it")
    add_order_options(parser, is_resume=True)


def main(args: argparse.Namespace) -> int:
    if bool(args.ends) == args.all:
        raise InputError("give either the ids of the orders to end, which `fairvolt orders` shows, or --all")
    return order(args, "resume", ends=args.ends)
