"""Boxes were prepared anew on a machine that could neither reach them nor know of their folder."""

import shutil
from dataclasses import replace

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import Street
from rigs.drills.agent_links import LinkedBox, LinkedStreet

from fairvolt.errors import InputError


@pytest.fixture
def box(tmp_path, monkeypatch):
    """It has run, and is switched off. Its stand-in driver calls no address."""

    def at_home(street, device, settings_of=Street._settings):
        settings = settings_of(street, device)
        return replace(settings, inverter=replace(settings.inverter, address=("192.0.2.1", 502), unit=device))

    monkeypatch.setattr(Street, "_settings", at_home)
    with LinkedStreet(3, tmp_path, monkeypatch) as street:
        street.latest[0].close()
        yield street.latest[0]


def test_a_box_refuses_the_new_settings_on_new_data_too_until_its_earlier_data_is_removed(box, tmp_path):
    anew = replace(box._settings, cluster="another")
    for _ in range(2):
        with pytest.raises(InputError, match=f"another cluster, whose deratings and retirements are in {box._data}"):
            LinkedBox(anew, tmp_path / "new")
    shutil.rmtree(box._data)
    LinkedBox(anew, tmp_path / "new").close()


def test_in_its_own_cluster_it_may_start_on_new_data_which_is_then_the_one_that_counts(box, tmp_path):
    LinkedBox(box._settings, tmp_path / "second").close()
    with pytest.raises(InputError, match="second"):
        LinkedBox(replace(box._settings, cluster="another"), tmp_path / "new")
