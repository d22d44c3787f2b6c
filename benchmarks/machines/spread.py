"""Prints where the time went after `run_cells.py run --spread`, whose ticks cross machines.

`pack` on each machine, which also audits a grid process's own regions. Then `table`, on a folder of all those packs.

python benchmarks/machines/spread.py pack WORK PACK
python benchmarks/machines/spread.py table FOLDER
"""

import argparse
import json
import shutil
from collections import Counter
from pathlib import Path

import numpy as np
import pandas as pd
from digest import CHATTER, audit, latencies, lives, marks_in, ticks_of
from table import PATH, STAGES, STEP_TICKS, lines_of, shares, spread
from traced import Stage

from fairvolt.cluster.launcher.processes import read_log

USUAL_TICKS = range(100, 300)  # of `noon`, before any fault


def pack(asked):
    (out := asked.pack).mkdir(parents=True, exist_ok=True)
    shutil.copy(asked.work / "samples.jsonl", out)
    marks_in(asked.traces).to_parquet(out / "marks.parquet", compression="zstd")
    logged = (line for log in asked.work.glob("logs/*") for line in read_log(log) if line["event"] not in CHATTER)
    (out / "log.jsonl").write_text("".join(json.dumps(line) + "\n" for line in logged))
    if (asked.work / "record").exists() and not asked.no_audit:
        (out / "audit.json").write_text(json.dumps(audit(asked.work / "record")))


def on_its_clock(grid, hosts):
    """The hosts' marks, moved so that the quickest way there takes as long as the quickest way back."""
    moved = []
    for host, own in hosts[hosts["index"].isin(grid.peer)].groupby("index"):
        both = pd.concat([grid[grid.peer == host], own]).groupby(["stage", "tick"]).unix_s.last()
        there_s, back_s = both[Stage.STEPPING] - both[Stage.SENT], both[Stage.READ] - both[Stage.ANSWERED]
        moved.append(own.assign(unix_s=own.unix_s - (there_s.quantile(0.02) - back_s.quantile(0.02)) / 2))
    return pd.concat([grid, *moved])


def loop(name, tables, ticks):
    for stage in STAGES:
        each_ms = pd.DataFrame([table[stage].reindex(ticks) for table in tables]).dropna(axis=1, how="all")
        print(f"| {name}: {stage} |", *(f"{ms:.0f} ms |" for ms in np.median(spread(each_ms), axis=1)))
    last = pd.concat(table.reindex(ticks) for table in tables).dropna()
    print("the last command:", shares(last.sum(), PATH), Counter(last.last_host.astype(int)).most_common(3))


def cores(folder):
    samples = pd.DataFrame(lines_of(folder / "samples.jsonl")).iloc[20:-5]
    used = samples.drop(columns="cpu_s").diff().clip(lower=0).sum()
    busy = sum(used[name] for name in ("user", "nice", "system", "irq", "softirq")) / 100 / used.unix_s
    return {"machine": folder.name, "cores": busy, "stolen": used.stolen / 100 / used.unix_s, "dropped": used.dropped}


def table(asked):
    packs = [path.parent for path in sorted(asked.folder.rglob("marks.parquet"))]
    marks = pd.concat(pd.read_parquet(each / "marks.parquet") for each in packs)
    hosts, grids = marks[marks.role == "host"], [own for _, own in marks[marks.role == "grid"].groupby("index")]
    tables = [ticks_of(on_its_clock(grid, hosts)) for grid in grids]
    print("| from when the tick was due | half of the grid processes | 90% | the last |")
    loop("a usual tick", tables, USUAL_TICKS)
    loop("the step's worst", tables, [pd.concat(tables).read.groupby(level=0).median().reindex(STEP_TICKS).idxmax()])
    ticks, so_far = pd.concat(tables), pd.DataFrame(map(latencies, grids)).sum().cumsum()
    p50, p99 = (int(so_far.searchsorted(share * so_far.iloc[-1])) + 1 for share in (0.5, 0.99))
    print(f"late: {ticks.late.sum() / (ticks.late + ticks.on_time).sum():.4%}; latency {p50} ms, and {p99} for 99%")
    print(f"unanswered, dead hosts' included: {1 - (ticks.late + ticks.on_time).sum() / ticks.measured.sum():.3%}")
    by_second = ticks.groupby(ticks.index // 10).sum()
    print("% late in the worst seconds:", (100 * by_second.late / by_second.measured).nlargest(10).round(2).to_dict())
    spent = pd.DataFrame(lives(marks))
    spent = spent.assign(first_command_s=spent.first_command_s - spent.started_s)
    spent[["cpu_s", "queued_s", "wire_s"]] = spent[["cpu_s", "queued_s", "wire_s"]].div(spent.unix_s, axis=0)
    print(spent.groupby("role")[["cpu_s", "queued_s", "wire_s", "first_command_s"]].agg(["median", "max"]).round(2))
    print(pd.DataFrame(map(cores, packs)).describe(percentiles=[0.5]).round(2))
    lines = [line for each in packs for line in lines_of(each / "log.jsonl")]
    print("warnings:", dict(Counter(line["event"] for line in lines if line["level"] != "info")))
    for found in (found for each in packs for found in lines_of(each / "audit.json")):
        promises = found["summary"]["promises"].items()
        others = {name: (each["state"], each["counts"]) for name, each in promises if each["state"] != "kept"}
        print(f"longest spell {max(found['spells_s'])} s;", others or "all kept")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("pack")
    command.add_argument("work", type=Path)
    command.add_argument("pack", type=Path, help="a folder")
    command.add_argument("--traces", type=Path, default=Path("/dev/shm/traces"))
    command.add_argument("--no-audit", action="store_true")
    command.set_defaults(main=pack)
    command = commands.add_parser("table")
    command.add_argument("folder", type=Path)
    command.set_defaults(main=table)
    arguments = parser.parse_args()
    arguments.main(arguments)
