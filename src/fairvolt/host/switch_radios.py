"""The radios of a scenario's line switches. Each repeats its latest report until the radios around it have taken it."""

from collections import deque
from collections.abc import Sequence
from typing import TYPE_CHECKING, NamedTuple

from fairvolt.control.node import Node
from fairvolt.units import TICKS_PER_S

if TYPE_CHECKING:
    from fairvolt.scenario.model import Scenario

VERSIONS_PER_TICK = 1000 // TICKS_PER_S  # a switch's state has the millisecond of its move as its version


class SwitchReport(NamedTuple):
    tick: int
    moved_tick: int
    switch: str
    closed: bool
    hearers: list[int]


def switch_reports(scenario: "Scenario") -> list[SwitchReport]:
    """In order of time."""
    from fairvolt.scenario.switchgear import Switchgear  # it needs SciPy, which a host does not import
    from fairvolt.scenario.tie_links import RadiosBeside

    switchgear, beside, reports = Switchgear(scenario), RadiosBeside(scenario), []
    for event in switchgear.reported:
        name, tick = event.fields["switch"], event.tick + round(event.fields["reported_after_s"] * TICKS_PER_S)
        ends = scenario.line_switches.ends[switchgear.rows_of[name]].ravel()
        hearers = {device for bus in ends for device in scenario.devices.id[beside.hearers(bus)].tolist()}
        reports.append(SwitchReport(tick, event.tick, name, event.kind == "close", sorted(hearers)))
    return sorted(reports)


class SwitchRadios:
    def __init__(self, reports: Sequence[SwitchReport]) -> None:
        self._coming = deque(reports)
        self._unheard: dict[tuple[str, int], SwitchReport] = {}

    def tell(self, tick: int, node: Node) -> None:
        while self._coming and self._coming[0].tick <= tick:
            report = self._coming.popleft()
            for key in ((report.switch, device) for device in report.hearers if device in node.ids):
                if self._unheard.get(key, report).moved_tick <= report.moved_tick:
                    self._unheard[key] = report
        for (switch, device), report in list(self._unheard.items()):
            if node.awake[node.row(device)]:
                del self._unheard[switch, device]
                wires = node.following.map_of(device)
                if wires and (fact := wires.report(switch, report.closed, report.moved_tick * VERSIONS_PER_TICK)):
                    node.facts.give([device], fact)
