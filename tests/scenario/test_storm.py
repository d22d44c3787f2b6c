from collections import Counter

import numpy as np
import pytest

from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.units import BATTERY, SOLAR


@pytest.fixture(scope="module")
def storm():
    return load_scenario("storm:24000")


def test_the_storm_has_what_the_field_has(storm):
    devices, sizes = storm.devices, np.bincount(storm.devices.zone)
    assert (sizes.min(), sizes.max()) == (20, 4000)
    assert (storm.radio.channel, storm.inverters.poll_s, storm.inverters.dead_s) == ("fsk150", 1, 0.5)
    assert devices.takes_part[devices.kind == SOLAR].mean() == pytest.approx(0.75, abs=0.01)
    assert storm.has_job[devices.kind == BATTERY].mean() == pytest.approx(0.8, abs=0.02)
    closed = {event.fields["switch"].split("-")[1] for event in storm.events if event.kind == "close"}
    assert closed == {"recloser", "switch", "tie"}


def test_a_third_of_the_hosts_die_and_a_few_devices_change_very_often(storm):
    kills = [event for event in storm.events if event.kind == "kill"]
    dying = sorted(host for event in kills for host in event.fields["hosts"])
    assert 3 * len(set(dying)) == dying[-1] + 1 and len({event.fields["down_s"] for event in kills}) == 3
    assert sum(host < 3 for host in dying) == 1
    changes = Counter(event.devices[0] for event in storm.events if event.kind == "capacity")
    assert max(changes.values()) > changes.total() / 10 and len(changes) > changes.total() / 3


def test_a_written_storm_reads_back_the_same(tmp_path):
    storm = load_scenario("storm:1140")
    write_scenario(storm, tmp_path / "storm")
    again = load_scenario(tmp_path / "storm")
    assert np.array_equal(again.links, storm.links) and np.array_equal(
        again.line_switches.ends, storm.line_switches.ends
    )
    assert [(e.tick, e.kind, e.fields) for e in again.events] == [(e.tick, e.kind, e.fields) for e in storm.events]
