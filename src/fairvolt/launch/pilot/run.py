"""One case on the rig: the agents watch, are engaged, live through the weather and are released. Then the audit."""

import asyncio
import json
import tempfile
import time
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt import files
from fairvolt.audit.check import check
from fairvolt.cluster.prepare_agents import sparing_jobs
from fairvolt.errors import CutShort
from fairvolt.grid import hardware
from fairvolt.host.api_messages import ENGAGE_PATH, RELEASE_PATH
from fairvolt.launch.pilot.agents import Usage
from fairvolt.launch.pilot.lateness import fell_behind
from fairvolt.launch.pilot.plant import Plant
from fairvolt.launch.pilot.recording import Traces, blocks
from fairvolt.launch.pilot.rig import Rig, running_rig
from fairvolt.launch.pilot.street import Case
from fairvolt.launch.pilot.switch_reporter import SwitchReporter
from fairvolt.operator.client import Client, insist
from fairvolt.record import layout
from fairvolt.record.write import Recorder, claim_record, finish_record, start_record
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICK_S, TICKS_PER_S, Array
from fairvolt.wire.addresses import Addresses

Json = dict[str, Any]

_START_S, _ENGAGE_S, _RELEASE_S, _QUIET_S = 120, 180, 15, 90
_TURN_S = 8  # more for each box on a shared channel, where they store their records one after another
_WATCH_S = 3
_SETTLING_TICKS = 30 * TICKS_PER_S


def pilot(case: Case, control: str, out: Path, free: Addresses) -> tuple[Json, Json]:
    """The audit's summary, and what the rig saw by itself. Both are saved in the record `out`."""
    claim_record(out).close()  # refuses now what it would refuse after the run
    with tempfile.TemporaryDirectory() as folder:
        scenario, physics, traces, first_tick, seen = asyncio.run(_run(case, control, Path(folder) / "cluster", free))
        logs = "".join(path.read_text(errors="replace") for path in sorted(Path(folder).glob("*/agents/*.jsonl")))
    summary = _judged(scenario, physics, traces, first_tick, out, control, seen["fell_behind"])
    files.write_text(out / layout.PILOT_LOG, logs, "pilot log", set_aside=True)
    files.write_text(out / layout.PILOT_FINDINGS, json.dumps(seen, indent=2) + "\n", "pilot findings", set_aside=True)
    return summary, seen


def inverters_alone(case: Case, out: Path) -> Json:
    """The same plant with no agents, as fast as it goes."""
    plant = Plant(case)
    for _ in range(_SETTLING_TICKS):
        plant.step(0)
    physics = [plant.step(tick) for tick in range(case.scenario.ticks)]
    return _judged(case.scenario, physics, None, 0, out, "ieee1547")


def ask_all(
    client: Client, path: str, limit_s: float, at_once: int, replace_curves: Collection[str] = ()
) -> dict[str, Json]:
    message = {"id": str(time.time()), "alone": False}

    def ask(name: str) -> Json:
        own = message | {"device": name, "replace_curve": name in replace_curves}
        return insist(lambda: client.call_host(name, path, own), time.monotonic() + limit_s)

    with ThreadPoolExecutor(at_once) as pool:
        return dict(zip(client.names(), pool.map(ask, client.names()), strict=True))


def await_all(client: Client, limit_s: float, what: str, reached: Callable[[Json], bool]) -> None:
    until_s = time.monotonic() + limit_s
    while late := [state for state in client.all_statuses(0).values() if not reached(state)]:
        if time.monotonic() > until_s:
            raise CutShort(f"after {limit_s} s, {len(late)} agents are not {what}; one says: {late[0]}")
        time.sleep(0.5)


async def _run(
    case: Case, control: str, folder: Path, free: Addresses
) -> tuple[Scenario, list[dict[str, Array]], Traces, int, Json]:
    scenario = sparing_jobs(case.scenario)
    async with running_rig(case, control, folder, free) as rig:
        client, servers = rig.client, [*rig.plant.servers.values()]
        turns_s = _TURN_S * len(servers) * bool(scenario.radio.shared)
        as_found = [server.settings() for server in servers]
        await rig.during(await_all, client, _START_S + turns_s, "measuring", lambda state: "v_pu" in state)
        await rig.during(time.sleep, _WATCH_S)
        writes_while_watching = sum(server.writes for server in servers)
        with_curves = scenario.devices.name[hardware.takes_curve(scenario)].tolist()
        engaged = await rig.during(
            ask_all, client, ENGAGE_PATH, _ENGAGE_S + 2 * turns_s, max(len(servers) // 4, 4), with_curves
        )
        takes_part = np.isin(scenario.devices.name, [*engaged.keys() - _reasons(engaged).keys()])
        # A record begins with every command neutral.
        await rig.during(await_all, client, _QUIET_S, "neutral, as the opening weather must leave them", _is_neutral)
        await rig.during(time.sleep, 3 * scenario.inverters.lag_s)
        before, setting_writes = await rig.during(rig.agents.usage), sum(server.setting_writes for server in servers)
        for server in servers:
            server.longest_command_s = 0.0  # a probe may set a long timer
        rig.plant.ticks_on_curves = 0
        first_tick, physics = await _live_through(rig)
        ticks_on_curves = rig.plant.ticks_on_curves
        after = await rig.during(rig.agents.usage)
        setting_writes = sum(server.setting_writes for server in servers) - setting_writes
        released = await rig.during(ask_all, client, RELEASE_PATH, _RELEASE_S + turns_s, len(servers))
        seen = {
            "agents": len(servers),
            "writes_while_watching": writes_while_watching,
            "not_engaged": _reasons(engaged),
            "vars_reversed": [name for name, answer in engaged.items() if answer.get("vars_reversed")],
            "standby_curves": int(np.count_nonzero(physics[0]["curve"])),
            "on_curves_s": round(ticks_on_curves * TICK_S, 1),
            "not_released": _reasons(released),
            "setting_writes_while_engaged": setting_writes,
            "writes_past_rating": sum(server.writes_past_rating for server in servers if not server.quirks.rescales),
            "writes_past_rating_by_rescaling": sum(each.writes_past_rating for each in servers if each.quirks.rescales),
            "longest_past_rating_s": round(max(server.longest_past_rating_s for server in servers), 2),
            "longest_command_s": round(max(server.longest_command_s for server in servers), 2),
            "tripped": sum(server.der.tripped for server in servers),
            "standbys": sum(server.standbys for server in servers),
            "not_put_back": [
                server.serial for server, found in zip(servers, as_found, strict=True) if server.settings() != found
            ],
            "datagrams_lost_share": round(rig.air.lost / max(rig.air.sent, 1), 3),
            "late_ticks": int(np.count_nonzero((lag_s := np.array([row["lag_s"] for row in physics])) > TICK_S)),
            "longest_lag_s": round(float(lag_s.max()), 2),
            **(usage := _usage(before, after)),
            "fell_behind": fell_behind(lag_s, usage["skipped_share_most"]),
        }
    has_curve = (physics[0]["curve"] != 0).astype(float)  # the simulated twin must have no more
    scenario = replace(scenario, devices=replace(scenario.devices, takes_part=takes_part, takes_curve=has_curve))
    return scenario, physics, rig.traces, first_tick, seen


async def _live_through(rig: Rig) -> tuple[int, list[dict[str, Array]]]:
    first_tick, physics = rig.tick + 1, []
    reporter = SwitchReporter(rig.scenario, rig.client)
    for tick in range(rig.scenario.ticks):
        physics.append(await rig.step(tick))
        reporter.step(tick)
        for event in (event for event in rig.scenario.events if max(event.tick, 1) == tick + 1):
            if event.kind in ("crash", "pause"):
                rig.agents.suffer(event)
            elif event.kind == "silence":
                rig.air.silenced |= set(event.devices.tolist())
            elif event.kind == "heal":
                rig.air.silenced = set()
    return first_tick, physics


def _is_neutral(state: Json) -> bool:
    return state.get("mode") == "watching" or (state.get("cmd_kw"), state.get("cmd_kvar")) == (0, 0)


def _reasons(answers: dict[str, Json]) -> dict[str, str]:
    return {name: answer["reason"] for name, answer in answers.items() if answer["status"] != "acknowledged"}


def _usage(before: dict[int, Usage], after: dict[int, Usage]) -> Json:
    pairs = [
        (before[row], last)
        for row, last in after.items()
        if row in before and before[row].process_id == last.process_id
    ]
    shares = [(last.cpu_s - first.cpu_s) / (last.at_s - first.at_s) for first, last in pairs] or [np.nan]
    stepped = [(last.ticks - first.ticks) * TICK_S / (last.at_s - first.at_s) for first, last in pairs]
    return {
        "core_share_mean": round(float(np.mean(shares)), 4),
        "core_share_most": round(max(shares), 4),
        "skipped_share_most": round(max(1 - min(stepped, default=1), 0), 3),
        "peak_mb_most": round(max((last.peak_bytes / 1e6 for last in after.values()), default=np.nan), 1),
    }


def _judged(
    scenario: Scenario,
    physics: list[dict[str, Array]],
    traces: Traces | None,
    first_tick: int,
    out: Path,
    control: str,
    behind: str = "",
) -> Json:
    count = len(scenario.devices)
    with start_record(out, scenario, "full", np.arange(count), mode="pilot", control=control, hosts=count):
        recorder = Recorder(out, scenario)
        for block in blocks(scenario, physics, traces, first_tick):
            recorder(block)
        recorder.close()
        finish_record(out, ticks=scenario.ticks, wall_s=scenario.duration_s, fell_behind=behind)
    return check(out, jobs=1)
