"""Two zones on one line: who is blamed for a bus, and who is named as able to help."""

import pytest
from rigs.audits.runs import audit, broken, first_breach, state, steps
from rigs.grids.tiny_grids import event, tiny

from fairvolt.audit.results.table import lines


def line(*events, near_zone=0, near_kva=20, links=((0, 1), (1, 2))):
    """The far bus is at 0.942 pu, and the near one, which has a strong battery, in band."""
    near = {"bus": 1, "zone": near_zone, "kva": near_kva, "kw": near_kva}
    devices = [near, *[{"bus": 2, "zone": 1, "kva": 1, "kw": 1}] * 2]
    columns = {"r_ohm": [0, 1, 0.45], "x_ohm": [0, 2, 0.9], "load_kw": [0, 0, 40]}
    return tiny([-1, 0, 1], devices, events=events, links=links, duration_s=14, **columns)


def helpers(summary):
    assert state(summary, "voltage") == "excused"
    return {(verdict["verdict"], verdict["cut_off"], *verdict["enough_with"]) for verdict in summary["verdicts"]}


FAR_AT_LIMIT = steps((0, [0, 2, 2]))


def test_short_of_capacity_names_the_zone_that_would_have_had_enough():
    summary = audit(line(), ratio=FAR_AT_LIMIT)
    assert helpers(summary) == {("short of capacity", False, "z0")}
    assert "zone z1: short of capacity, though zone z0 would have had enough" in "".join(lines(summary))


def test_it_names_no_zone_that_would_not():
    assert helpers(audit(line(near_kva=0.1), ratio=FAR_AT_LIMIT)) == {("short of capacity", False)}


def test_an_island_whose_zone_would_have_had_enough_is_cut_off():
    summary = audit(line(near_zone=1, links=[(1, 2)]), ratio=FAR_AT_LIMIT)
    assert helpers(summary) == {("short of capacity", True)}
    assert "cut off" in "".join(lines(summary))


def test_a_dead_zone_blames_no_other():
    dead = line(event(0, "crash", devices=[1, 2], down_s=99.0))
    summary = audit(dead, down=steps((0, [0, 1, 1])))
    assert broken(summary, "voltage") == {"nobody running"}
    breach = first_breach(summary, "voltage")
    assert (breach["zone"], breach["devices"], breach["out_of_reach"]) == ("z1", ["d1", "d2"], None)
    assert {verdict["zone"] for verdict in summary["verdicts"]} == {"z1"}


@pytest.mark.parametrize(("ratio", "verdict"), [(0, "broken"), (1, "kept")])
def test_a_dead_controller_s_bus_is_its_neighbors_to_hold(ratio, verdict):
    dead = line(event(0, "crash", devices=[1, 2], down_s=99.0), near_zone=1)
    voltage = audit(dead, ratio=steps((0, ratio)), down=steps((0, [0, 1, 1])))["promises"]["voltage"]
    assert (voltage["state"], voltage["out_of_reach_counts"]) == (verdict, {})
