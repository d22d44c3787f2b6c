"""Audits one machine's regions after `run_cells.py`, and boils its traces down to a small folder for `table.py`.

python benchmarks/machines/digest.py WORK DIGEST
"""

import argparse
import json
import os
import shutil
import time
from functools import cached_property
from pathlib import Path

import numpy as np
import pandas as pd
from traced import MARK, Stage

from fairvolt.audit.check import audit_record
from fairvolt.cluster.launcher.processes import read_log
from fairvolt.record.read import Record
from fairvolt.signals import Why

TOTALS = ["unix_s", "cpu_s", "queued_s", "wire_s"]
CHATTER = "progress", "asked", "answered"


class OwnRegions(Record):
    """The part of a record that this machine wrote. The requests are all in that of grid process 0."""

    @cached_property
    def own(self):
        return [region for region in self._regions if self._pieces(region)]

    def regions(self):
        return self.own

    def requests(self, ticks=None):
        names = {name for region in self.own for name in region.devices.name}
        return [line for line in super().requests(ticks) if line.get("device") in names]


def marks_in(traces):
    tables = []
    for path in sorted(traces.iterdir()):
        role, index, started_s = path.name.split("-")
        marks = np.fromfile(path, MARK)
        tables.append(
            pd.DataFrame(marks[marks["stage"] > 0]).assign(role=role, index=int(index), started_s=float(started_s))
        )
    return pd.concat(tables)


def loops(marks):
    """A row for each tick, grid process and host, with the totals at each stage. The host's, if it is here."""

    def at(stage, *others):
        own = marks[marks.stage.isin([stage, *others])]
        if stage >= Stage.STEPPING:
            own, keys = own.assign(peer=own["index"]), ["tick", "peer"]
        else:
            keys = ["tick", "index", "peer"][: 2 if stage < Stage.SENT else 3]
        return own.groupby(keys)[TOTALS].last().add_prefix(f"{stage.name.lower()}_").reset_index()

    table = at(Stage.SENT)
    for stages in ([Stage.DUE], [Stage.BEGAN], [Stage.SOLVED], [Stage.STEPPING], [Stage.ANSWERED]):
        table = table.merge(at(*stages), how="left")
    return table.merge(at(Stage.READ, Stage.READ_LATE), how="left")


def ticks_of(marks):
    """For each tick, in ms: when each stage was over for all, and where the time of the last command went."""
    table, found = loops(marks), {}
    for stage in ("began", "solved", "sent", "stepping", "answered", "read"):
        table[stage] = table[f"{stage}_unix_s"] - table.due_unix_s
        found[stage] = table.groupby("tick")[stage].max()
    last = table.dropna(subset="read").sort_values("read").groupby("tick").tail(1).set_index("tick")
    for role, first, then in (("grid", "began", "sent"), ("host", "stepping", "answered")):
        wall, cpu, queued, wire = (last[f"{then}_{total}"] - last[f"{first}_{total}"] for total in TOTALS)
        parts = {"computing": cpu - wire, "sending": wire, "core": queued, "blocked": wall - cpu - queued}
        found |= {f"{role}_{name}": part for name, part in parts.items()}
    found |= {"lag": last.began, "to_host": last.stepping - last.sent, "to_grid": last.read - last.answered}
    found["step"] = (table.answered_cpu_s - table.stepping_cpu_s).groupby(table.tick).mean()
    ticks = pd.DataFrame(found) * 1000
    for name, stage in (("measured", Stage.SENT), ("on_time", Stage.READ), ("late", Stage.READ_LATE)):
        ticks[name] = marks[marks.stage == stage].groupby("tick").rows.sum().reindex(ticks.index, fill_value=0)
    return ticks.assign(last_host=last.peer, due_unix_s=table.groupby("tick").due_unix_s.min())


def latencies(marks):
    """Commands by whole ms, from before the physics until read."""
    began = marks[marks.stage == Stage.BEGAN][["tick", "index", "unix_s"]]
    read = marks[marks.stage.isin([Stage.READ, Stage.READ_LATE])].merge(began, on=["tick", "index"])
    return np.bincount(((read.unix_s_x - read.unix_s_y) * 1000).clip(0, 2000).astype(int), read.rows).tolist()


def lives(marks):
    """Each start of each process, with what its main thread did from its first tick to its last."""
    by_life = marks[marks.stage != Stage.DUE].groupby(["role", "index", "started_s"])
    first = marks[marks.stage.isin([Stage.ANSWERED, Stage.READ])].groupby(["role", "index", "started_s"]).unix_s.min()
    spent = by_life[TOTALS].last() - by_life[TOTALS].first()
    return spent.assign(first_command_s=first).reset_index().to_dict("records")


def paused_by_tick(record):
    counts = np.zeros(record.scenario.ticks, int)
    for region in record.regions():
        for ticks, why in record.signal(region, "why"):
            counts[ticks] += (why == Why.PAUSED).sum(axis=1)
    return counts.tolist()


def lost_changes(record):
    """Acknowledged ones that their inverter lacks at the end. Unlike the audit, this needs no unbroken record."""
    versions = {}
    for region in record.regions():
        *_, (_, last) = record.signal(region, "version")
        versions |= zip(region.devices.name, last[-1].tolist(), strict=True)
    acknowledged = [line for line in record.requests() if line["status"] == "acknowledged"]
    return [line for line in acknowledged if versions[line["device"]] < line["version"]]


def audit(folder):
    began_s, cpu_s, record = time.monotonic(), sum(os.times()[:4]), OwnRegions(folder)
    record.regions()
    loaded_s, (summary, findings) = time.monotonic(), audit_record(record)
    summary["requests"]["unlogged"] = summary["requests"]["unlogged"][:10]
    return {
        "load_s": loaded_s - began_s,
        "wall_s": time.monotonic() - began_s,
        "cpu_s": sum(os.times()[:4]) - cpu_s,
        "record_gb": sum(path.stat().st_size for path in folder.glob("*/region*")) / 1e9,
        "spells_s": [region.spells.longest_s for region in findings],
        "paused": paused_by_tick(record),
        "lost": lost_changes(record),
        "summary": summary,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("work", type=Path)
    parser.add_argument("digest", type=Path, help="a folder")
    parser.add_argument("--traces", type=Path, default=Path("/dev/shm/traces"))
    parser.add_argument("--record", type=Path, help="default: WORK/record")
    parser.add_argument("--no-audit", action="store_true")
    asked = parser.parse_args()
    (out := asked.digest).mkdir(parents=True, exist_ok=True)
    shutil.copy(asked.work / "samples.jsonl", out)
    logged = [line for log in asked.work.glob("logs/*") for line in read_log(log) if line["event"] not in CHATTER]
    processor = Path("/proc/cpuinfo").read_text().split("model name")[1].split("\n")[0].strip("\t: ")
    marks = marks_in(asked.traces)
    ticks_of(marks).to_parquet(out / "ticks.parquet", compression="zstd")
    about = {"processor": processor, "cores": len(os.sched_getaffinity(0)), "log": logged}
    (out / "machine.json").write_text(json.dumps(about | {"lives": lives(marks), "latencies": latencies(marks)}))
    del marks
    if not asked.no_audit:
        (out / "audit.json").write_text(json.dumps(audit(asked.record or asked.work / "record")))


if __name__ == "__main__":
    main()
