"""fairvolt set-capacity"""

import argparse

from fairvolt.operator.commands import add_options, change, read_rows


def configure(parser: argparse.ArgumentParser) -> None:
    add_options(parser, ", and `scale` or `kva`")
    rating = parser.add_mutually_exclusive_group()
    rating.add_argument("--scale", type=float, metavar="X", help="multiply the present kva and kw by this")
    rating.add_argument("--kva", type=float, metavar="KVA", help="set the rating; kw follows in proportion")


def main(args: argparse.Namespace) -> int:
    return change(args, "capacity", read_rows(args, numbers=("scale", "kva")))
