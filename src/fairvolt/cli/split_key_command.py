"""fairvolt split-key"""

import argparse

from fairvolt.errors import InputError
from fairvolt.operator import key_commands
from fairvolt.operator.commands import cluster_folder


def configure(parser: argparse.ArgumentParser) -> None:
    key_commands.add_options(parser)
    parser.epilog = "It may be repeated. For agents, repeat `fairvolt prepare --agents` with the same --out."


def main(args: argparse.Namespace) -> int:
    if not (folder := cluster_folder(args)).plan()["grids"]:
        raise InputError(f"{args.cluster}: has no hosts. For agents, repeat `fairvolt prepare --agents` into it")
    folder.split_key(args.key)
    print("Give each machine its file in credentials/, with authority.pem and operator-key.pub. Remove `key` and")
    print("`token` from the hosts, and restart all machines together. The folder has new tokens.")
    return 0
