"""What a box has done at its home, day by day, for that home's page. Control reads none of it."""

import json
import math
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from fairvolt.errors import require_format
from fairvolt.saving import Saver, log_failure, read_whole, set_aside, write_whole

FILE_NAME, FORMAT = "account.json", 1

_KEPT_DAYS, _TOLD_DAYS = 70, 7
_SAVING_GAP_S = 900.0  # a power cut loses that much, and the flash takes 100 writes a day
_LONGEST_STEP_S = 3.0  # nothing is known of more time than this between two looks

Days = dict[str, dict[str, float]]  # by the local date


class Account:
    """Other threads may call `described`, since the days are replaced whole."""

    def __init__(self, folder: Path) -> None:
        path = folder / FILE_NAME
        self._days = _days_in(path)
        self._counted_s = self._offered_s = time.monotonic()
        self._saver = Saver(
            lambda days: write_whole(path, json.dumps({"format": FORMAT, "days": days}).encode()),
            self._days,
            log_failure,
        )

    def is_due(self, now_s: float) -> bool:
        return now_s - self._counted_s >= 1

    def count(self, now_s: float, rates: Mapping[str, float]) -> None:
        """Each rate has held since the last count. Its name is that of its sum over hours."""
        hours, self._counted_s = min(now_s - self._counted_s, _LONGEST_STEP_S) / 3600, now_s
        days, today = dict(self._days), time.strftime("%Y-%m-%d")
        sums = _added(days.pop(today, {}), {name: rate * hours for name, rate in rates.items() if 0 < rate < math.inf})
        # By the order of counting, so that a clock that is years ahead for a moment pushes out only one day.
        self._days = dict([*days.items(), (today, sums)][-_KEPT_DAYS:])
        if now_s - self._offered_s >= _SAVING_GAP_S:
            self._offered_s = now_s
            self._saver.offer(self._days)

    def described(self) -> dict[str, Any]:
        """This month and the one before, and the last days."""
        now = time.localtime()
        today = time.strftime("%Y-%m-%d", now)
        last_month = f"{now.tm_year - (now.tm_mon == 1)}-{(now.tm_mon - 2) % 12 + 1:02}"
        days = {day: sums for day, sums in sorted(self._days.items(), reverse=True) if last_month < day <= today}
        months: Days = {}
        for day, sums in days.items():
            months[day[:7]] = _added(months.get(day[:7], {}), sums)
        return {"months": _rounded(months), "days": _rounded(dict([*days.items()][:_TOLD_DAYS]))}

    def close(self) -> None:
        self._saver.offer(self._days)
        self._saver.close()


def _added(sums: Mapping[str, float], more: Mapping[str, float]) -> dict[str, float]:
    return {name: sums.get(name, 0) + more.get(name, 0) for name in {**sums, **more}}


def _rounded(periods: Mapping[str, Mapping[str, float]]) -> Days:
    return {period: {name: round(value, 4) for name, value in sums.items()} for period, sums in periods.items()}


def _days_in(path: Path) -> Days:
    if (content := read_whole(path)) is None:
        return {}
    try:
        fields = json.loads(content)
        version, days = fields["format"], fields["days"].items()
        found = {day: {name: float(value) for name, value in sums.items()} for day, sums in days}
    except (ValueError, TypeError, KeyError, AttributeError) as error:
        set_aside(path, repr(error))
        return {}
    require_format(path, version, FORMAT)
    return found
