"""A stolen box that is not yet revoked holds a neighbor's record, and has made up a later one."""

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import settled
from known_faults import assert_mended, still_broken

from fairvolt.control.registry.records import Entry


@pytest.mark.parametrize("lies", [False, pytest.param(True, marks=still_broken("no owner signs its record"))])
def test_a_cut_outlasts_a_restart_beside_a_stolen_box(lies):
    street = settled(4)
    street.ask(0, "capacity", scale=0.5)
    record = street.serving[0].node.registry.record(0)
    street.kill(0, down_ticks=100)
    street.kill(1, down_ticks=5)
    if lies:
        false = record._replace(version=record.version + 1, scale=1.0)
        street.disks[1].write(street.tick, [Entry(1, 0, false.version, false.encode())])
        street.disks[1].poll(street.tick + 1)
    street.run(30)
    scale = street.status(0)["scale"]
    assert scale in (0.5, 1) and all(map(street.is_as_acknowledged, (1, 2, 3)))
    assert_mended(scale == 0.5, scale)
