"""With broadcast, neighbors hear both boxes of a device. The later start still wins."""

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from rigs.drills.agent_links import LinkedStreet


@pytest.fixture(params=[2, 3, 4])
def street(request, tmp_path, monkeypatch):
    with LinkedStreet(request.param, tmp_path, monkeypatch, broadcasts=True) as street:
        assert street.run(30, lambda: all("version" in box.status for box in street.boxes))
        yield street


@pytest.mark.parametrize("fate", ["frozen", "cut_off", "runs_on"])
def test_a_replaced_box_exits_and_the_cuts_hold(street, fate):
    earlier = street.latest[0]
    street.halve(earlier)
    setattr(earlier, fate, True)
    street.halve(later := street.replace_box(0))
    earlier.frozen = earlier.cut_off = False
    assert street.run(20, lambda: earlier.exited)
    street.halve(later)
    assert later.status["scale"] == 0.125
    assert not any(later._endpoint.dropped().values())
