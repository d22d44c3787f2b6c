"""`replay` follows the ratings that were in force, whoever asked for them."""

from dataclasses import replace

import pytest
from rigs.grids.tiny_grids import event

import fairvolt
from fairvolt.opendss.replay import replay

ROOF = "new load.end bus1=end kv=12.47 kw=900\nnew pvsystem.p bus1=end kv=12.47 kva=1100 pmpp=1000"


@pytest.mark.parametrize(("scale", "stood_in_for"), [(1.5, ["pvsystem.p"]), (0.7, [])])
def test_an_operator_may_rerate_one_of_the_feeders_own_inverters(imported, tmp_path, scale, stood_in_for):
    world = replace(imported(ROOF).scenario, solar=0.9, duration_s=12)
    fairvolt.simulate(
        replace(world, events=(event(1, "capacity", devices=[0], scale=scale),)), tmp_path / "run", jobs=1
    )
    # An operator's request leaves the same record, without the event.
    settings = tmp_path / "run/scenario/scenario.toml"
    before, _ = settings.read_text().split("[[event]]")
    settings.write_text(before)
    found = replay(tmp_path / "run")
    assert found["confirmed"]
    assert found["inverters"]["stood_in_for"] == stood_in_for
