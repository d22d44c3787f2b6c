"""The dashboard of a running fleet: each zone as its controllers see it. It only reads."""

import json
import time
from collections import deque
from collections.abc import Mapping
from typing import Any

import numpy as np

from fairvolt.errors import InputError
from fairvolt.operator.zones import Standing
from fairvolt.units import V_HIGH_PU, V_LOW_PU, Array
from fairvolt.web.packing import pack, pack_times
from fairvolt.web.page import fleet_page
from fairvolt.web.server import Routes, Server

_CHARTED = {
    "v_min_pu": 1e5,
    "v_max_pu": 1e5,
    "out_of_band": 1,
    "ratio": 1e4,
    "soc": 1e4,
    "curtailed_kw": 100,
    "air_load": 1e4,
}
_KEPT_LOOKS = 900


class FleetDashboard:
    def __init__(self, plan: Mapping[str, Any], port: int) -> None:
        now, self._began_s = time.localtime(), time.monotonic()
        about = {
            "name": plan["scenario"],
            "about": f"rule {plan['control']} · {plan['hosts']} {'hosts' if plan['grids'] else 'agents'}",
            "band_pu": plan.get("band_pu", (V_LOW_PU, V_HIGH_PU)),
            "start_s": 3600 * now.tm_hour + 60 * now.tm_min + now.tm_sec,
        }
        self._state = b"{}"
        self._columns: dict[str, int] = {}
        self._looks: deque[tuple[float, Array]] = deque(maxlen=_KEPT_LOOKS)
        page = fleet_page(plan["scenario"])
        routes = Routes(page, json.dumps(about).encode, lambda _: self._state, self._history, _refuse)
        self._server = Server(port, routes)
        self.url = self._server.url.partition("#")[0]

    def show(self, standing: Standing) -> None:
        t_s, rows = time.monotonic() - self._began_s, [standing.fleet, *standing.zones]
        columns = [self._columns.setdefault(row["zone"], len(self._columns)) for row in rows]
        table = np.full((len(self._columns), len(_CHARTED)), np.nan, np.float32)
        table[columns] = [[row[name] for name in _CHARTED] for row in rows]
        self._looks.append((t_s, table))
        self._state = json.dumps({"t_s": t_s, **standing._asdict()}).encode()

    def close(self) -> None:
        self._server.close()

    def _history(self, zone: str) -> bytes:
        looks, at = list(self._looks), self._columns.get(zone, len(self._columns))
        rows = [table[at] if at < len(table) else np.full(len(_CHARTED), np.nan) for _, table in looks]
        lines = zip(_CHARTED.items(), np.reshape(rows, (-1, len(_CHARTED))).T, strict=True)
        history = {name: pack(line, per_unit) for (name, per_unit), line in lines}
        return json.dumps(history | {"t_s": pack_times(np.array([t_s for t_s, _ in looks]), 10)}).encode()


def _refuse(_: Any) -> str:
    raise InputError("This dashboard only shows the fleet.")
