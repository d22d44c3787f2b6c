"""Audits a run as it goes, for the dashboard alone. The verdict comes from the record, afterwards."""

import math
import os
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

from fairvolt.cluster.launcher.auditing import Assignment, Auditing
from fairvolt.cluster.launcher.auditor_process import AuditorProcess
from fairvolt.record import layout
from fairvolt.record.read import sound_lines
from fairvolt.scenario.model import Event, Scenario
from fairvolt.scenario.regions import Regions
from fairvolt.units import Array
from fairvolt.web.live import Dashboard
from fairvolt.web.viewfinders import Sighting
from fairvolt.wire.service import Tail

DEVICES_PER_AUDITOR = 75_000  # a quarter of a core, so that it catches up after an upset

_LAST_LOOK_S = 3.0


class Watch:
    def __init__(
        self,
        scenario: Scenario,
        out: Path,
        info: dict[str, Any],
        inject: Callable[[dict[str, Any]], None],
        port: int,
        hosts: Array,
        region_grids: Sequence[int] = (),
    ) -> None:
        """A large fleet's grid processes are shared out among auditors, each a process. A small one needs a thread."""
        self._regions = Regions(scenario)
        regions, rolls = list(self._regions), "budget_bytes" in info
        self.dashboard = Dashboard(scenario, regions, info, inject, port, hosts)
        zones = dict(zip(scenario.devices.zone.tolist(), self._regions.of_device.tolist(), strict=True))
        self._region_of_zone = {scenario.zones[zone]: part for zone, part in zones.items()}
        self._request_log, self._telling = Tail(out / layout.REQUESTS, rolls), threading.Lock()
        grids = max(region_grids, default=0) + 1
        count = min(math.ceil(len(scenario.devices) / DEVICES_PER_AUDITOR), grids)
        self._auditor_of_grid = [grid * count // grids for grid in range(grids)]
        self._parts: list[list[int]] = [[] for _ in range(count)]
        for part, grid in enumerate(region_grids or [0] * len(regions)):
            self._parts[self._auditor_of_grid[grid]].append(part)
        self._auditors: list[Auditing | AuditorProcess] = []
        for parts in self._parts:
            own_hosts = {part: hosts[self._regions.device_rows[part]] for part in parts}
            given = Assignment(out, rolls, {part: regions[part] for part in parts}, own_hosts)
            if count == 1:
                self._auditors.append(Auditing(given, self.dashboard, self.dashboard.hear))
            else:
                self._auditors.append(AuditorProcess(given, self._tell, self.dashboard.is_watched))

    def new_pipe(self, grid: int = 0) -> int:
        """The end that this grid process's recorder writes its blocks to. The caller closes it."""
        read_end, write_end = os.pipe()
        self._auditors[self._auditor_of_grid[grid]].read(read_end)
        return write_end

    def add(self, event: Event) -> None:
        shares = self._shares(event)
        for auditor, parts in zip(self._auditors, self._parts, strict=True):
            if own := {part: shares[part] for part in parts if part in shares}:
                auditor.add(own)
        if len(self._auditors) > 1:
            for part, share in shares.items():
                self.dashboard.add(part, share)

    def drain(self) -> None:
        """Nothing is shown after this."""
        with ThreadPoolExecutor(len(self._auditors)) as pool:
            list(pool.map(lambda auditor: auditor.drain(), self._auditors))

    def close(self) -> None:
        """Tells whoever watches a run that has no verdict that it was cut short."""
        try:
            self.drain()
            self.dashboard.finish(None)
            self.dashboard.stay_while_viewed(_LAST_LOOK_S)
        finally:
            self.dashboard.close()

    def _shares(self, event: Event) -> dict[int, Event]:
        """An order to every zone is thousands of events, so each goes only to the region of its zone."""
        if event.kind == "order" and (part := self._region_of_zone.get(event.fields["zone"])) is not None:
            return {part: replace(event, buses=event.buses[:0].copy(), devices=event.devices[:0].copy())}
        return dict(enumerate(self._regions.share_out(event)))

    def _tell(self, region: int, sighting: Sighting) -> None:
        with self._telling:
            self.dashboard.hear(sound_lines(self._request_log.lines()))
            self.dashboard.note(region, sighting)
