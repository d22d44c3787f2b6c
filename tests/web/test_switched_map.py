from rigs.grids.switched_grids import closes, opens, two_feeders
from rigs.processes.pages import find, pixels, saved, seek, text

from fairvolt.simulation.simulate import simulate
from fairvolt.web.report import write_report

DEAD = (74, 59, 42)


def test_the_report_follows_an_outage_and_a_back_feed(visit, tmp_path):
    simulate(two_feeders(opens(2, "S1"), closes(4, "tie"), duration_s=6), tmp_path, "none", jobs=1)
    page = visit(write_report(tmp_path, jobs=1))
    seek(page, 3)
    assert pixels(page, "map", DEAD) and text(page, "#feeders-reading") == "2 buses dead"
    assert [row["bus"] for row in saved(page, "buses") if not row["v_pu"]] == ["b3", "b4"]
    find(page, "d2")
    assert "carrying its home" in text(page, "#device-why")
    for t_s, zone in ((5, "z1"), (1, "z0")):
        seek(page, t_s)
        assert not pixels(page, "map", DEAD) and f"of zone {zone}" in text(page, "#device-facts")
