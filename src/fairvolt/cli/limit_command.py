"""fairvolt limit"""

import argparse
import re
import time
from datetime import date, datetime, timedelta
from datetime import time as time_of_day

from fairvolt.errors import InputError
from fairvolt.operator.limit_drafts import Delay, Period
from fairvolt.operator.order_commands import add_order_options, order, seconds, share

# Python would read 11.45 as 0.45 s past 11:00, and 11-05 as 11:00 in another time zone.
_CLOCK = r"(\d?\d:\d\d(:\d\d([.,]\d+)?)?|\d{4})(Z|[+-]\d\d(:?\d\d)?)?|\d\d"
_TIME = re.compile(rf"((?P<date>\d{{4}}-?\d\d-?\d\d)([Tt ](?=\d)|$))?(?P<clock>{_CLOCK})?")


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("share", type=share, metavar="SHARE", help="of each PV system's kw, such as 40%% or 0.4")
    start = parser.add_mutually_exclusive_group()
    start.add_argument("--in", dest="delay", metavar="TIME", help="begin later, such as in 20m (default: now)")
    start.add_argument("--at", metavar="TIME", help="begin at a local time, such as 14:30 or 2027-01-31T14:30+10:00")
    parser.add_argument("--standing", action="store_true", help="in force whenever no other limit is")
    add_order_options(parser, to_all=("--all",))
    parser.description = (
        f"{parser.description}. Once a later limit has replaced it, a repeat of its --id is a new order"
    )


def main(args: argparse.Namespace) -> int:
    if args.standing and args.length is not None:
        raise InputError("a standing limit takes no --for: it lasts until the next one, or until it is resumed")
    now_s = time.time()
    in_s = None if args.delay is None else seconds(args.delay, "--in")
    in_s = in_s if args.at is None else _time_s(args.at) - now_s
    until_s = in_s + seconds(args.length) if in_s and args.length is not None else None
    period = (Delay if args.at is None else Period)(in_s, until_s).later_by(now_s) if in_s else None
    return order(args, "limit", period, share=args.share, in_s=in_s, standing=args.standing or None)


def _time_s(text: str) -> float:
    """A time of day is the next one."""
    try:
        if not (parts := _TIME.fullmatch(text.strip())) or not parts[0]:
            raise ValueError
        clock = time_of_day.fromisoformat(re.sub(r"^(\d:)", r"0\1", parts["clock"] or "00"))
        now = datetime.now(clock.tzinfo)
        start = datetime.combine(date.fromisoformat(parts["date"]) if parts["date"] else now.date(), clock)
        start_s = (start + timedelta(days=not parts["date"] and start <= now)).timestamp()
    except ValueError:
        raise InputError(f"--at: must be a time such as 14:30 or 2027-01-31T14:30+10:00, not {text!r}") from None
    if start_s < time.time():
        raise InputError(f"--at: {text} has passed. Leave it out to begin now")
    return start_s
