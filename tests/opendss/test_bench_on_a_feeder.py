"""The cases of `fairvolt bench` that need an imported feeder."""

import re
from pathlib import Path

import pytest

from fairvolt import cli


def test_invcontrol_stands_beside_our_rule_and_the_day_is_timed(opendss, tmp_path, capsys):
    master, feeder = Path(__file__).parents[1] / "independent/hill.dss", str(tmp_path / "feeder")
    assert cli.main(["import", str(master), "--out", feeder, "--solar", "6", "--place-at", "all"]) == 0
    cli.main(["bench", "day", "invcontrol", "--feeder", feeder, "--shrink", "1000", "--control", "ieee1547"])
    printed = capsys.readouterr().out
    assert "InvControl / ieee1547" in printed and "for 24 h" in printed
    theirs, ours = re.findall(r"range, pu +(\S+) to \S+ / (\S+) to", printed)[0]
    assert float(theirs) == pytest.approx(float(ours), abs=0.01)


@pytest.mark.parametrize(
    ("words", "cause"),
    [(["day"], "needs --feeder"), (["day", "--feeder", "small"], "small"), (["noon", "--devices", "0"], "from 12 to")],
)
def test_a_case_that_cannot_run_says_why(words, cause, capsys):
    assert cli.main(["bench", *words]) == 2
    assert cause in capsys.readouterr().err
