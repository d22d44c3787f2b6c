"""Through one box, figures come in rounds. A round waits long for a box that has fallen silent."""

import pytest
from office.conftest import Row
from rigs.waiting import until

from fairvolt.agent import mesh_summary
from fairvolt.gateway.readings import Quality, Readings


@pytest.mark.parametrize("spell_s", [0, 15], ids=["ok", "out of band"])
def test_the_last_figures_are_not_good_while_a_round_waits_for_boxes_that_were_cut_off(tmp_path, monkeypatch, spell_s):
    monkeypatch.setattr(mesh_summary, "QUIET_HOPS", 10**6)
    with Row(tmp_path, 4) as row:
        row.figures = lambda _: {"zone": 0, "devices": 1, "measured": 1, "spell_seconds": spell_s}
        readings = Readings(row.folder, None, ["F01"], 100, {})

        def quality():
            readings.poll()
            return readings.latest()["F01"].quality

        until(lambda: quality() == Quality.GOOD)
        row.stop(row.all[1])
        until(lambda: quality() == Quality.PARTIAL)
