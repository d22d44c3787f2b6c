"""fairvolt resume"""

import argparse

from fairvolt.errors import InputError
from fairvolt.operator.order_commands import add_order_options, order


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("ends", nargs="*", metavar="ID", help="of the orders to end, of any kind")
    parser.add_argument("--all", action="store_true", help="every pause that the zone shows now, whoever gave it")
    parser.add_argument("--every-zone", action="store_true", help="in place of --zone, as for a limit to --all")
    add_order_options(parser, is_resume=True, needs_zone=False)


def main(args: argparse.Namespace) -> int:
    if bool(args.ends) == args.all:
        raise InputError("give either the ids of the orders to end, which `fairvolt orders` shows, or --all")
    if args.every_zone == bool(args.zone):
        raise InputError("give either --zone or --every-zone")
    return order(args, "resume", to_all=args.every_zone, ends=args.ends)
