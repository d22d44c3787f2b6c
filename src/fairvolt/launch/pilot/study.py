"""Each case three ways: agents on the rig, the rig's inverters left to IEEE 1547, and `simulate`."""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from fairvolt.launch.pilot.run import Json, inverters_alone, pilot
from fairvolt.launch.pilot.street import case, street
from fairvolt.record.read import Record
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.simulate import simulate
from fairvolt.wire.addresses import Addresses, loopback_addresses
from fairvolt.workers import in_parallel, job_count

_CORES_PER_CASE = 4
_MUST_BE_NONE = ("writes_while_watching", "setting_writes_while_engaged", "writes_past_rating", "not_released")


class Result(NamedTuple):
    name: str
    agents: Json  # summaries
    alone: Json
    simulated: Json
    seen: Json  # by the rig
    faults: list[str]  # that it saw in the agents, and the audit cannot


def study(names: Sequence[str], control: str, homes: int, out: Path, jobs: int | None, wake_s: float) -> list[Result]:
    scenario = street(out, homes)
    count = len(scenario.devices)
    free = loopback_addresses(count * len(names), count * len(names))  # at once, or two cases might choose alike
    tasks = [
        (name, scenario, control, wake_s, out, Addresses(free.hosts[at :: len(names)], free.grids[at :: len(names)]))
        for at, name in enumerate(names)
    ]
    return list(in_parallel(_three_ways, tasks, jobs or max(job_count(None) // _CORES_PER_CASE, 1)))


def table(results: Sequence[Result]) -> list[str]:
    row = "{:14} {:16} {:>10} {:>12} {:>10} {:>6} {:>13}  {}".format
    lines = [row("case", "control", "longest, s", "out, bus-s", "fair in, s", "kvarh", "curtailed kWh", "broken")]
    for result in results:
        for title, summary in (("agents", result.agents), ("simulate", result.simulated), ("IEEE 1547", result.alone)):
            broken = [name for name, promise in summary["promises"].items() if not promise["kept"]]

            figures = [f"{summary[name]:.1f}" for name in ("recovery_s", "out_of_band_bus_s")]
            figures += ["never" if summary["never_fair"] else f"{summary['time_to_fair_s']:.1f}"]
            figures += [f"{summary[name]:.2f}" for name in ("kvarh", "curtailed_kwh")]
            lines.append(row(result.name, title, *figures, ", ".join(broken) or "none"))
    for name, *_, seen, faults in results:
        lines += [
            f"\n{name}: {seen['agents']} agents, {seen['datagrams_lost_share']:.0%} of their datagrams lost",
            f"  register writes while watching: {seen['writes_while_watching']}",
            f"  longest that a command outlived its last write: {seen['longest_command_s']:.1f} s",
            f"  an agent took at most {seen['peak_mb_most']:.0f} MB and {seen['core_share_most']:.1%} of a core",
            *(f"  {device}: its vars are reversed, and it was engaged so" for device in seen["vars_reversed"]),
            *(f"  {device} was not engaged: {reason}" for device, reason in seen["not_engaged"].items()),
            *(f"  FAULT: {fault}" for fault in faults),
        ]
    return lines


def _three_ways(task: tuple[str, Scenario, str, float, Path, Addresses]) -> Result:
    name, scenario, control, wake_s, out, free = task
    chosen = case(name, scenario)._replace(wake_s=wake_s)
    summary, seen = pilot(chosen, control, out / name, free)
    piloted = replace(chosen.scenario, devices=Record(out / name).scenario.devices)  # with those that took no part
    simulated = simulate(piloted, out / f"{name}-simulated", control, jobs=1)
    alone = inverters_alone(case(name.partition("-")[0], scenario), out / f"{name}-ieee1547")
    names = scenario.devices.name.tolist()
    dead = {device for device, quirks in zip(names, chosen.quirks, strict=True) if quirks.dead_timers}
    faults = [f"{key} is {seen[key]}" for key in _MUST_BE_NONE if seen[key]]
    if seen["longest_past_rating_s"] > scenario.inverters.poll_s:
        faults.append(f"a register stayed past the rating for {seen['longest_past_rating_s']} s")
    faults += [f"{device} was engaged with dead timers" for device in dead - seen["not_engaged"].keys()]
    faults += [f"{device} is sound, and was not engaged" for device in seen["not_engaged"].keys() - dead]
    return Result(name, summary, alone, simulated, seen, faults)
