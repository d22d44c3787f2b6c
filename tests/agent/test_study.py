"""The pilot's cases, one after another."""

from types import SimpleNamespace

import pytest
from rigs.boxes.inverter_bench import Quirks

study = pytest.importorskip("fairvolt.launch.pilot.study", reason="needs fairvolt[pilot]")


class Reached(Exception):
    pass


def test_a_case_takes_no_ports_until_it_begins(monkeypatch, tmp_path):
    """They are held for only a minute, and each case before it takes five."""
    taken, take = [], study.loopback_addresses

    def first_case(*_):
        raise Reached

    monkeypatch.setattr(study, "loopback_addresses", lambda hosts, grids: taken.append(hosts) or take(hosts, grids))
    monkeypatch.setattr(study, "pilot", first_case)
    case = SimpleNamespace(scenario=None, boxes=dict.fromkeys(range(3), Quirks()))
    with pytest.raises(Reached):
        study.study({"first": case, "second": case}, "none", tmp_path, 1)
    assert taken == [3]


def test_no_case_starts_its_agents_while_another_is_under_way(monkeypatch, tmp_path):
    monkeypatch.setattr("fairvolt.launch.pilot.study.in_parallel", lambda _, tasks, jobs: [[each[0] for each in tasks]])
    assert study.study(dict.fromkeys("abcde"), "corridor", tmp_path, 2) == [["a", "b"], ["c", "d"], ["e"]]
