"""No command loses a file that somebody else wrote or changed."""

import os
import resource
import shutil
import signal
import subprocess
import sys
from dataclasses import replace

import pytest
from rigs.processes.real_cluster import FAIRVOLT, exit_without_breach, until

import fairvolt
from fairvolt import files
from fairvolt.cli import main
from fairvolt.record.read import Record
from fairvolt.scenario.write import write_scenario


def contents(folder):
    return {path.relative_to(folder): path.is_file() and path.read_bytes() for path in folder.rglob("*")}


def command(*words):
    return main([*map(str, words)])


@pytest.fixture
def record(scenario, tmp_path):
    fairvolt.simulate(scenario, tmp_path / "record", jobs=1).report()
    return tmp_path / "record"


def change_a_byte(path):
    data = bytearray(path.read_bytes())
    data[-1] ^= 0x2A
    path.write_bytes(data)


HARMS = {
    "added to the scenario": lambda record: (record / "scenario/notes.txt").write_text("mine"),
    "edited the scenario": lambda record: change_a_byte(record / "scenario/devices.csv"),
    "rewrote a piece": lambda record: change_a_byte(next((record / "devices.parquet").iterdir())),
    "logged a request": lambda record: (record / "requests.jsonl").write_text("{}\n"),
    "linked a folder": lambda record: (record / "signals/more").symlink_to(record.parent),
}


@pytest.mark.parametrize("verb", ["simulate", "run"])
@pytest.mark.parametrize("harm", HARMS)
def test_a_record_that_its_owner_changed_is_not_replaced(scenario, record, verb, harm, capsys):
    HARMS[harm](record)
    before = contents(record)
    assert command(verb, scenario, "--out", record) == 2
    assert "nothing is written" in capsys.readouterr().err
    assert contents(record) == before


def test_an_unchanged_record_is_replaced_even_as_a_copy_and_from_its_own_scenario(record, tmp_path):
    copy = shutil.copytree(record, tmp_path / "copy", copy_function=shutil.copyfile)
    (copy / "notes.txt").write_text("mine")
    assert command("simulate", copy / "scenario", "--out", copy, "--seed", 9) == 0
    assert Record(copy).info["seed"] == 9
    assert (copy / "notes.txt").read_text() == "mine"
    assert not (copy / "report.html").exists()


def test_a_prepared_cluster_outlives_any_run_in_the_folder_above(scenario, tmp_path):
    assert command("prepare", scenario, "--out", tmp_path / "cluster") == 0
    before = contents(tmp_path / "cluster")
    assert command("run", scenario, "--out", tmp_path) == 2
    assert command("simulate", scenario, "--out", tmp_path) == 0
    assert command("run", scenario, "--out", tmp_path) == 2
    assert command("prepare", scenario, "--out", tmp_path / "cluster") == 2
    assert contents(tmp_path / "cluster") == before


@pytest.mark.parametrize("verb", ["run", "prepare", "simulate", "compare"])
def test_a_refused_command_leaves_no_folder(scenario, tmp_path, verb):
    assert command(verb, scenario, "--out", tmp_path / "new/out", "--jobs" if verb == "compare" else "--hosts", 0) == 2
    assert contents(tmp_path) == {}


@pytest.mark.real_time
def test_a_finished_run_leaves_no_secret_and_can_be_replaced(scenario, record):
    for _ in range(2):
        assert command("run", scenario, "--out", record, "--quiet", "--no-dashboard") == exit_without_breach(record)
        secrets = {"key", "token", "read-token", "operator-key", "credentials", "credential"}
        assert secrets.isdisjoint(path.name for path in record.rglob("*"))
    assert set(Record(record).hosts()) == {0, 1, 2}
    assert command("simulate", scenario, "--out", record) == 0
    assert not (record / "cluster").exists()


@pytest.mark.parametrize("name", ["data/backup.tgz", "data/host-0/records.sqlite.bak", "logs/host-9.jsonl"])
def test_a_backup_that_is_made_while_a_run_goes_on_stays_its_owners(scenario, tmp_path, name):
    out, backup = tmp_path / "out", tmp_path / "out/cluster" / name
    words = ["run", scenario, "--out", out, "--quiet", "--no-dashboard"]
    with subprocess.Popen([*FAIRVOLT, *words], stdout=subprocess.DEVNULL):
        until(backup.parent.exists)
        backup.write_text("mine")
    assert command(*words) == 2 and backup.read_text() == "mine"


def test_a_live_run_is_locked_and_a_killed_one_leaves_only_whole_tables(scenario, tmp_path, capsys):
    write_scenario(replace(fairvolt.load(scenario), duration_s=80_000), tmp_path / "long")
    out = tmp_path / "out"
    words = ["simulate", tmp_path / "long", "--out", out, "--jobs", "1", "--control", "none", "--record", "full"]
    with subprocess.Popen([*FAIRVOLT, *words]) as live:
        try:
            until(lambda: list(out.glob("signals/*.arrow")) and list(out.rglob("*draft")))
            for verb in ("simulate", "run", "compare"):
                assert command(verb, scenario, "--out", out) == 2
                assert "still running" in capsys.readouterr().err
        finally:
            live.kill()
    assert all(path.read_bytes().endswith(b"PAR1") for path in (out / "devices.parquet").iterdir())
    assert command("simulate", scenario, "--out", out) == 0
    assert not list(out.rglob("*draft"))


def test_a_record_is_not_replaced_while_it_is_read(scenario, record):
    with Record(record).lock():
        assert command("check", record) == 0
        assert command("simulate", scenario, "--out", record) == 2


def test_a_report_replaces_only_an_unchanged_report(record, tmp_path):
    page = tmp_path / "page.html"
    assert command("report", record, "--out", page) == command("report", record, "--out", page) == 0
    change_a_byte(page)
    (tmp_path / "thesis.tex").write_text("mine")
    (tmp_path / "link").symlink_to(tmp_path / "thesis.tex")
    before = contents(tmp_path)
    for path in (page, tmp_path / "thesis.tex", tmp_path / "link", record / "run.json", record):
        assert command("report", record, "--out", path) == 2
    assert contents(tmp_path) == before


def test_a_changed_report_in_the_record_is_set_aside(record):
    (record / "report.html").write_text("mine")
    assert command("report", record) == 0
    assert (record / "earlier-1/report.html").read_text() == "mine"


@pytest.mark.parametrize("verb", ["report", "simulate"])
def test_a_write_that_fails_leaves_what_was_there(scenario, record, verb):
    def small_files_only():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))

    before = contents(record)
    words = ["report", record] if verb == "report" else ["simulate", scenario, "--out", record]
    done = subprocess.run([*FAIRVOLT, *words], preexec_fn=small_files_only, capture_output=True, text=True)
    assert (done.returncode, "cannot write" in done.stderr) == (2, True)
    assert contents(record) == before


@pytest.mark.parametrize("name", ["compare.csv", "ratio/scenario/buses.csv", "none/scenario/buses.csv"])
def test_a_comparison_checks_every_folder_first(scenario, tmp_path, name):
    words = ["compare", scenario, "--out", tmp_path, "--rules", "ratio,none", "--jobs", 1]
    assert command(*words) == command(*words) == 0
    change_a_byte(tmp_path / name)
    before = contents(tmp_path)
    assert command(*words, "--seed", 5) == 2
    assert contents(tmp_path) == before


def test_a_claim_replaces_its_own_names_and_leaves_those_of_others(tmp_path):
    for names, written in ((["a*"], ["a1", "a2"]), (["b"], ["b"]), (["a*"], ["a1"])):
        with files.Claim(tmp_path, names) as claim, claim.replacing() as draft:
            for name in written:
                (draft / name).write_text(str(written))
    assert {path.name: path.read_text() for path in tmp_path.glob("[ab]*")} == {"a1": "['a1']", "b": "['b']"}


def test_a_file_that_appears_after_the_check_is_kept(tmp_path):
    with pytest.raises(fairvolt.InputError), files.Claim(tmp_path, ["a"]) as claim, claim.replacing() as draft:
        (draft / "a").write_text("new")
        (tmp_path / "a").write_text("mine")
    assert contents(tmp_path).popitem()[1] == b"mine"


def _kill_self(*_, **__):
    os.kill(os.getpid(), signal.SIGKILL)


def _run_out_of_memory(*_, **__):
    raise MemoryError


@pytest.mark.skipif(sys.platform != "linux", reason="the patch reaches workers by fork")
@pytest.mark.parametrize(
    ("mishap", "said"), [(_kill_self, "was killed"), (_run_out_of_memory, "memory"), (int, "crashed")]
)
def test_a_mishap_is_not_a_broken_promise(tmp_path, monkeypatch, capsys, mishap, said):
    monkeypatch.setattr("fairvolt.simulation.dispatch.run_part", mishap)
    assert command("simulate", "cloud:4500", "--out", tmp_path, "--jobs", 2) == 3
    assert said in capsys.readouterr().err


def test_a_library_that_gives_up_with_1_is_not_a_broken_promise(record):
    script = (
        "import ctypes, sys, fairvolt.audit.check, fairvolt.cli\n"
        "fairvolt.audit.check.check = lambda *_: ctypes.CDLL(None).exit(1)\n"
        "sys.exit(fairvolt.cli.main(sys.argv[1:]))"
    )
    assert subprocess.run([sys.executable, "-c", script, "check", record]).returncode == 3


@pytest.mark.parametrize("verb", ["simulate", "run", "grid"])
def test_no_record_replaces_the_scenario_of_a_prepared_cluster(tmp_path, capsys, verb):
    ours, other = tmp_path / "ours", tmp_path / "other"
    assert command("prepare", "noon:12", "--out", ours) == command("prepare", "noon:20", "--out", other) == 0
    before = contents(ours)
    assert command(verb, other if verb == "grid" else "noon:20", "--out", ours) == 2
    assert "is a cluster's folder" in capsys.readouterr().err
    assert contents(ours) == before
