"""The dashboard of a running fleet: each zone as its controllers see it."""

import json
import time
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import Any

import numpy as np

from fairvolt.errors import InputError
from fairvolt.operator.log import Json
from fairvolt.operator.zones import IN_ORDER, OUT_OF_BAND, OUTAGE, UNSEEN, Standing
from fairvolt.units import V_HIGH_PU, V_LOW_PU, Array
from fairvolt.web.control_room import ControlRoom
from fairvolt.web.packing import pack, pack_times
from fairvolt.web.page import fleet_page
from fairvolt.web.server import Routes, Server

PAUSED = "paused"

_FIGURES = {"v_min_pu": 1e5, "v_max_pu": 1e5, "ratio": 1e4, "soc": 1e4, "curtailed_kw": 100, "air_load": 1e4}
_FIGURES |= {"limit": 1e4}
_FIGURES |= dict.fromkeys(("kw", "kvar", "inject_headroom_kvar", "absorb_headroom_kvar"), 10)
_CHARTED = {
    **_FIGURES,
    **{f"{name}_of_seen": per_unit for name, per_unit in _FIGURES.items()},
    "out_of_band": 1,
    "out_at_least": 1,
    "dark": 1,
}
_KEPT_LOOKS = 900
_STALE_S = 10.0


class FleetDashboard:
    def __init__(self, plan: Mapping[str, Any], port: int, room: ControlRoom | None = None) -> None:
        now, self._began_s = time.localtime(), time.monotonic()
        self._start_s = 3600 * now.tm_hour + 60 * now.tm_min + now.tm_sec
        self._plan = plan
        self._latest: Json = {"t_s": 0.0}
        self._columns: dict[str, int] = {}
        self._looks: deque[tuple[float, Array]] = deque(maxlen=_KEPT_LOOKS)
        routes = Routes(fleet_page(plan["scenario"]), lambda: b"{}", self._state, self._history, _refuse)
        if room:
            questions: dict[str, Callable[[str], Json]] = {
                "/room": lambda _: {"orders": room.orders(), "rights": room.rights()},
                "/find": lambda text: {"found": room.find(text)},
                "/device": room.device,
            }
            routes = replace(routes, press=room.press, questions=questions)
        self._server = Server(port, routes)
        self.url = self._server.url if room and room.signer else self._server.url.partition("#")[0]

    def show(self, standing: Standing, plan: Mapping[str, Any] | None = None, age_s: float = 0) -> None:
        """`plan` is the folder's as it is now: that may have been prepared again, or hold another run."""
        plan = plan or self._plan
        if plan.get("cluster") != self._plan.get("cluster"):
            self._looks.clear()
        t_s = time.monotonic() - self._began_s - age_s
        rows = [_for_page(row) for row in (standing.fleet, *standing.zones)]
        columns = [self._columns.setdefault(row["zone"], len(self._columns)) for row in rows]
        table = np.full((len(self._columns), len(_CHARTED)), np.nan, np.float32)
        table[columns] = [[row[name] for name in _CHARTED] for row in rows]
        if self._looks and t_s - self._latest["t_s"] > _STALE_S:
            self._looks.append(((self._latest["t_s"] + t_s) / 2, table[:0]))
        self._looks.append((t_s, table))
        self._plan = plan
        self._latest = {
            "t_s": t_s,
            "name": plan["scenario"],
            "about": f"rule {plan['control']} · {plan['hosts']} {'hosts' if plan['grids'] else 'agents'}",
            "band_pu": plan.get("band_pu", (V_LOW_PU, V_HIGH_PU)),
            "start_s": self._start_s,
            "fleet": rows[0],
            "zones": rows[1:],
            "silent": standing.silent,
            "kept_s": standing.age_s,
        }

    def close(self) -> None:
        self._server.close()

    def _state(self, _: str) -> bytes:
        latest = self._latest
        age_s = time.monotonic() - self._began_s - latest["t_s"]
        return json.dumps(latest | {"age_s": age_s, "is_stale": age_s > _STALE_S}).encode()

    def _history(self, zone: str) -> bytes:
        looks, at = list(self._looks), self._columns.get(zone, len(self._columns))
        rows = [table[at] if at < len(table) else np.full(len(_CHARTED), np.nan) for _, table in looks]
        lines = zip(_CHARTED.items(), np.reshape(rows, (-1, len(_CHARTED))).T, strict=True)
        history = {name: pack(line, per_unit) for (name, per_unit), line in lines}
        return json.dumps(history | {"t_s": pack_times(np.array([t_s for t_s, _ in looks]), 10)}).encode()


def _for_page(row: Json) -> Json:
    """A figure of only some devices has a name of its own. In one line with the whole, it would look like a change."""
    count, all_seen = row["out_of_band"], row["measured"] + row["dark"] >= row["devices"]
    is_counted = all_seen and row["measured"] and (count or row["state"] != UNSEEN)
    paused, state = row["paused"] - row["opted_out"], row["state"]
    if row["dark"] and state != OUT_OF_BAND:
        state = OUTAGE
    elif paused and state == IN_ORDER:
        state = PAUSED
    return row | {
        "state": state,
        "all_seen": all_seen,
        "paused": paused,
        **{name: row.get(name) if all_seen else None for name in _FIGURES},
        **{f"{name}_of_seen": None if all_seen else row.get(name) for name in _FIGURES},
        "out_of_band": count if is_counted else None,
        "out_at_least": count if count and not is_counted else None,
    }


def _refuse(_: Any) -> str:
    raise InputError("This dashboard only shows the fleet.")
