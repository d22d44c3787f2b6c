"""fairvolt retire"""

import argparse

from fairvolt.operator.commands import add_options, change, read_rows


def configure(parser: argparse.ArgumentParser) -> None:
    add_options(parser, "")


def main(args: argparse.Namespace) -> int:
    return change(args, "retire", read_rows(args))
