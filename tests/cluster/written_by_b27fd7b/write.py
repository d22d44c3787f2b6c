"""Writes the samples in this folder. Run it with `src` and `tests` of commit b27fd7b of fairvolt on the path."""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from rigs.grids.member_feeders import bank, feeder

from fairvolt.grid.network import build_network
from fairvolt.grid.weather import Weather
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario

HERE, FAIRVOLT = Path(__file__).parent, [sys.executable, "-m", "fairvolt"]


def fairvolt(*words):
    subprocess.run([*FAIRVOLT, *words], check=True)


def write_cluster(work):
    """An imported feeder with members, stopped in mid-run. One device is retired, and one changed 66 times."""
    world, cluster = feeder(extra=bank(300, 8), solar=9), HERE / "cluster"
    sag = [{"at_s": 1, "kind": "source", "to": 0.96}, {"at_s": 400, "kind": "source", "to": 0.9}]
    write_scenario(replace(with_events(world, sag), duration_s=3000), work / "feeder")
    fairvolt("prepare", work / "feeder", "--out", cluster)
    processes = [subprocess.Popen([*FAIRVOLT, "host", cluster, "--index", str(index)]) for index in range(3)]
    processes.append(subprocess.Popen([*FAIRVOLT, "grid", cluster, "--out", work / "out"]))
    retired, changed = world.devices.name[:2]
    fairvolt("retire", retired, "--cluster", cluster)
    for number, scale in enumerate(["0.5"] + ["1"] * 65):
        fairvolt("set-capacity", changed, "--scale", scale, "--id", f"change-{number}", "--cluster", cluster)
    time.sleep(2)
    for process in processes:
        process.terminate()
        process.wait()
    for secret in ("key", "token"):
        (cluster / secret).unlink()


def write_voltages():
    """After 40 s under the switches' own controls."""
    scenario = load_scenario(HERE / "cluster" / "scenario")
    network, weather = build_network(scenario), Weather(scenario)
    for tick in range(400):
        sun, load, source_pu = weather.at(tick)
        v_pu = network.voltages(scenario.devices.sun_kw(sun), 0 * sun, load, source_pu)
        network.advance()
    then = {"v_pu": v_pu.round(6).tolist(), "switches": network.switches.tolist(), "links": scenario.links.tolist()}
    (HERE / "at-40-s.json").write_text(json.dumps(then) + "\n")


def write_records(work):
    """The sun breaks through, and a host is down for long enough to be missed."""
    events = [{"at_s": 0.5, "kind": "solar", "to": 1}, {"at_s": 1.5, "kind": "kill", "hosts": [1], "down_s": 3.5}]
    write_scenario(replace(with_events(load_scenario("noon:12"), events), duration_s=7), work / "noon")
    fairvolt("run", work / "noon", "--out", HERE / "run", "--no-dashboard", "--quiet")
    fairvolt("simulate", work / "noon", "--out", HERE / "light", "--record", "light")
    shutil.rmtree(HERE / "run" / "cluster")


if __name__ == "__main__":
    for name in ("cluster", "run", "light"):
        shutil.rmtree(HERE / name, ignore_errors=True)
    with tempfile.TemporaryDirectory() as folder:
        write_records(Path(folder))
        write_cluster(Path(folder))
    write_voltages()
