"""Times as meters and spreadsheets write them."""

import re
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, date, datetime, time, timedelta, timezone
from functools import lru_cache
from itertools import pairwise
from typing import Any

from fairvolt.scenario import keys
from fairvolt.scenario.problems import quoted

LATEST_S = 1e11  # room for Unix time
DAY_S = 86_400
ZONED, UNZONED, UNDATED = "dates and times with a zone", "dates and times with no zone", "times of day"
DATE_ORDERS = {
    "dmy": ("%d %m %Y", "%d %m %y", "%d %b %Y", "%d %B %Y", "%d %b %y"),
    "mdy": ("%m %d %Y", "%m %d %y", "%b %d %Y", "%B %d %Y"),
    "ymd": ("%Y %m %d", "%y %m %d", "%Y %b %d"),
}
_LONGEST_GAP = timedelta(days=300)  # read with its year as its day, each next date is a year on
_DATE = re.compile(r"\d{1,4}([-/.])\w{1,9}\1\d{1,4}|([a-z]{3,9}\.? \d\d?|\d\d? [a-z]{3,9}),? \d{4}$", re.I)
_CLOCK = re.compile(
    r"(?:(?P<day>[^:]+?),?[ T]+)?(\d\d?):(\d\d)(?::(\d\d(?:[.,]\d+)?))?\s*(?:([ap])\.?m\.?)?"
    r"\s*(z|utc|gmt|[+-]\d\d:?\d\d)?",
    re.I,
)


@dataclass(frozen=True)
class Moment:
    seconds: float
    scale: str  # "" for plain seconds; only moments of one scale can be compared
    zone_s: float = 0.0

    def __str__(self) -> str:
        """As it is written in scenario.toml."""
        if not self.scale:
            return f"{self.seconds:.12g}"
        stamp = datetime.fromtimestamp(self.seconds, timezone(timedelta(seconds=self.zone_s)))
        if self.scale in (ZONED, UNZONED):
            return (stamp if self.scale == ZONED else stamp.replace(tzinfo=None)).isoformat()
        return (
            str(stamp.time()) if self.scale == UNDATED else f'"{self.scale.removeprefix("times on ")} {stamp.time()}"'
        )


def is_timestamp(cell: str) -> bool:
    return ":" in cell or bool(_DATE.match(cell))


def is_date_alone(value: Any) -> bool:
    return isinstance(value, str | date) and ":" not in str(value) and bool(re.search(r"\w\W+\w+\W+\w", str(value)))


def day_of(cell: str) -> str:
    """The part of a timestamp that is its date."""
    clock = _CLOCK.fullmatch(cell)
    return (clock["day"] or "") if clock else cell


def date_orders(days: Iterable[str]) -> list[str]:
    """The orders in which all of a column's dates can be read; if there is none, the one that reads the most."""
    distinct = list(dict.fromkeys(days))
    read = {order: [found for day in distinct if (found := _date(day, order))] for order in DATE_ORDERS}
    most = max(map(len, read.values()))
    orders = [order for order, dates in read.items() if len(dates) == most > 0]
    if all(day.count(".") == 2 for day in distinct) and "dmy" in orders:  # nobody writes the month first with dots
        orders = [order for order in orders if order != "mdy"]
    close = [order for order in orders if all(b - a < _LONGEST_GAP for a, b in pairwise(sorted(read[order])))]
    return list({tuple(read[order]): order for order in close or orders}.values())


def moment(value: Any, date_order: str = "ymd") -> Moment:
    """Seconds, or a timestamp, as TOML or a cell gives it. With no `date_order`, a date is only a label."""
    if not isinstance(value, str | date | time):
        return Moment(keys.number(-LATEST_S, LATEST_S)(value), "")
    text = str(value).strip()
    with suppress(ValueError):
        return _dated(datetime.fromisoformat(text.upper()))
    clock = _CLOCK.fullmatch(text) or _CLOCK.fullmatch(f"{text} 0:00" * is_timestamp(text))
    if clock is None:
        raise ValueError(f"{quoted(text)} is not a time such as 2026-06-01T10:00:00Z or 10:00:00")
    day, hour, minute, second, half, zone = clock.groups("")
    if int(hour) > (12 if half else 24) or int(minute) > 59:
        raise ValueError(f"{quoted(text)} is not a time of day")
    hours = int(hour) % 12 + 12 * (half.lower() == "p") if half else int(hour)
    seconds = 3600 * hours + 60 * int(minute) + float(second.replace(",", ".") or 0)
    if found := _date(day, "ymd" if day[:4].isdigit() else date_order):
        tzinfo = None if not zone else UTC if zone.isalpha() else datetime.strptime(zone, "%z").tzinfo
        return _dated(datetime.combine(found, time(), tzinfo) + timedelta(seconds=seconds))
    if zone or day[:4].isdigit() or (day and date_order):
        raise ValueError(f"{quoted(text)} has no date that can be read; write it like 2026-06-01T10:00:00Z")
    return Moment(seconds, f"times on {day}" if day else UNDATED)


def _dated(stamp: datetime) -> Moment:
    seconds, zone = stamp.replace(tzinfo=stamp.tzinfo or UTC).timestamp(), stamp.utcoffset()
    return Moment(seconds, UNZONED) if zone is None else Moment(seconds, ZONED, zone.total_seconds())


@lru_cache(4096)
def _date(day: str, order: str) -> date | None:
    words = " ".join(re.findall(r"\w+", day))
    for form in DATE_ORDERS.get(order, ()):
        with suppress(ValueError):
            return datetime.strptime(words, form).date()
    return None
