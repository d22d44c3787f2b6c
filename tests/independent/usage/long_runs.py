"""The studies that take minutes: `hosting`, a day in parts, and going on after a kill."""

import json
import shutil
import time

import pandas as pd

from ..aimed.stage import until
from ..scenarios import HILL
from .commands import EXIT, TABLES
from .desk import PATIENCE_S

HOSTING = "--rules", "none,corridor", "--regulators", "member", "--cases", 1, "--jobs", 1
LONGEST_SPELL_S, PEAK_PU, MOST_CURTAILED = 10, 1.1, 0.02
GOES_ON = "an interrupted study goes on to the same result"


def kill_once_saved(desk, out, *words):
    with desk.running(*words, "--out", out) as process:
        until(lambda: process.poll() is not None or any(desk.work.glob(f"{out}/**/*.piece")), PATIENCE_S)
        time.sleep(2)
        desk.expect("a long study saves its state", process.poll() is None, out)


def hosting(desk):
    """Each answer's own scenario is simulated again, and replayed in OpenDSS."""
    desk.gives(0, EXIT, "import", HILL.master, "--out", "hill", "--solar", 30, "--batteries", 6)
    kill_once_saved(desk, "resumed", "hosting", "hill/noon", *HOSTING)
    for out in "resumed", "whole":
        desk.gives(0, EXIT, "hosting", "hill/noon", *HOSTING, "--out", out)
    desk.expect(GOES_ON, desk.contents("resumed", "*.csv") == desk.contents("whole", "*.csv"), "hosting")
    answers = pd.read_csv(desk.work / "whole/hosting.csv")
    desk.expect("the feeder takes some solar", (answers.hosting_kw > 0).any(), f"{answers.hosting_kw}")
    for folder in (desk.work / "whole/at-capacity").iterdir():
        rule, out = folder.name.partition("+")[0], desk.work / f"at-{folder.name}"
        with desk.running("simulate", folder, "--control", rule, "--out", out, "--jobs", 1) as process:
            process.wait(PATIENCE_S)
        desk.gives(0, "OpenDSS agrees with the record", "replay", out, "--every", 20)
        found = json.loads((out / "summary.json").read_text())
        lost = (found["curtailed_kwh"] + found["tripped_kwh"]) / found["sun_kwh"]
        inside = found["recovery_s"] <= LONGEST_SPELL_S and found["v_max_pu"] <= PEAK_PU and lost <= MOST_CURTAILED
        inside &= not any(each["overloaded"] for each in found["loading"].values())
        desk.expect("an answer of `hosting` keeps every limit", inside, f"{folder.name}")
        desk.verdicts.sums["answers simulated again"] += 1


def compare_goes_on(desk):
    desk.scenario("long", like="noon:1140", duration_s=600)
    words = "compare", "long", "--rules", "none,local,corridor", "--jobs", 1
    kill_once_saved(desk, "compared-again", *words)
    for out in "compared-again", "compared":
        desk.gives(0, EXIT, *words, "--out", out)
    same = all(desk.contents("compared-again", f) == desk.contents("compared", f) for f in (TABLES, "*/accounts.csv"))
    desk.expect(GOES_ON, same, "compare")


def state_of_another(desk):
    """Saved state that is sealed with another user's key is left unused."""
    desk.scenario("longer", like="noon:1140", duration_s=1500)
    words = "simulate", "longer", "--record", "light", "--jobs", 1
    kill_once_saved(desk, "theirs", *words)
    shutil.copytree(desk.work / "theirs", desk.work / "own")
    elsewhere = desk.options["env"] | {"XDG_CACHE_HOME": str(desk.work / "other-cache")}
    for out, options in ("own", {}), ("theirs", {"env": elsewhere}):
        began_s = time.time()
        desk.gives(0, EXIT, *words, "--out", out, **options)
        went_on = any(path.stat().st_mtime < began_s for path in (desk.work / out).glob("devices.parquet/*"))
        desk.expect("only one's own saved state is used", went_on == (out == "own"), out)
    desk.expect(GOES_ON, desk.contents("theirs", TABLES) == desk.contents("own", TABLES), "simulate")


def parts(desk):
    desk.scenario("quarter", duration_s=900)
    for jobs in 1, 2:
        desk.gives(
            2, "a run in parts proves nothing", "simulate", "quarter", "--parts", 2, "--jobs", jobs, "--out", jobs
        )
    desk.expect("parts do not depend on --jobs", desk.contents("1", TABLES) == desk.contents("2", TABLES))
    desk.gives(2, "a run in parts proves nothing", "check", 1)
    seams = json.loads((desk.work / "1/summary.json").read_text())["parts"]
    desk.expect("a run in parts gives its seams' gaps", seams["count"] == 2 and "charge_gap_most" in seams, f"{seams}")


AT_THE_DESK = {"hosting": [hosting, parts], "going-on-more": [compare_goes_on, state_of_another]}
