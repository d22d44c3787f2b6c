"""Work goes on from what was kept only if the rule and the record are as they were."""

import shutil
import subprocess
import sys
from contextlib import suppress
from functools import reduce

import numpy as np
import pytest
from rigs.grids.tiny_grids import tiny
from rigs.runs.interrupted_runs import contents

from fairvolt.cli import main
from fairvolt.control.rules import find_rule
from fairvolt.scenario.events import with_events
from fairvolt.simulation import simulate, team
from fairvolt.simulation.checkpoints import Checkpoints

MODULES = {
    "base.py": "from fairvolt.control.rules.none import RULE\nclass Base(RULE):\n    gain = 1\n",
    "constants.py": "LEVEL = 1\n",
    "tools/lazy.py": "def curve():\n    return 1\n",
    "level.txt": "1",
    "tools/curve.csv": "1",
    "mine.py": """from pathlib import Path
from base import Base
from constants import LEVEL
READ = Path("level.txt").read_text()
class Mine(Base):
    def offset(self):
        from tools.lazy import curve
        return curve() + 1 + int((Path(__file__).parent / "tools" / "curve.csv").read_text())
""",
}
FINGERPRINTS = """
import importlib, sys
from pathlib import Path
from fairvolt.simulation.checkpoints import Checkpoints
for edited in sys.argv[1:]:
    if edited != "nothing":
        Path(edited).write_text(Path(edited).read_text().replace("1", "22"))
    for name in ("mine", "base", "constants"):
        sys.modules.pop(name, None)
    print(Checkpoints(Path("out"), (), [importlib.import_module("mine").Mine]).fingerprint)
"""


def test_an_edit_to_anything_that_a_rule_is_made_of_starts_the_work_again(tmp_path):
    (tmp_path / "tools").mkdir()
    for name, text in MODULES.items():
        (tmp_path / name).write_text(text)

    def fingerprints(*edits):
        command = [sys.executable, "-B", "-c", FINGERPRINTS, *edits]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, check=True).stdout.split()

    unedited, found = fingerprints("nothing"), fingerprints("nothing", *MODULES)
    assert found[:1] == unedited and len(set(found)) == 1 + len(MODULES)


SCRIPT = """
import dataclasses, functools, os, sys, threading, time, types
from pathlib import Path
import numpy as np
from fairvolt.control.rules.none import RULE
from fairvolt.simulation.checkpoints import Checkpoints
BEGAN, LOCK, WORDS = time.time(), threading.Lock(), set("abcdefgh")

@dataclasses.dataclass(frozen=True)
class Options:
    absorb: float = 0

@functools.cache
def helper():
    return HELPED, LOCK, WORDS, helper

def made(gain):
    return lambda self: gain

class Dotted(dict):
    def __getattr__(self, name):
        return self.setdefault(name, Dotted())

class Decorator:
    def __init__(self, gain):
        functools.update_wrapper(self, made).gain = gain

for changed in range(-1, 12):
    a, GAIN, HELPED, d, e, f, g, h, i, j, made.gain, k = (changed == each for each in range(12))
    os.environ["ABSORB"] = str(k)
    table = np.zeros(5000)
    table[2500] = e
    class Mine(RULE):
        options, enclosed = Options(a), made(d)
        curve, space = {"volts": table}, types.SimpleNamespace(gain=f)
        bound = staticmethod(functools.partial(max, g))
        dotted, decorated = Dotted(gain=i), Decorator(j)
        @property
        def gain(self):
            return [GAIN for _ in range(2)], helper()
        def offset(self, by=h):
            return by, made.gain, os.environ["ABSORB"]
    print(Checkpoints(Path("out"), (), [Mine]).fingerprint)
"""


@pytest.mark.parametrize("typed", [False, True])
def test_so_does_any_value_that_a_script_gives_its_rule(tmp_path, typed):
    (tmp_path / "study.py").write_text(SCRIPT)
    command = [sys.executable, *(["-c", SCRIPT] if typed else ["study.py"])]
    first, again = (subprocess.run(command, cwd=tmp_path, capture_output=True, check=True).stdout for _ in range(2))
    assert first == again and len(set(first.split())) == 13


@pytest.mark.parametrize(
    "value", [reduce(lambda inner, _: [inner], range(5000), []), np.frompyfunc(abs, 1, 1)], ids=type
)
def test_a_rule_that_cannot_be_described_runs_and_never_goes_on(tmp_path, value):
    rule = type("Odd", (find_rule("none"),), {"__module__": __name__, "held": value})
    assert len({Checkpoints(tmp_path, (), [rule]).fingerprint for _ in range(2)}) == 2


@pytest.mark.parametrize(
    "damage",
    [
        lambda out: shutil.rmtree(out / "signals"),
        lambda out: next((out / "devices.parquet").iterdir()).unlink(),
        lambda out: (out / "scenario/buses.csv").unlink(),
        lambda out: main(["report", str(out)]),
    ],
)
def test_a_record_that_has_lost_a_file_or_gained_a_report_ends_as_a_whole_run(tmp_path, monkeypatch, damage):
    scenario, keep = tiny([-1, 0], [{"bus": 1}], duration_s=25), Checkpoints.keep
    monkeypatch.setattr(simulate, "_LONGEST_BLOCK_S", 1)
    simulate.simulate(scenario, tmp_path / "whole", jobs=1)

    def keep_and_stop(*arguments):
        keep(*arguments)
        raise KeyboardInterrupt

    with monkeypatch.context() as stopping, suppress(KeyboardInterrupt):
        stopping.setattr(team, "KEEP_EVERY_S", 0)
        stopping.setattr(Checkpoints, "keep", keep_and_stop)
        simulate.simulate(scenario, tmp_path / "stopped", jobs=1)
    damage(tmp_path / "stopped")
    simulate.simulate(scenario, tmp_path / "stopped", jobs=1)
    assert contents(tmp_path / "stopped") == contents(tmp_path / "whole")
    assert (tmp_path / "stopped/scenario/buses.csv").exists() and not (tmp_path / "stopped/report.html").exists()


@pytest.mark.parametrize("hosts", [2, 3])
def test_hosts_that_have_no_device_keep_copies(tmp_path, hosts):
    cut = {"at_s": 2, "kind": "capacity", "scale": 0.5, "devices": ["d0"]}
    wipe = {"at_s": 6, "kind": "wipe", "hosts": [0], "down_s": 2}
    scenario = with_events(tiny([-1, 0], [{"bus": 1}], duration_s=45), [cut, wipe])
    summary = simulate.simulate(scenario, tmp_path, hosts=hosts, jobs=1)
    assert summary["requests"]["acknowledged"] == 1 and all(each["kept"] for each in summary["promises"].values())
