"""--channel"""

import argparse

from fairvolt.scenario.channels import CHANNELS


def add_channel_option(parser: argparse.ArgumentParser) -> None:
    # Explained at RadioSettings.channel.
    parser.add_argument(
        "--channel",
        type=str.lower,
        choices=(*CHANNELS, "none", ""),
        metavar="NAME",
        help=f"the radio channel to share: {', '.join(CHANNELS)} or none (default: the scenario's)",
    )
