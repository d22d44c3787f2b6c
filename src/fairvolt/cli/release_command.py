"""fairvolt release"""

import argparse

from fairvolt.operator.engaging import add_options, ask_agents


def configure(parser: argparse.ArgumentParser) -> None:
    add_options(parser, timeout_s=10)


def main(args: argparse.Namespace) -> int:
    from fairvolt.host.api_messages import RELEASE_PATH

    return ask_agents(args, RELEASE_PATH, "not reached, and may still be engaged")
