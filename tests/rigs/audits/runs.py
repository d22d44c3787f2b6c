"""Records for the audit's tests: the real grid simulator, driven by scripts instead of controllers."""

from dataclasses import replace

import numpy as np
from rigs.grids.tiny_grids import event, tiny

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.results.summary import summarize
from fairvolt.grid.simulator import Grid
from fairvolt.signals import COMMAND, REPORT, Action
from fairvolt.table import reach

EVERY_BUS = range(6)
EVERY_DEVICE = range(4)


def feeder(*events, duration_s=60, lag_s=0.2, battery=(), ramp_kw_s=5, **changes):
    """A line: source, battery, solar, battery, solar, and a house with no device. The radio follows the line.

    The last bus is at 0.9844 pu without control. A load of 2.4 takes it to 0.9424, which a ratio of 0.32 mends;
    a load of 4.5 takes it to 0.8794, which nothing mends.
    """
    devices = [
        {"bus": bus, "kw": 8, "ramp_kw_s": ramp_kw_s} | ({"kind": "solar"} if bus % 2 == 0 else dict(battery))
        for bus in range(1, 5)
    ]
    columns = {"r_ohm": 0.3, "x_ohm": 0.5, "load_kw": 20 / 3} | changes
    links = [(0, 1), (1, 2), (2, 3)]
    events = sorted(events, key=lambda each: each.at_s)
    return tiny([-1, 0, 1, 2, 3, 4], devices, events=events, links=links, lag_s=lag_s, duration_s=duration_s, **columns)


def load(at_s, to, over_s=0, buses=EVERY_BUS):
    return event(at_s, "load", buses=buses, devices=EVERY_DEVICE if buses is EVERY_BUS else (), to=to, over_s=over_s)


def steps(*changes):
    """A function of time from (from_s, value) pairs; 0 before the first."""
    return lambda t_s: next((value for from_s, value in reversed(changes) if t_s >= from_s), 0)


NONE = steps()


def play(scenario, ratio=NONE, silent=NONE, down=NONE, commit=NONE, epoch=NONE, total=None, resumes=False):
    """The record of controllers that aim for `ratio(t_s)` within the ramp limit, and do nothing else.

    `commit(t_s)` may give (row, version, scale, enrolled). `epoch(t_s)` counts each one's restarts. With
    `resumes`, a restarted controller ramps from its inverter's output, as it must, and not from the command in force.
    """
    blocks, devices, count = [], scenario.devices, len(scenario.devices)
    grid = Grid(scenario, blocks.append, block_ticks=scenario.ticks)
    silent_ticks, scale, step = np.zeros(count, int), np.ones(count), 0.1 * devices.ramp_kw_s
    accepted_epoch = np.zeros(count, int)
    for tick in range(scenario.ticks):
        t_s, measured = tick / 10, grid.step()
        moved_kwh = measured["in_kwh"] * devices.efficiency - measured["out_kwh"] / devices.efficiency
        soc = devices.soc + moved_kwh / np.maximum(devices.kwh, 1e-9)
        room_kwh = (soc - devices.soc_min) * devices.kwh, (devices.soc_max - soc) * devices.kwh
        table = reach(devices.kind, devices.kva * scale, devices.kw * scale, *room_kwh, measured["sun_kw"])
        commands, reports = np.zeros(count, COMMAND), np.zeros(count, REPORT)
        commands["device"] = reports["device"] = devices.id
        commands["tick"], commands["epoch"] = tick, 1 + np.asarray(epoch(t_s))
        commands["action"] = np.where(commands["epoch"] > measured["epoch"], Action.START, Action.SET)
        output = {"kw": measured["p_kw"] - measured["sun_kw"] * (measured["p_kw"] > 0), "kvar": measured["q_kvar"]}
        for name, wanted in zip(("kw", "kvar"), table.power(np.full(count, ratio(t_s), float)), strict=True):
            base = np.where(resumes & (commands["epoch"] > accepted_epoch), output[name], measured[f"cmd_{name}"])
            commands[name] = np.clip(wanted, base - step, base + step)
        if commit(t_s):
            row, commands["version"][row], scale[row], commands["enrolled"][row] = commit(t_s)
            commands["scale"] = scale
        silent_ticks = (silent_ticks + 1) * np.asarray(silent(t_s))
        reports["silent_ticks"], reports["soc_estimate"] = silent_ticks, soc
        reports["total_kvar"] = total(t_s) if total else np.nan
        reports["messages"], reports["transmissions"], reports["sent_bytes"] = 2, 1, 30
        running = np.full(count, down(t_s)) == 0
        accepted_epoch = np.where(running & (commands["action"] == Action.SET), commands["epoch"], accepted_epoch)
        grid.accept(commands[running], reports[running])
    return blocks[0]


def doctored(block, name, from_s, to_s, row, value):
    column = getattr(block, name).copy()
    column[round(from_s * 10) : round(to_s * 10), row] = value
    return replace(block, **{name: column})


def findings_of(scenario, *blocks):
    auditor = Auditor(scenario)
    for block in blocks:
        auditor.feed(block)
    return auditor.findings()


def judge(scenario, *blocks, requests=(), mode="simulate", **info):
    return summarize([findings_of(scenario, *blocks)], requests, {"scenario": scenario.name, "mode": mode} | info)


def audit(scenario, requests=(), **script):
    return judge(scenario, play(scenario, **script), requests=requests)


def broken(summary, promise):
    """The rules of a promise that were breached."""
    return set(summary["promises"][promise]["counts"])


def state(summary, promise):
    return summary["promises"][promise]["state"]


def first_breach(summary, promise):
    return summary["promises"][promise]["breaches"][0]
