"""Installs an archive of packaging/box/build.py, and runs it as one of three real boxes. Run it as root.

It gives the size on disk, the seconds from the first start to `ready`, and memory and processor time once engaged.
EMULATOR, such as qemu-arm-static, counts in all but the first. Then it compares the archive's commands with Numba's.
"""

import json
import os
import pickle
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from arguments import arguments

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from rigs.boxes.inverter_bench import street
from rigs.processes.box_mesh import BoxMesh
from rigs.processes.real_cluster import logged, until
from rigs.runs import boxes_by_hand

from fairvolt.cluster.prepare_agents import agent_path
from fairvolt.commissioning.commission import commission


def installed(archive, settings, folder):
    subprocess.run(["tar", "-C", folder, "-xf", archive], check=True)
    script = next(folder.glob("fairvolt-box-*/install.sh"))
    subprocess.run([script, settings], env=os.environ | {"ROOT": str(folder / "image")}, check=True)
    print(subprocess.check_output(["du", "-sm", folder / "image"], text=True).split()[0], "MiB on disk")
    return folder / "image/opt/fairvolt/current"


def run(mesh, box):
    mesh.switch_on(1, 2)
    until(lambda: logged(mesh.log(1), "ready") and logged(mesh.log(2), "ready"))
    began_s = time.time()
    mesh.switch_on(0, program=[box / "bin/fairvolt"])
    (ready,) = until(lambda: logged(mesh.log(0), "ready"))
    print(f"ready after {ready['time'] - began_s:.1f} s, with {ready['peak_mb']} MB", flush=True)
    for words in (["engage", mesh.names[0]], ["set-capacity", mesh.names[0], "--scale", 0.5], ["status", "--summary"]):
        print(*mesh.says(*words, "--timeout", 180), end="", flush=True)
    for each in mesh.processes.values():
        each.terminate()
        each.wait()
    for row, what in ((0, "the archive"), (1, "compiled")):
        (first,), (last,) = logged(mesh.log(row), "ready"), logged(mesh.log(row), "stopped")
        share = (last["cpu_s"] - first["cpu_s"]) / (last["time"] - first["time"])
        print(f"{what}: {last['peak_mb']} MB at most, and {share:.1%} of a core")


def compare(box, folder):
    (path := folder / "fleet").write_bytes(pickle.dumps(fleet := commission(street(4))))
    theirs = np.array(json.loads(subprocess.check_output([box / "bin/python", boxes_by_hand.__file__, path])))
    most = abs(theirs - [*boxes_by_hand.commands(fleet)]).max()
    print(f"{len(theirs):,} commands differ from the machine code's by {most:g} kW or kvar at most")


if __name__ == "__main__":
    asked = arguments(__doc__, archive=..., emulator="")
    os.environ["FAIRVOLT_EMULATOR"] = asked.emulator
    channel = "none" if asked.emulator else "fsk150"  # QEMU 7.2 cannot choose an interface for multicast
    with tempfile.TemporaryDirectory() as name, BoxMesh(folder := Path(name), boxes=3, channel=channel) as mesh:
        box = installed(Path(asked.archive).resolve(), agent_path(mesh.theirs.path, 0), folder)
        run(mesh, box)
        compare(box, folder)
