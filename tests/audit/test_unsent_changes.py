import json
from dataclasses import replace

from fairvolt.audit.check import check
from fairvolt.cli import main
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario


def test_changes_that_still_wait_behind_an_earlier_one_at_the_end_are_counted(tmp_path, capsys):
    events = [{"at_s": 1, "kind": kind, "devices": ["F01h0s"]} for kind in ("retire", "enroll") * 6]
    write_scenario(replace(with_events(load_scenario("noon:12"), events), duration_s=4), tmp_path / "scenario")
    main(["simulate", str(tmp_path / "scenario"), "--out", str(tmp_path / "out"), "--jobs", "1"])
    requests = json.loads((tmp_path / "out" / "summary.json").read_text())["requests"]
    assert 0 < requests["unsent"] == 12 - requests["sent"]
    assert f"of 12 requests acknowledged, {requests['unsent']} never sent" in capsys.readouterr().out
    assert check(tmp_path / "out", jobs=1)["requests"] == requests
