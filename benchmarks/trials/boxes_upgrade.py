"""Real boxes of 0.3.0 are engaged, cut and paused, upgraded one by one, and then sent new settings.

python benchmarks/trials/boxes_upgrade.py CHECKOUT_OF_THE_RELEASE OUT
"""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "tests"))
from rigs.boxes.inverter_bench import Quirks, bench, street
from rigs.processes.real_cluster import FAIRVOLT, started, until

from fairvolt.wire.addresses import address_text, loopback_addresses

RELEASED, OUT, BOXES = *map(Path, sys.argv[1:]), 5
OLD = [RELEASED / ".venv/bin/python", "-m", "fairvolt"]
os.environ["XDG_STATE_HOME"] = str(OUT / "state")


def says(program, *words):
    done = subprocess.run([*program, *map(str, words)], capture_output=True, text=True)
    if "--json" not in words:
        print(f"$ {words[0]}: exit {done.returncode}\n{done.stdout}{done.stderr}", flush=True)
    return done.stdout


def standing(program):
    states = [*map(json.loads, says(program, "status", "--all", "--json", *cluster).splitlines())]
    told = [(each["mode"], each["scale"], len(each.get("orders", ()))) for each in states if "version" in each]
    return len(told) == BOXES and told


world, free = street(BOXES), loopback_addresses(BOXES, BOXES)
names, cluster = world.devices.name.tolist(), ("--cluster", OUT / "pilot")
code = "import sys; sys.path[0] = sys.argv[1]; from inverter_bench import street; "
code += f"from fairvolt.scenario.write import write_scenario; write_scenario(street({BOXES}), sys.argv[2])"
subprocess.run([OLD[0], "-c", code, RELEASED / "tests", OUT / "street"], check=True)
rows = zip(names, map(address_text, free.hosts), map(address_text, free.grids), strict=True)
(OUT / "boxes.csv").write_text("\n".join(["device,agent,inverter", *map(",".join, rows)]))
prepare = "prepare", OUT / "street", "--agents", OUT / "boxes.csv", "--out", OUT / "pilot"
says(OLD, *prepare, "--broadcast", f"239.255.74.1:{loopback_addresses(1, 0).hosts[0][1]}")
files = shutil.copytree(OUT / "pilot/agents", OUT / "boxes")
with bench(world, range(BOXES), [Quirks()] * BOXES, free.grids), started() as start:

    def run(row, program):
        return start(OUT / f"{row}.log", "agent", files / f"agent-{row}.toml", program=program)

    boxes = [run(row, OLD) for row in range(BOXES)]
    until(lambda: standing(OLD))
    says(OLD, "engage", *names[:2], *cluster)
    says(OLD, "set-capacity", names[1], "--scale", 0.5, *cluster)
    says(OLD, "pause", "--zone", world.zones[0], *cluster)
    before = until(lambda: standing(OLD))
    for row, box in enumerate(boxes):
        box.terminate()
        box.wait()
        run(row, FAIRVOLT)
        assert until(lambda: standing(FAIRVOLT)) == before
        if row == 0:
            says(FAIRVOLT, *prepare)
    says(FAIRVOLT, "status", "--all", *cluster)
    assert until(lambda: standing(FAIRVOLT)) == before
    print(f"All stands as before: {before}")
