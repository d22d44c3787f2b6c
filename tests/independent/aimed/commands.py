"""The operator's commands while processes fail: their exit codes, and repeats with the id that they print."""

import json
import math
import re
import shutil
import signal
import subprocess
import time

from ..cluster import FAIRVOLT
from .stage import until

EXITS = {"acknowledged": 0, "refused": 1, "retry": 3}
STOPS = signal.SIGINT, signal.SIGTERM, signal.SIGHUP
STEP = 0.9
MANY_INSTALLATIONS = 3001


def hear_signals():
    for stop in STOPS:  # a shell's background job ignores some
        signal.signal(stop, signal.SIG_DFL)


def begin(stage, command, *words):
    words = [FAIRVOLT, command, "--cluster", stage.cluster.folder, "--json", *words]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    return subprocess.Popen([*map(str, words)], preexec_fn=hear_signals, **pipes)


def outcome(stage, process, stopped=False):
    """Its answers by device, and the id that it showed."""
    printed, said = process.communicate()
    answers = {answer["device"]: answer for answer in map(json.loads, printed.splitlines())}
    worst = max((EXITS[answer["status"]] for answer in answers.values() if "status" in answer), default=0)
    right = "Traceback" not in said and (stopped or process.returncode == worst)
    stage.verdicts.expect("operation", "a command exits as its worst answer", right, f"{process.returncode}: {said}")
    ids = [*(answer["id"] for answer in answers.values() if "id" in answer), *re.findall(r"--id (\w+)", said)]
    return answers, next(iter(ids), None)


def expect_scales(stage, names, scale):
    shown = outcome(stage, begin(stage, "status", "--timeout", 30, *names))[0]
    for name in names:
        right = math.isclose(shown[name].get("scale", -1), scale, rel_tol=1e-4) and shown[name]["state"] == "enrolled"
        stage.verdicts.expect("idempotence", "a repeated command takes effect once", right, f"{scale}: {shown[name]}")


def finish_command(stage, request_id, *words):
    answers = outcome(stage, begin(stage, *words, "--id", request_id, "--timeout", 60))[0]
    for answer in answers.values():
        stage.verdicts.expect("operation", "a repeat is acknowledged", answer["status"] == "acknowledged", f"{answer}")


def write_new_devices(stage, names):
    rows = (f"{name},{stage.chance.choice(list(stage.devices.bus))},solar,0.2,0.1,2\n" for name in names)
    (table := stage.cluster.work / "new.csv").write_text("device,bus,kind,kva,kw,ramp_kw_s\n" + "".join(rows))
    return table


def commands_in_faults(stage):
    """Each fault strikes while a command is under way, which gives up and is repeated."""
    cluster, names = stage.cluster, stage.quiet_devices()
    stage.unordered.update(names)  # the commands' requests are in no record of calls
    faults = [([0], "lost"), (["grid"], "kept"), ([*cluster.ports], "kept"), (["grid"], "lost"), (["grid", 1], "lost")]
    for turn, (nodes, disk) in enumerate(faults, 1):
        new = [f"new {turn}.{number}" for number in range(8)]
        commands = ("set-capacity", *names, "--scale", STEP), ("enroll", "--csv", write_new_devices(stage, new))
        running = [begin(stage, *words, "--timeout", 3) for words in commands]
        await_a_change(stage, names[0]) if turn % 2 else time.sleep(stage.chance.uniform(0.5, 1.5))
        for node in nodes:
            cluster.cut_power(node)
        first_tries = [outcome(stage, process) for process in running]
        if "grid" in nodes and disk == "lost":
            shutil.rmtree(cluster.record)
        for node in nodes:
            cluster.restart(node, disk)
        for words, (answers, request_id) in zip(commands, first_tries, strict=True):
            refused = [answer for answer in answers.values() if answer["status"] == "refused"]
            stage.verdicts.expect("operation", "a fault is no reason to refuse", not refused, f"{refused[:1]}")
            finish_command(stage, request_id or "nothing was sent", *words)
        expect_scales(stage, new, 1)
        finish_command(stage, "catching up", "set-capacity", *new, "--scale", STEP**turn)
        expect_scales(stage, names := names + new, STEP**turn)
        time.sleep(10)  # for the lost copies


def await_a_change(stage, name):
    version = stage.status(name).get("version")
    until(lambda: stage.status(name).get("version") != version, 10)


def stopped_commands(stage):
    """A command that is stopped in mid-change shows its id. Without it, nobody can safely finish a `--scale`."""
    cluster = stage.cluster
    for how, *names in zip(STOPS, stage.quiet_devices(1), stage.quiet_devices(0), strict=False):
        stage.unordered.update(names)
        cluster.freeze(1)  # so the command waits for its first device, while its second is changed
        process = begin(stage, *(words := ("set-capacity", *names, "--scale", STEP)))
        await_a_change(stage, names[1])
        process.send_signal(how)
        request_id = outcome(stage, process, stopped=True)[1]
        cluster.thaw(1)
        stage.verdicts.expect("idempotence", "a stopped command shows its id", request_id, f"not after {how.name}")
        if request_id:
            finish_command(stage, request_id, *words)
            expect_scales(stage, names, STEP)


def most_installations(stage):
    """Through a power cut that takes the grid's data."""
    cluster, names = stage.cluster, [f"new {number}" for number in range(MANY_INSTALLATIONS)]
    words = "enroll", "--csv", write_new_devices(stage, names), "--id", "all", "--timeout", 120
    process = begin(stage, *words)
    time.sleep(stage.chance.uniform(8, 12))
    cluster.cut_power("grid")
    shutil.rmtree(cluster.record)
    cluster.restart("grid", "lost")
    answers = outcome(stage, process)[0]
    taken = [name for name in names if answers[name]["status"] == "acknowledged"]
    rest = [answers[name] for name in {*names}.difference(taken)]
    stage.verdicts.expect("operation", "thousands of installations are all taken", not rest, f"{len(rest)}: {rest[:2]}")
    stage.cut_all_power()
    shutil.rmtree(cluster.record)
    stage.restart_all(but={"grid"})
    cluster.restart("grid", "lost")
    time.sleep(20)
    expect_scales(stage, taken, 1)
