"""Prints where the time of a run went. FOLDER has a folder from `digest.py` for each machine.

It may also have operator.jsonl from `operate.py`. Times are when half of the machines, 90% and the last had finished.

python benchmarks/machines/table.py FOLDER
"""

import json
import sys
from collections import Counter
from pathlib import Path

import numpy as np
import pandas as pd

STEP_TICKS, USUAL_TICKS = range(307, 317), range(500, 1250)  # of `noon`
STAGES = "began", "solved", "sent", "stepping", "answered", "read"
STOLEN_CORES = -np.inf, 0.25, 1, np.inf
PATH = {
    "computing": ["grid_computing", "host_computing"],
    "sending": ["grid_sending", "host_sending"],
    "waiting for a core": ["grid_core", "host_core"],
    "for a disk or a lock": ["grid_blocked", "host_blocked"],
    "for the tick to begin": ["lag"],
    "for the host to begin": ["to_host"],
    "to be read": ["to_grid"],
}
CORES = {
    "in programs": ["user", "nice"],
    "in Linux": ["system", "irq", "softirq"],
    "waiting for the disk": ["iowait"],
    "stolen": ["stolen"],
    "idle": ["idle"],
}


def lines_of(path):
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


class Machine:
    def __init__(self, folder):
        self.name, self.about = folder.name, json.loads((folder / "machine.json").read_text())
        self.ticks, self.lives = pd.read_parquet(folder / "ticks.parquet"), pd.DataFrame(self.about["lives"])
        self.samples = pd.DataFrame(lines_of(folder / "samples.jsonl")).set_index("unix_s")
        self.audit = next(iter(lines_of(folder / "audit.json")), None)
        self.launched_s, self.origin_s = self.lives.started_s.min(), self.logged("started")[0]["origin_time"]
        self.first_lives = self.lives.sort_values("started_s").groupby(["role", "index"]).head(1)

    def logged(self, event):
        return sorted((line for line in self.about["log"] if line["event"] == event), key=lambda line: line["time"])

    def ready_s(self, role):
        times_s = [line["time"] for line in self.logged("ready") if role in line]
        return times_s[(self.first_lives.role == role).sum() - 1] - self.launched_s

    def back_s(self):
        """The longest from a process's later start to its first command."""
        later = self.lives.drop(self.first_lives.index)
        return (later.first_command_s - later.started_s).max()

    def between(self, from_s, until_s):
        """What was used, by the nearest samples."""
        first, last = (
            self.samples.iloc[at] for at in self.samples.index.get_indexer([from_s, until_s], method="nearest")
        )
        used = (last.drop("cpu_s") - first.drop("cpu_s")).to_dict() | {"wall_s": last.name - first.name}
        roles = Counter()
        for process, used_s in last.cpu_s.items():
            roles[process.split()[0]] += used_s - first.cpu_s.get(process, 0)
        return used | roles

    def order_s(self, began_s, is_pause):
        paused, first = np.array(self.audit["paused"]), int((began_s - self.origin_s) * 10)
        return (first + (paused[first:] == paused.max() * is_pause).argmax()) / 10 + self.origin_s - began_s


def spread(values):
    return np.nanpercentile(values, [50, 90, 100], axis=0, method="inverted_cdf")


def shares(amounts, groups):
    sums = {name: sum(amounts[part] for part in parts) for name, parts in groups.items()}
    return ", ".join(f"{amount / sum(sums.values()):.0%} {name}" for name, amount in sums.items())


def cores(machines, from_s, for_s):
    used = pd.DataFrame(machine.between(from_s(machine), from_s(machine) + for_s) for machine in machines).sum()
    busy_s = sum(used[part] for name in ("in programs", "in Linux") for part in CORES[name]) / 100 / len(machines)
    return f"{shares(used, CORES)}; {busy_s:.0f} core-s each; disks busy {used.disk_busy_s / used.wall_s:.0%}"


def row(phase, figures, unit, last, spent=""):
    print(f"| {phase} |", *(f"{figure:.1f} {unit} |" for figure in figures), f"{last} | {spent} |")


def phase(name, machines, taken_s, from_s=None):
    figures = spread(each_s := [taken_s(machine) for machine in machines])
    row(name, figures, "s", machines[np.nanargmax(each_s)].name, cores(machines, from_s, figures[1]) if from_s else "")


def loop(name, machines, ticks):
    """The median tick's figures, each from when it was due. The shares are of each machine's last command."""
    tables = [machine.ticks.reindex(ticks) for machine in machines]
    for stage in (stage for stage in STAGES if tables[0][stage].notna().any()):
        each_ms = pd.DataFrame([table[stage] for table in tables], [machine.name for machine in machines])
        each_ms = each_ms.dropna(axis=1, how="all")
        last, often = Counter(each_ms.idxmax()).most_common(1)[0]
        spent, figures = "", spread(each_ms)
        if stage == "read" and tables[0].to_host.notna().any():
            early = pd.concat(
                table[table.read <= pd.Series(figures[1], each_ms.columns).reindex(ticks)] for table in tables
            )
            spent = shares(early.dropna().sum(), PATH)
        row(f"{name}: {stage}", np.median(figures, axis=1), "ms", f"{last}, in {often / len(ticks):.0%}", spent)


def table(machines, orders):
    print("| phase | half | 90% | last | which was last | up to the 90% |\n|---|---|---|---|---|---|")
    phase("hosts ready", machines, lambda each: each.ready_s("host"), lambda each: each.launched_s)
    phase("grid processes ready", machines, lambda each: each.ready_s("grid"), lambda each: each.launched_s)
    phase("first commands", machines, lambda each: each.first_lives.first_command_s.max() - each.launched_s)
    loop("a usual tick", machines, USUAL_TICKS)
    worst = max(STEP_TICKS, key=lambda tick: np.nanmedian([each.ticks.read.get(tick, np.nan) for each in machines]))
    loop(f"tick {worst}, the step's worst", machines, [worst])
    if any(each.back_s() > 0 for each in machines):
        phase("killed processes, from their start to a command", machines, Machine.back_s)
    if all(each.audit for each in machines):
        phase("longest spell", machines, lambda each: max(each.audit["spells_s"]), lambda each: each.origin_s + 30.7)
        for order in orders:
            began_s, is_pause = order["unix_s"], order["what"] == "pause"
            phase(order["what"], machines, lambda each: each.order_s(began_s, is_pause), lambda _: began_s)  # noqa: B023
        phase("audit: tables read", machines, lambda each: each.audit["load_s"])
        phase("audit", machines, lambda each: each.audit["wall_s"])


def costs(machine):
    ticks, usual = machine.ticks, machine.ticks.reindex(USUAL_TICKS)
    used = Counter(machine.between(machine.origin_s + 2, machine.origin_s + len(ticks) / 10 - 2))
    found = {"machine": machine.name, "processor": machine.about["processor"][:22], "devices": ticks.measured.max()}
    found |= {role: used[role] / used["wall_s"] for role in ("hosts", "grids", "recorders")}
    found |= {"stolen": used["stolen"] / 100 / used["wall_s"], "GB": machine.samples.used_gb.max()}
    found |= {"MB/s": used["written_mb"] / used["wall_s"], "dropped": used["dropped"]}
    found |= {"late %": 100 * ticks.late.sum() / (ticks.late + ticks.on_time).sum()}
    found |= {"step ms": usual.step.median(), "worst": ticks.step.max(), "loop ms": usual.read.median()}
    if audit := machine.audit:
        found |= {"audit core-s": audit["cpu_s"], "record GB": audit["record_gb"]}
    return found


def lateness(machines):
    ticks = pd.concat(machine.ticks[["late", "on_time", "measured"]] for machine in machines)
    total, so_far = ticks.sum(), pd.DataFrame(pd.Series(each.about["latencies"]) for each in machines).sum().cumsum()
    p50, p99 = (int(so_far.searchsorted(share * so_far.iloc[-1])) + 1 for share in (0.5, 0.99))
    print(f"\nlate commands: {total.late / (total.late + total.on_time):.4%}; latency {p50} ms, and {p99} for 99%")
    print(f"measurements with no answer, dead hosts' included: {1 - (total.late + total.on_time) / total.measured:.3%}")
    by_second = ticks.groupby(ticks.index // 10).sum()
    late = 100 * by_second.late / by_second.measured
    print("% late in the worst seconds:", {int(at): round(share, 2) for at, share in late.nlargest(12).items()})
    for role, own in pd.concat(machine.lives for machine in machines).groupby("role"):
        wall, cpu, queued, wire = own[["unix_s", "cpu_s", "queued_s", "wire_s"]].sum()
        spent = {"computing": cpu - wire, "sending": wire, "waiting for a core": queued, "asleep": wall - cpu - queued}
        print(f"{role}s' main threads:", shares(spent, {name: [name] for name in spent}))
    lines = (line for machine in machines for line in machine.about["log"])
    print("warnings:", dict(Counter(line["event"] for line in lines if line["level"] != "info")))


def by_stolen_time(machines):
    """A virtual machine loses its cores for a while to other machines. That says nothing of the program."""
    seconds = []
    for machine in machines:
        stolen = machine.samples.stolen.diff() / 100 / machine.samples.index.to_series().diff()
        ticks = machine.ticks.assign(stolen=stolen.reindex(machine.ticks.due_unix_s, method="bfill").to_numpy())
        seconds.append(ticks.assign(kind=pd.cut(ticks.stolen, STOLEN_CORES), commands=ticks.late + ticks.on_time))
    sums = pd.concat(seconds).groupby("kind", observed=True)[["late", "commands"]].sum()
    for kind, (late, commands) in sums.iterrows():
        print(f"{kind} cores stolen: {commands / sums.commands.sum():.0%} of commands, {late / commands:.3%} late")


def verdicts(machines):
    for machine in (machine for machine in machines if machine.audit):
        summary = machine.audit["summary"]
        states = {name: (each["state"], each["counts"]) for name, each in summary["promises"].items()}
        others = {name: state for name, state in states.items() if state[0] != "kept"} or "all kept"
        figures = {name: summary[name] for name in ("recovery_s", "recovery_with_capacity_s", "late_share")}
        figures |= {"acknowledged": summary["requests"]["acknowledged"], "lost": len(machine.audit["lost"])}
        print(machine.name, others, figures, summary["real_time"]["reason"] or "", summary["record"]["counts"] or "")


def main(folder):
    machines = [Machine(path.parent) for path in sorted(Path(folder).glob("*/machine.json"))]
    operated = lines_of(Path(folder) / "operator.jsonl")
    table(machines, [line for line in operated if line["what"] in ("pause", "resume")])
    print(f"\n{pd.DataFrame(map(costs, machines)).round(2).to_string(index=False)}")
    lateness(machines)
    by_stolen_time(machines)
    verdicts(machines)
    print(*operated, sep="\n")


if __name__ == "__main__":
    main(sys.argv[1]) if sys.argv[1:] and Path(sys.argv[1]).is_dir() else print(__doc__)
