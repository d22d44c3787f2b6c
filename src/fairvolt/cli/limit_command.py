"""fairvolt limit"""

import argparse
import time
from datetime import datetime, timedelta
from datetime import time as time_of_day

from fairvolt.errors import InputError
from fairvolt.operator.order_commands import add_order_options, order, seconds, share


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("share", type=share, metavar="SHARE", help="of each PV system's kw, such as 40%% or 0.4")
    start = parser.add_mutually_exclusive_group()
    start.add_argument("--in", dest="delay", metavar="TIME", help="begin later, such as in 20m (default: now)")
    start.add_argument("--at", metavar="TIME", help="begin at a local time, such as 14:30 or 2027-01-31T14:30+10:00")
    parser.add_argument("--standing", action="store_true", help="in force whenever no other limit is")
    add_order_options(parser, to_all=("--all",))


def main(args: argparse.Namespace) -> int:
    if args.standing and args.length is not None:
        raise InputError("a standing limit takes no --for: it lasts until the next one, or until it is resumed")
    in_s = seconds(args.delay, "--in") if args.delay is not None else None if args.at is None else _until_s(args.at)
    return order(args, "limit", share=args.share, in_s=in_s, standing=args.standing or None)


def _until_s(text: str) -> float:
    """A time of day is the next one."""
    try:
        if text[:4].isdigit() and len(text) > 4:
            start = datetime.fromisoformat(text)
        else:
            clock = time_of_day.fromisoformat(text.zfill(5) if text[1:2] == ":" and len(text) == 4 else text)
            start = datetime.combine((now := datetime.now(clock.tzinfo)).date(), clock)
            start += timedelta(days=start <= now)
    except ValueError:
        raise InputError(f"--at: must be a time such as 14:30 or 2027-01-31T14:30+10:00, not {text!r}") from None
    if (in_s := start.timestamp() - time.time()) < 0:
        raise InputError(f"--at: {text} has passed. Leave it out to begin now")
    return in_s
