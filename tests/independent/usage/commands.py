"""The commands that work on files: their exit codes, and what they do to a user's folders."""

import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pandas as pd

from ..aimed.stage import until
from ..judge import judge
from ..operators import http
from ..scenarios import HILL
from .desk import PATIENCE_S, children_of, is_alive

EXIT = "commands exit as listed"
YOURS = "a command removes only what fairvolt wrote"
UNPROVEN = "no verdict is right by default"
TABLES = "**/*.parquet"
PROGRAMS = Path(__file__).with_name("programs")


def exit_codes(desk):
    desk.scenario("plain")
    desk.gives(0, EXIT, "simulate", "plain", "--out", "kept")
    desk.gives(0, EXIT, "check", "kept")
    desk.gives(1, EXIT, "simulate", "plain", "--out", "broken", "--control", "none")
    desk.gives(1, EXIT, "check", "broken")
    for words in ("check", "plain"), ("simulate", "nowhere"), ("simulate", "plain", "--control", "nothing"):
        desk.gives(2, EXIT, *words)
    promises = json.loads((desk.work / "kept/summary.json").read_text())["promises"]
    desk.expect("an untested promise is not exercised", promises["durability"]["state"] == "not exercised")
    desk.scenario("hopeless", source_pu=1.2)
    desk.gives(0, EXIT, "simulate", "hopeless", "--out", "excused")
    promises = json.loads((desk.work / "excused/summary.json").read_text())["promises"]
    desk.expect("buses out of band are never plain kept", promises["voltage"]["state"] == "excused")


def doubtful_records(desk):
    def rewritten(name, change):
        table = shutil.copytree(desk.work / "kept", desk.work / name) / "devices.parquet"
        rows = change(pd.read_parquet(table))
        shutil.rmtree(table)
        rows.to_parquet(table)
        return name

    desk.gives(0, "a rewritten table is judged anew", "check", rewritten("shuffled", lambda rows: rows[::-1]))
    past = rewritten("past", lambda rows: rows.assign(cmd_kvar=rows.cmd_kvar.mask(rows.t_s == 20, 50)))
    desk.gives(1, "a rewritten table is judged anew", "check", past)
    desk.gives(2, UNPROVEN, "check", rewritten("gap", lambda rows: rows[rows.t_s != 20]))
    desk.gives(2, UNPROVEN, "check", rewritten("short", lambda rows: rows[rows.t_s < 20]))
    desk.gives(2, UNPROVEN, "check", rewritten("flattered", lambda rows: rows.assign(v_pu=1.0)))
    run = shutil.copytree(desk.work / "kept", desk.work / "later") / "run.json"
    run.write_text(json.dumps(json.loads(run.read_text()) | {"format": 99}))
    desk.gives(2, "a later format is refused", "check", "later")


def users_files(desk):
    (desk.work / "kept/notes.txt").write_text("mine")
    tables = desk.contents("kept", TABLES)
    desk.gives(0, YOURS, "simulate", "plain", "--out", "kept", "--jobs", 1)
    desk.expect(YOURS, (desk.work / "kept/notes.txt").exists())
    desk.expect("one seed gives the same bytes", desk.contents("kept", TABLES) == tables)
    desk.gives(0, EXIT, "report", "kept")
    page = (desk.work / "kept/report.html").read_text()
    desk.expect("the report needs no network", not re.search(r"""(src|href)=["']?(https?:)?//""", page))
    little_room = {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (2000, 2000))}
    desk.gives(2, EXIT, "report", "kept", **little_room)
    desk.expect("a failed write leaves the earlier file", (desk.work / "kept/report.html").read_text() == page)
    desk.gives(2, EXIT, "simulate", "plain", "--out", "cramped", **little_room)
    (desk.work / "kept/summary.json").write_text("mine")
    desk.gives(0, YOURS, "check", "kept")
    desk.expect(YOURS, [path.read_text() for path in desk.work.glob("kept/earlier-*/summary.json")] == ["mine"])
    with (desk.work / "kept/scenario/scenario.toml").open("a") as settings:
        settings.write("# mine\n")
    before = desk.contents("kept")
    for words in ("simulate", "plain", "--out"), ("prepare", "plain", "--out"), ("new",):
        desk.gives(2, YOURS, *words, "kept")
    desk.gives(2, YOURS, "report", "kept", "--out", "kept/notes.txt")
    desk.expect(YOURS, desk.contents("kept") == before)
    desk.scenario("week", like="noon:114000", duration_s=600_000)
    words = "simulate", "week", "--out", "huge", "--record", "full"
    desk.gives(2, "a record that cannot fit is refused", *words)


def spreadsheets(desk):
    folder = shutil.copytree(desk.work / "plain", desk.work / "excel")
    for name in "buses.csv", "devices.csv":
        text = (folder / name).read_text().replace(",", ";").replace(".", ",").replace("\n", "\r\n")
        (folder / name).write_bytes(f"\ufeff{text};;\r\n".encode())
    desk.gives(0, EXIT, "simulate", "excel", "--out", "from-excel")
    same = desk.contents("from-excel", TABLES) == desk.contents("kept", TABLES)
    desk.expect("a spreadsheet's file gives the same result", same)
    table = shutil.copytree(desk.work / "plain", desk.work / "slips") / "devices.csv"
    table.write_text(table.read_text().replace(",solar,", ",slar,", 1).replace(",10.0,", ",10 kWh,", 1))
    said = desk.gives(2, EXIT, "validate", "slips")
    named = all(word in said for word in ("devices.csv", "row 2", "row 3", "kind", "kwh"))
    desk.expect("`validate` lists every problem, with its place", named, said)
    desk.gives(0, EXIT, "validate", "hopeless")
    desk.gives(1, EXIT, "validate", "hopeless", "--strict")
    table.write_text((desk.work / "plain/devices.csv").read_text().replace("F01h0s", "=1+1"))
    desk.gives(0, EXIT, "simulate", "slips", "--out", "formula")
    desk.expect("a name is never a formula", "\n'=1+1," in (desk.work / "formula/accounts.csv").read_text())


def going_on(desk):
    """It is killed once it has saved its state."""
    desk.scenario("long", like="noon:1140", duration_s=2000)
    words = "simulate", "long", "--record", "light", "--jobs", 1, "--out"
    with desk.running(*words, "resumed") as process:
        until(lambda: (desk.work / "resumed/run.json").exists(), 60)
        desk.gives(2, "a folder in use is refused", *words, "resumed")
        saved = desk.work / "resumed/.fairvolt-unfinished"
        until(lambda: process.poll() is not None or any(saved.glob("*/*.piece")), PATIENCE_S)
        desk.expect("a long run saves its state", process.poll() is None)
    desk.gives(2, UNPROVEN, "check", "resumed")
    with desk.running(*words, "resumed") as process:
        time.sleep(5)
        os.killpg(process.pid, signal.SIGINT)
        desk.expect(EXIT, process.wait(60) == 130, f"Ctrl-C gave {process.returncode}")
    for out in "resumed", "whole":
        desk.gives(0, EXIT, *words, out)
    same = all(desk.contents("resumed", files) == desk.contents("whole", files) for files in (TABLES, "accounts.csv"))
    desk.expect("an interrupted run goes on to the same result", same)


def launcher(desk):
    """`run` is stopped in four ways, and leaves nothing behind."""
    desk.scenario("minutes", duration_s=300)
    for way, wanted in ("grid", 3), (signal.SIGINT, 130), (signal.SIGTERM, 143), (signal.SIGKILL, -signal.SIGKILL):
        with desk.running("run", "minutes", "--out", f"stopped-{wanted}") as process:
            until(lambda code=wanted: (desk.work / f"stopped-{code}/cluster/token").exists(), 60)
            desk.gives(0, EXIT, "retire", "--cluster", f"stopped-{wanted}", "F01h0s")
            if way == "grid":
                dashboard(desk)
            children = children_of(process.pid)
            grid = next(pid for pid, words in children.items() if "grid" in words)
            os.kill(grid, signal.SIGKILL) if way == "grid" else process.send_signal(way)
            desk.expect(EXIT, process.wait(60) == wanted, f"`run` gave {process.returncode} for {way}")
            gone = until(lambda pids=children: not any(map(is_alive, pids)), 5)
            desk.expect("`run` leaves no process behind", gone, f"after {way}")
        secrets = [path for name in ("credentials", "token") for path in desk.work.glob(f"stopped-{wanted}/**/{name}")]
        desk.expect("secrets leave a finished record", way == signal.SIGKILL or not secrets, f"{secrets}")
        desk.gives(2, UNPROVEN, "check", f"stopped-{wanted}")


def dashboard(desk):
    address = re.search(r"http://127\.0\.0\.1:(\d+)/#token=(\S+)", (desk.work / "running.log").read_text())
    code = http(int(address[1]), "/press", {"button": "heal"}, "wrong", 8)[0]
    desk.expect("the dashboard's buttons need the token", code == 401, f"{code}")
    with open("/proc/net/tcp") as table:
        places = {row.split()[1] for row in table if row.split()[1].endswith(f":{int(address[1]):04X}")}
    desk.expect("the dashboard listens on 127.0.0.1 only", {place[:8] for place in places} == {"0100007F"})


def studies(desk):
    feeder = desk.work / "feeder"
    feeder.mkdir()
    shutil.copy(HILL.master, feeder)
    before = desk.contents("feeder")
    desk.gives(0, EXIT, "import", feeder / HILL.master.name, "--out", "hill", "--solar", 30, "--batteries", 6)
    desk.scenario("plain")
    desk.gives(0, EXIT, "simulate", "plain", "--out", "alone", "--control", "corridor")
    desk.gives(0, EXIT, "compare", "plain", "--out", "compared", "--rules", "none,corridor")
    alone, compared = (json.loads((desk.work / f / "summary.json").read_text()) for f in ("alone", "compared/corridor"))
    desk.expect("`compare` runs what `simulate` runs", all(alone[k] == compared[k] for k in ("kvarh", "v_max_pu")))
    with desk.running("simulate", "hill", "--out", "on-hill", "--regulators", "member") as process:
        process.wait(PATIENCE_S)
    desk.gives(0, "OpenDSS agrees with the record", "replay", "on-hill", "--every", 20)
    desk.expect("nothing is written beside a feeder's files", desk.contents("feeder") == before)
    for out in "seed", "again":
        desk.gives(0, EXIT, "campaign", 7, "--write", out)
    same = desk.contents("seed", "*.csv") == desk.contents("again", "*.csv")
    desk.expect("a campaign's seed gives one scenario", same)
    desk.gives(1, EXIT, "campaign", "--count", 4, "--family", "brief", "--control", "none")


def own_rule(desk):
    shutil.copy(PROGRAMS / "wild.py", desk.work)
    faults = [{"at_s": 10, "kind": "crash", "down_s": 1}, {"at_s": 15, "kind": "capacity", "scale": 0.3}]
    desk.scenario("faults", faults)
    desk.gives(1, EXIT, "simulate", "faults", "--out", "wild", "--control", "wild:Wild")
    desk.expect("any rule passes the same guards", judge(desk.work / "wild").state("safety") == "kept")
    (desk.work / "wild.py").write_text("open('loaded', 'w')")
    desk.gives(1, EXIT, "check", "wild")
    desk.gives(0, EXIT, "report", "wild")
    desk.expect("`check` and `report` never load a rule", not (desk.work / "loaded").exists())


def python_api(desk):
    done = subprocess.run([sys.executable, PROGRAMS / "study.py"], capture_output=True, text=True, **desk.options)
    desk.expect("the Python API is silent", (done.returncode, done.stdout, done.stderr) == (0, "", ""), done.stderr)
    same = desk.contents("by-api", TABLES) == desk.contents("alone", TABLES)
    desk.expect("the Python API gives the command's result", same)


AT_THE_DESK = {
    "files": [exit_codes, doubtful_records, users_files, spreadsheets],
    "going-on": [going_on],
    "launcher": [launcher],
    "studies": [studies, own_rule, python_api],
}
