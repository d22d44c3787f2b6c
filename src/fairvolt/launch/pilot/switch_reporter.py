"""The rig's line switches report as real ones would: to the API of a box beside them."""

import threading
import time
from collections import deque
from itertools import cycle

from fairvolt.host.api_messages import SWITCHES_PATH
from fairvolt.host.switch_radios import SwitchReport, switch_reports
from fairvolt.operator.client import Client, insist
from fairvolt.scenario.model import Scenario

_INSIST_S = 30


class SwitchReporter:
    def __init__(self, scenario: Scenario, client: Client) -> None:
        self._names, self._client = scenario.devices.name, client
        self._coming = deque(report for report in switch_reports(scenario) if report.hearers)
        self._latest: dict[str, SwitchReport] = {}

    def step(self, tick: int) -> None:
        while self._coming and self._coming[0].tick <= tick:
            report = self._coming.popleft()
            if self._latest.get(report.switch, report).moved_tick <= report.moved_tick:
                self._latest[report.switch] = report
                threading.Thread(target=self._tell, args=[report.switch], daemon=True).start()

    def _tell(self, switch: str) -> None:
        boxes = cycle(self._names[self._latest[switch].hearers])

        def attempt() -> dict:
            state, box = "closed" if self._latest[switch].closed else "open", next(boxes)
            return self._client.call_host(box, SWITCHES_PATH, {"switch": switch, "state": state, "device": box})

        insist(attempt, time.monotonic() + _INSIST_S)
