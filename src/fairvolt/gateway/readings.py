"""Each zone's latest figures, and how far they can be trusted. Every protocol sends these."""

import time
from collections.abc import Iterable, Mapping
from enum import StrEnum
from pathlib import Path
from typing import NamedTuple

from fairvolt.errors import InputError
from fairvolt.logs import log
from fairvolt.operator.log import Json
from fairvolt.operator.zones import UNSEEN, fleet_standing
from fairvolt.wire.folder import ClusterFolder

FIGURES = (
    *("v_min_pu", "v_max_pu", "kw", "kvar", "inject_headroom_kvar", "absorb_headroom_kvar"),
    *("curtailed_kw", "limit", "soc", "paused", "out_of_band", "measured", "devices"),
)

_TIMEOUT_S = 3.0
_MISSED_POLLS = 2


class Quality(StrEnum):
    GOOD = "good"
    PARTIAL = "partial"  # some of its devices were not read
    UNREAD = "unread"


class Reading(NamedTuple):
    state: str
    quality: Quality
    figures: dict[str, float | None]  # None for each that nobody has read
    unix_s: float
    cannot_order: str = ""  # why the gateway cannot give this zone orders, if it is meant to

    @classmethod
    def unread(cls) -> "Reading":
        return cls(UNSEEN, Quality.UNREAD, dict.fromkeys(FIGURES), time.time())

    @classmethod
    def of(cls, row: Json, unix_s: float, is_unsure: bool = False) -> "Reading":
        """From a row of `fleet_standing`."""
        if not (seen := row["measured"] + row["dark"]):
            return cls.unread()
        figures = {name: row[name] for name in FIGURES} | {"paused": row["paused"] - row["opted_out"]}
        figures |= {} if row["measured"] else dict.fromkeys(("paused", "out_of_band"))
        is_whole = seen >= row["devices"] and row["state"] != UNSEEN and not is_unsure
        return cls(row["state"], Quality.GOOD if is_whole else Quality.PARTIAL, figures, unix_s)


class Readings:
    """One thread calls `poll`, and any may call `latest`."""

    def __init__(
        self,
        folder: ClusterFolder,
        token: Path | None,
        zones: Iterable[str],
        poll_s: float,
        troubles: Mapping[str, str],
    ) -> None:
        """`troubles` says at any time why a zone takes no orders."""
        self._troubles = troubles
        self._folder, self._token, self._zones = folder, token, [*zones]
        self._life_s = _MISSED_POLLS * (poll_s + _TIMEOUT_S)
        self._last: tuple[float, dict[str, Reading]] = 0.0, {}
        self._problems: list[str] = []

    def poll(self) -> None:
        began_s = time.time()
        try:
            rows, _, problems, age_s, unsure = fleet_standing(self._folder, _TIMEOUT_S, self._token, may_wait=False)
        except (InputError, OSError) as error:
            rows, problems, age_s, unsure = [], [str(error)], 0, set()
        readings = {row["zone"]: Reading.of(row, began_s - age_s, row["zone"] in unsure) for row in rows}
        self._last = time.monotonic() + self._life_s, readings
        if problems != self._problems:
            log("fleet_read", level="warning" if problems else "info", silent=len(problems), problems=problems[:3])
        self._problems = problems

    def latest(self) -> dict[str, Reading]:
        """A poll that hangs must not leave old figures standing as good."""
        until_s, readings = self._last
        current = readings if time.monotonic() < until_s else {}
        found = {zone: current.get(zone) or Reading.unread() for zone in self._zones}
        return {zone: each._replace(cannot_order=self._troubles.get(zone, "")) for zone, each in found.items()}
