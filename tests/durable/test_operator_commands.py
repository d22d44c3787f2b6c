"""The operator's commands against a cluster of real processes."""

import json
import subprocess
import sys
import time
from dataclasses import replace

import pytest
from rigs.drills.hosts import story

from fairvolt.cli import main
from fairvolt.cluster.prepare import prepare
from fairvolt.scenario.generate import harrowmere
from fairvolt.scenario.write import write_scenario

WORLD = replace(harrowmere(30, seed=1, feeders=1), duration_s=30.0, source_pu=1.045)
NAMES = WORLD.devices.name.tolist()


@pytest.mark.real_time  # its requests must fit into the run
def test_an_operator_changes_a_running_cluster_and_the_audit_agrees(tmp_path, capsys):
    events = (2, "capacity", [9], {"scale": 0.5}), (15, "wipe", None, {"hosts": [0], "down_s": 0.5})
    write_scenario(story(WORLD, *events), tmp_path / "scenario")
    (tmp_path / "cuts.csv").write_text(f"Device;Scale;kVA\n{NAMES[0]};0,5;\n{NAMES[1]};;2,5\n", encoding="utf-8-sig")
    out = tmp_path / "out"

    def operate(*words):
        code = main([*map(str, words), "--cluster", str(out), "--timeout", "20", "--json"])
        return code, [json.loads(line) for line in capsys.readouterr().out.splitlines()]

    command = [
        sys.executable,
        "-m",
        "fairvolt",
        "run",
        tmp_path / "scenario",
        "--out",
        out,
        "--no-dashboard",
        "--quiet",
    ]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as run:
        try:
            while not (out / "run.json").exists() and run.poll() is None:
                time.sleep(0.1)
            described = f"--bus {WORLD.buses.name[-1]} --kind solar --kva 6 --kw 5 --ramp-kw-s 2".split()
            assert operate("enroll", "<new>", *described)[1][0]["status"] == "acknowledged"
            for _ in range(2):
                assert operate("set-capacity", "--csv", tmp_path / "cuts.csv", "--id", "cuts")[0] == 0
            code, answers = operate("retire", NAMES[2], "nobody")
            assert (code, [answer["status"] for answer in answers]) == (1, ["acknowledged", "refused"])
            while run.poll() is None and operate("status", NAMES[0])[1][0]["tick"] < 220:
                time.sleep(0.5)
            _, states = operate("status", *NAMES[:3], "<new>")
            assert [state["state"] for state in states] == ["enrolled", "enrolled", "retired", "enrolled"]
            assert (states[0]["scale"], states[1]["kva"], states[3]["kw"]) == (0.5, 2.5, 5)
            assert main(["status", "<new>", "--cluster", str(out)]) == 0
            assert capsys.readouterr().out.startswith("<new>: enrolled, 6 kVA, 5 kW; ")
            assert [state["device"] for state in operate("status", "--all")[1]] == [*NAMES, "<new>"]
            run.wait(120)
        finally:
            run.terminate()
    promises = json.loads((out / "summary.json").read_text())["promises"]
    assert promises["safety"]["kept"]
    assert promises["durability"]["kept"]
    assert promises["durability"]["exercised"]

    assert main(["retire", NAMES[3], "--cluster", str(out)]) == 2
    assert "that run has ended" in capsys.readouterr().err


def test_a_cluster_that_is_down_never_denies_a_device(tmp_path, capsys):
    prepare(WORLD, out := tmp_path / "cluster", "none")
    for name in ("--all", "perhaps installed"):
        assert main(["status", name, "--cluster", str(out), "--timeout", "0"]) == 3
    assert main(["retire", NAMES[3], "--cluster", str(out), "--timeout", "0", "--id", "late"]) == 3
    assert capsys.readouterr().out.endswith("Try again with --id late\n")


@pytest.mark.parametrize(
    ("words", "csv", "message"),
    [
        ("retire", None, "give either the names"),
        ("set-capacity a", None, "needs either `scale` or `kva`"),
        ("set-capacity a --scale nan", None, "`scale` must be a number"),
        ("set-capacity", "device,scale\na,half\n", "row 2, scale: 'half' is not a number"),
        ("set-capacity", "device,kva,kw\na,5,2\n", "these columns are not read: 'kw'"),
        ("enroll", "device,bus,kind,kw_max (kW)\na,b,solar,3\n", "the column kw_max is missing"),
        ("retire", "device\na\na\n", "duplicate name 'a'"),
        ("enroll a --kva 5", None, "a new device needs a bus"),
        ("enroll", "device,bus,kind,lag_s\na,b,solar,2\n", "leave out `lag_s`"),
        ("retire a", None, "holds no cluster yet"),
    ],
)
def test_bad_input_is_refused_before_anything_is_sent(tmp_path, capsys, words, csv, message):
    if csv:
        (tmp_path / "many.csv").write_text(csv)
    assert (
        main([*words.split(), *(["--csv", str(tmp_path / "many.csv")] if csv else []), "--cluster", str(tmp_path)]) == 2
    )
    assert message in capsys.readouterr().err
