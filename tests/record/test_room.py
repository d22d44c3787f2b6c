"""A record that will not fit is refused at once, with advice that would work."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from fairvolt.errors import InputError
from fairvolt.record.size import require_budget, require_room
from fairvolt.scenario.load import load_scenario


@pytest.mark.parametrize(
    ("free_mb", "said"),
    [
        (50, "138 MB, and the disk has 50 MB free; `fairvolt simulate --record light` needs about 18 MB"),
        (10, "10 MB free; even a light record needs about 18 MB, so free some room"),
    ],
)
def test_a_light_record_is_advised_only_if_it_fits(tmp_path, monkeypatch, free_mb, said):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=free_mb * 1e6))
    scenario = replace(load_scenario("small"), duration_s=3600)
    with pytest.raises(InputError, match=said):
        require_room(tmp_path, scenario, "full")
    if "--record light" in said:
        require_room(tmp_path, scenario, "light")
    else:
        with pytest.raises(InputError, match="10 MB free; free some room"):
            require_room(tmp_path, scenario, "light")


def test_a_short_run_needs_less_room_than_its_budget(tmp_path, monkeypatch):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=100e6))
    require_budget(tmp_path, replace(load_scenario("small"), duration_s=360), 10**9)
    for duration_s, size in (3600, "156 MB"), (float("inf"), "1.0 GB"):
        with pytest.raises(InputError, match=f"may take {size}"):
            require_budget(tmp_path, replace(load_scenario("small"), duration_s=duration_s), 10**9)
