"""Runs real agents from an office that reaches one of them, over a lossy shared channel, while boxes are killed.

Each answer is held against the boxes' own APIs and their inverters, which the office cannot reach.
"""

import random
import sys
import tempfile
import time
from pathlib import Path

from arguments import arguments

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from rigs.processes.box_mesh import BoxMesh

TRIES, NOT_ACKNOWLEDGED = 6, 3


def drill(mesh, dice):
    names, zone, ann = mesh.names, ("--zone", mesh.world.zones[0]), ("--token", mesh.office / "tokens/ann")
    untrue = []

    def do(*words, is_json=True):
        """As an operator would, it repeats what is not acknowledged."""
        began_s = time.monotonic()
        for tries in range(1, TRIES + 1):  # noqa: B007
            code, said = (mesh.answers if is_json else mesh.says)(*words)
            if code != NOT_ACKNOWLEDGED:
                break
        print(
            f"{words[0]} {words[1]}: exit {code} after {time.monotonic() - began_s:.0f} s, in {tries} tries", flush=True
        )
        check(code == 0, f"{words[0]} is done: {said}")
        return said

    def check(holds, what):
        if not holds:
            untrue.append(what)
            print(f"  UNTRUE: {what}", flush=True)

    def kill_one(row=None):
        row = dice.randrange(len(names)) if row is None else row
        print(f"  kills {names[row]}", flush=True)
        mesh.switch_off(row)
        mesh.switch_on(row)

    def paused():
        return {name for name, state in mesh.truth().items() if state.get("orders")}

    for row, name in enumerate(names):
        mesh.switch_on(row)
        do("install", name, "--timeout", 60, is_json=False)
    for answer in do("engage", "--all"):
        check(mesh.truth()[answer["device"]]["mode"] in ("engaged", "recovering"), f"{answer['device']} is engaged")
    do("token", "ann", "--may", "pause,set-capacity", is_json=False)

    kill_one()
    (cut,) = do("set-capacity", names[-2], "--scale", 0.5, "--id", "cut", "--timeout", 60, *ann)
    given_w = mesh.bench.servers[-2].der.w
    check(not cut.get("in_force") or given_w <= 0.51 * 1000 * mesh.world.devices.kva[-2], f"it is cut: {given_w:.0f} W")
    kill_one(0)
    (pause,) = do("pause", *zone, "--id", "crew", "--reason", "pole 12", "--timeout", 60, *ann)
    check({*pause["in_force"]} <= paused(), "those named are paused")

    kill_one()
    do("revoke", "ann", is_json=False)
    check(mesh.says("set-capacity", names[-1], "--scale", 0.5, *ann)[0] != 0, "a revoked key changes nothing")
    (order,) = do("orders", "--timeout", 30)
    check((order["author"], order.get("author_revoked")) == ("ann", True), "the pause shows its author")
    (resume,) = do("resume", "crew", *zone, "--timeout", 60)
    check(paused().isdisjoint(resume["in_force"]), "those named are resumed")

    kill_one()
    for answer in do("release", "--all", "--timeout", 60):
        check(mesh.truth()[answer["device"]]["mode"] in ("watching", "recovering"), f"{answer['device']} is released")
    scales = {answer["device"]: answer.get("scale") for answer in do("status", "--all", "--timeout", 60)}
    check(scales == dict.fromkeys(names, 1) | {names[-2]: 0.5}, f"only the one cut stands: {scales}")
    return untrue


if __name__ == "__main__":
    asked = arguments(__doc__, boxes=6, loss_percent=20, seed=1)
    with tempfile.TemporaryDirectory() as folder, BoxMesh(Path(folder), asked.boxes, asked.loss_percent / 100) as mesh:
        untrue = drill(mesh, random.Random(asked.seed))
    print(f"{len(untrue)} answers were untrue, or never came")
    sys.exit(bool(untrue))
