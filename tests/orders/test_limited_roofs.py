"""Export limits are laid over a batch's rows only where there is news."""

import numpy as np
import pytest

from fairvolt.control.orders.limited_roofs import LimitedRoofs
from fairvolt.control.settings import Fleet, blank_settings
from fairvolt.units import BATTERY, SOLAR


def fleet_of(count):
    settings, none = blank_settings(count), np.zeros((count, 0), np.uint32)
    settings["id"], settings["kind"] = 3 * np.arange(count), np.where(np.arange(count) % 4, SOLAR, BATTERY)
    return Fleet(settings, none, none)


@pytest.mark.parametrize("seed", range(5))
def test_any_history_of_moves_shares_and_new_rows_gives_each_roof_the_depths_of_its_timetable(seed):
    rng, roofs, fleet, held = np.random.default_rng(seed), LimitedRoofs(), fleet_of(10), {}
    timetables = [frozenset(range(size)) for size in range(5)]
    shares = dict.fromkeys(timetables, (1.0, 1.0))
    for _ in range(100):
        fleet = fleet_of(len(fleet) + (rng.random() < 0.1))
        for device in rng.choice(fleet.settings["id"], rng.integers(4)).tolist():
            roofs.move(device, held.get(device, frozenset()), timetable := timetables[rng.integers(5)])
            held[device] = timetable
        shares[timetables[rng.integers(1, 5)]] = (*rng.choice([0.25, 0.5, 1], 2),)
        own = np.array([shares[held.get(device, frozenset())] for device in fleet.settings["id"].tolist()])
        np.testing.assert_array_equal(roofs.depths(fleet, shares.get), (1 - own.T) * (fleet.settings["kind"] == SOLAR))


def test_news_for_one_roof_looks_up_no_other_zones_rows(monkeypatch):
    roofs, fleet, looked_up, look_up = LimitedRoofs(), fleet_of(1000), set(), LimitedRoofs._roofs
    for device in fleet.settings["id"].tolist():
        roofs.move(device, frozenset(), frozenset([device // 30]))
    roofs.depths(fleet, lambda timetable: (0.5, 0.5))
    monkeypatch.setattr(LimitedRoofs, "_roofs", lambda self, ids: (looked_up.update(ids), look_up(self, ids))[1])
    roofs.move(3, frozenset([0]), frozenset([0, 999]))
    assert roofs.depths(fleet, lambda timetable: (0.5, 0.5))[0].sum() == 0.5 * 750
    assert looked_up == {3}
