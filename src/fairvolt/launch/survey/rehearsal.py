"""A survey of one region of a scenario, in virtual time."""

from dataclasses import replace
from typing import Any, NamedTuple

from fairvolt import progress
from fairvolt.audit.auditor import Auditor
from fairvolt.audit.results.summary import summarize
from fairvolt.commissioning.placement import place
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.grid.block import Block
from fairvolt.launch.survey.codes import survey_orders
from fairvolt.launch.survey.findings import Finding, findings_in
from fairvolt.scenario.events import with_events
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

_BEFORE_S, _AFTER_S = 10, 3
_HOSTS = 3


class Rehearsal(NamedTuple):
    findings: list[Finding]
    summary: dict[str, Any]  # the audit's

    @property
    def broken(self) -> list[str]:
        return [name for name, promise in self.summary["promises"].items() if not promise["kept"]]


def with_survey(region: Scenario, length_s: float) -> Scenario:
    """It keeps its own events, and lasts as long as the survey needs."""
    region = replace(region, duration_s=_BEFORE_S + length_s + _AFTER_S)
    event = {"at_s": _BEFORE_S, "kind": "order", "id": "survey"}
    added = with_events(region, [event | order for order in survey_orders(region, length_s)]).events
    numbered = [replace(each, number=len(region.events) + each.number) for each in added]
    return replace(region, events=tuple(sorted([*region.events, *numbered], key=lambda each: each.at_s)))


def rehearse(region: Scenario) -> Rehearsal:
    """Its progress counts to 1."""
    hosts = place(region, _HOSTS)
    cluster, auditor = VirtualCluster(region, DEFAULT_RULE, hosts, _HOSTS), Auditor(region, hosts)

    def audit(block: Block) -> None:
        auditor.feed(block)
        progress.advance(len(block.v_pu) / region.ticks)

    RegionRun(region, cluster, audit).run()
    states = dict(zip(region.devices.name, map(cluster.node.core.status, region.devices.id.tolist()), strict=True))
    findings = findings_in(region, states, {name: number for number, name in enumerate(region.zones)})
    return Rehearsal(findings, summarize([auditor.findings()], cluster.requests(), {"mode": "simulate"}))
