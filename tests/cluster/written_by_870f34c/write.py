"""Writes the samples in this folder. Run it with commit 870f34c of fairvolt on the path."""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

import numpy as np
from fairvolt.host.process_routes import LETTER

from fairvolt.control.rules import find_rule
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.signals import MEASUREMENT
from fairvolt.wire.answers import ANSWER
from fairvolt.wire.datagram import Datagram, Kind, Seal

HERE, FAIRVOLT = Path(__file__).parent, [sys.executable, "-m", "fairvolt"]


def write_cluster(work):
    """Stopped in mid-run, after one device was retired and another halved."""
    world, cluster = load_scenario("noon:12"), HERE / "cluster"
    names = world.devices.name.tolist()
    events = [
        {"at_s": 500, "kind": "crash", "devices": names[:6], "down_s": 1, "disk": "old"},
        {"at_s": 510, "kind": "partition", "devices": names[:3], "one_way": True},
    ]
    write_scenario(replace(with_events(world, events), duration_s=600), work / "scenario")
    subprocess.run([*FAIRVOLT, "prepare", work / "scenario", "--out", cluster], check=True)
    processes = [subprocess.Popen([*FAIRVOLT, "host", cluster, "--index", str(index)]) for index in range(3)]
    processes.append(subprocess.Popen([*FAIRVOLT, "grid", cluster, "--out", work / "out"]))
    for words in (["retire", names[0]], ["set-capacity", names[1], "--scale", "0.5"]):
        subprocess.run([*FAIRVOLT, *words, "--cluster", cluster], check=True)
    time.sleep(2)
    for process in processes:
        process.terminate()
        process.wait()
    for secret in ("key", "token"):
        (cluster / secret).unlink()


def counted(row_type):
    """One row whose every number differs, and those numbers by name."""
    row, values = np.zeros(1, row_type), {}

    def fill(part, path):
        for name in part.dtype.names:
            if part[name].dtype.names:
                fill(part[name], f"{path}{name}.")
            elif part[name].dtype.kind != "V":
                part[name] = values[path + name] = len(values) + 1

    fill(row, "")
    return row.tobytes(), values


def write_datagrams():
    types = {"MEASUREMENTS": MEASUREMENT, "ANSWERS": ANSWER, "MAIL": LETTER}
    types |= {f"FRAMES {rule}": find_rule(rule).frame_type() for rule in ("schedule", "ratio", "average")}
    samples = {}
    for name, row_type in types.items():
        row, values = counted(row_type)
        (data,) = Seal(bytes(range(32))).close(Datagram(Kind[name.split()[0]], 1, 2, 3, 4, 2, 5, row * 2))
        samples[name] = {"hex": data.hex(), "values": values}
    (HERE / "datagrams.json").write_text(json.dumps(samples, indent=1) + "\n")


if __name__ == "__main__":
    shutil.rmtree(HERE / "cluster", ignore_errors=True)
    with tempfile.TemporaryDirectory() as folder:
        write_cluster(Path(folder))
    write_datagrams()
