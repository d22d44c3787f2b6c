"""Each case three ways: agents on the rig, the rig's inverters left to IEEE 1547, and `simulate`."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from fairvolt.audit.results.summary import exit_code as audit_exit_code
from fairvolt.launch.compare.table import unfair_at_end
from fairvolt.launch.pilot.quirks import Quirks
from fairvolt.launch.pilot.run import Json, inverters_alone, pilot
from fairvolt.launch.pilot.street import GRID_EVENTS, Case
from fairvolt.record.read import Record
from fairvolt.simulation.simulate import simulate
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.workers import in_parallel, job_count

_CORES_PER_CASE = 4
_MUST_BE_NONE = (
    "writes_while_watching",
    "setting_writes_while_engaged",
    "writes_past_rating",
    "not_released",
    "not_put_back",
    "standbys",
)


class Result(NamedTuple):
    name: str
    agents: Json  # summaries
    alone: Json
    simulated: Json
    seen: Json  # by the rig
    faults: list[str]  # that it saw in the agents, and the audit cannot


def study(cases: Mapping[str, Case], control: str, out: Path, jobs: int | None) -> list[Result]:
    tasks = [(name, case, control, out) for name, case in cases.items()]
    at_once = job_count(jobs) if jobs else max(job_count(None) // _CORES_PER_CASE, 1)
    # Agents that start take every core for seconds, which would stall a case that is under way.
    rounds = [tasks[first : first + at_once] for first in range(0, len(tasks), at_once)]
    return [result for together in rounds for result in in_parallel(_three_ways, together, at_once)]


def exit_code(result: Result) -> int:
    """As `check` has it, but what the rig saw counts too."""
    return 1 if result.faults else audit_exit_code(result.agents)


def table(results: Sequence[Result]) -> list[str]:
    row = "{:14} {:16} {:>10} {:>12} {:>10} {:>6} {:>13}  {}".format
    lines = [row("case", "control", "longest, s", "out, bus-s", "fair in, s", "kvarh", "curtailed kWh", "broken")]
    for result in results:
        for title, summary in (("agents", result.agents), ("simulate", result.simulated), ("IEEE 1547", result.alone)):
            states = {name: promise["state"] for name, promise in summary["promises"].items()}
            broken = [
                name + " unproven" * (state == "unproven")
                for name, state in states.items()
                if state in ("broken", "unproven")
            ]
            figures = [f"{summary[name]:.1f}" for name in ("recovery_s", "out_of_band_bus_s")]
            figures += [unfair_at_end(summary) or f"{summary['time_to_fair_s']:.1f}"]
            figures += [f"{summary[name]:.2f}" for name in ("kvarh", "curtailed_kwh")]
            lines.append(row(result.name, title, *figures, ", ".join(broken) or "none"))
    for name, *_, seen, faults in results:
        lines += [
            f"\n{name}: {seen['agents']} agents, {seen['datagrams_lost_share']:.0%} of their datagrams lost",
            f"  register writes while watching: {seen['writes_while_watching']}",
            f"  longest that a command outlived its last write, once engaged: {seen['longest_command_s']:.1f} s",
            f"  {seen['standby_curves']} standby curves, followed for {seen['on_curves_s']:.0f} s in all",
            f"  an agent took at most {seen['peak_mb_most']:.0f} MB and {seen['core_share_most']:.1%} of a core",
            *(f"  {device}: its vars are reversed, and it was engaged so" for device in seen["vars_reversed"]),
            *(f"  {device} was not engaged: {reason}" for device, reason in seen["not_engaged"].items()),
            *[f"  THE RIG FELL BEHIND, so it shows nothing about deadlines: {seen['fell_behind']}"]
            * bool(seen["fell_behind"]),
            *(f"  FAULT: {fault}" for fault in faults),
        ]
    return lines


def _three_ways(task: tuple[str, Case, str, Path]) -> Result:
    name, case, control, out = task
    scenario = case.scenario
    free = loopback_addresses(len(case.boxes), len(case.boxes))  # only now, since they stay free for a minute
    summary, seen = pilot(case, control, out / name, free)
    piloted = replace(scenario, devices=Record(out / name).scenario.devices)  # with those that took no part
    simulated = simulate(piloted, out / f"{name}-simulated", control, jobs=1)
    weather = tuple(event for event in scenario.events if event.kind in GRID_EVENTS)
    plain = case._replace(scenario=replace(scenario, events=weather), boxes=dict.fromkeys(case.boxes, Quirks()))
    alone = inverters_alone(plain, out / f"{name}-ieee1547")
    unfit = {scenario.devices.name[row] for row, quirks in case.boxes.items() if not quirks.can_be_driven}
    faults = [f"{key} is {seen[key]}" for key in _MUST_BE_NONE if seen[key]]
    if seen["longest_past_rating_s"] > scenario.inverters.poll_s:
        faults.append(f"a register stayed past the rating for {seen['longest_past_rating_s']} s")
    faults += [f"{device} cannot be driven safely, and was engaged" for device in unfit - seen["not_engaged"].keys()]
    faults += [f"{device} is sound, and was not engaged" for device in seen["not_engaged"].keys() - unfit]
    return Result(name, summary, alone, simulated, seen, faults)
