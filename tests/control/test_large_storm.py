"""Two regions of `storm:150000` in which a promise is broken, each by itself."""

import pytest
from known_faults import assert_kept, still_broken

from fairvolt.commissioning.placement import place
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.regions import split
from fairvolt.simulation.simulate import simulate

HOSTS = 45


@pytest.fixture(scope="module")
def placed_regions():
    storm = load_scenario("storm:150000")
    host = place(storm, HOSTS)
    return [(region, host[region.devices.id]) for region in split(storm)]


def broken(zone, breach, reason):
    return pytest.param(zone, [breach], marks=still_broken(reason), id=zone)


@pytest.mark.parametrize(
    ("zone", "breach"),
    [
        pytest.param("F99", [], id="F99"),
        broken("F52", "voltage: not at limit", "a restarted battery at its rating waits 0.9 s too long"),
    ],
)
def test_a_region_keeps_every_promise(placed_regions, tmp_path, monkeypatch, zone, breach):
    region, host = next(each for each in placed_regions if each[0].zones.index(zone) in each[0].devices.zone)
    monkeypatch.setattr("fairvolt.simulation.simulate.place", lambda *_: host)
    assert_kept(simulate(region, tmp_path, hosts=HOSTS, jobs=1, record="light"), *breach)
