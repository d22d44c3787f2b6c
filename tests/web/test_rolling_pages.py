from contextlib import closing

import pytest
from rigs.audits.rolling_runs import TEN_YEARS_S, RollingRun, endless
from rigs.processes.pages import drawn_at, frame_times, reading, text
from rigs.processes.real_cluster import until

from fairvolt.cluster.launcher.live_audit import LiveAudit
from fairvolt.record.read import Record
from fairvolt.web.live import Dashboard
from fairvolt.web.report import write_report

FIRST_S = TEN_YEARS_S - 170


@pytest.fixture(scope="module")
def old(tmp_path_factory):
    """A record in which an hour ends, and its blocks."""
    out, blocks = tmp_path_factory.mktemp("old"), []
    scenario = endless([{"at_s": TEN_YEARS_S + 2, "kind": "solar", "to": 1.0}])
    RollingRun(out, scenario, "none", FIRST_S, doctor=lambda block: blocks.append(block) or block).run(TEN_YEARS_S + 25)
    return Record(out), blocks


def test_the_report_pictures_the_last_hour_or_an_earlier_one(old, visit, tmp_path):
    page = visit(write_report(old[0].folder, tmp_path / "last.html", 1))
    assert frame_times(page) == list(range(FIRST_S, TEN_YEARS_S + 25))
    assert drawn_at(page) >= TEN_YEARS_S + 2 and float(reading(page, "Voltage envelope").split()[-2]) > 1.05
    page = visit(write_report(old[0].folder, tmp_path / "earlier.html", 1, until_s=FIRST_S + 10))
    assert frame_times(page) == list(range(FIRST_S, FIRST_S + 10))


def test_the_dashboard_begins_afresh_each_hour(old, visit):
    record, blocks = old
    audit = LiveAudit(record.folder, 0, record.scenario, record.hosts(), rolls=True)
    dashboard = Dashboard(record.scenario, record.regions(), record.info, print, hosts=record.hosts())
    try:
        page = visit(dashboard.url, drawn=False)
        until(lambda: dashboard.has_viewer)
        for block in blocks:
            dashboard.show(0, audit.feed([block]), audit.findings)
        until(lambda: page.get_attribute("body", "data-drawn-at") == f"{TEN_YEARS_S + 24}.9")
        assert " of " not in text(page, "#clock") and "broken" in text(page, "main")
        assert audit.findings().series.t_s[0] == TEN_YEARS_S - 120
    finally:
        dashboard.close()


def test_a_dashboard_that_fell_behind_says_from_when_it_judges(old, visit):
    record, blocks = old
    audit = LiveAudit(record.folder, 0, record.scenario, record.hosts(), rolls=True)
    with closing(Dashboard(record.scenario, record.regions(), record.info, print, hosts=record.hosts())) as dashboard:
        page = visit(dashboard.url, drawn=False)
        until(lambda: dashboard.has_viewer)
        dashboard.show(0, audit.feed(blocks[:2]), audit.findings)
        until(lambda: f"only from {FIRST_S} s" in text(page, "body"))
        dashboard.show(0, audit.feed(blocks[2:]), audit.findings)
        until(lambda: page.get_attribute("body", "data-drawn-at") == f"{TEN_YEARS_S + 24}.9")
        assert "only from" not in text(page, "body")


def test_the_live_audit_forgets_the_last_hour_without_reading_the_record(old, monkeypatch):
    record, (first, *blocks) = old
    audit = LiveAudit(record.folder, 0, record.scenario, record.hosts(), rolls=True)
    audit.feed([first])
    monkeypatch.delattr("fairvolt.cluster.launcher.live_audit.Record")
    for is_in_the_hour, from_s in ((False, FIRST_S), (True, TEN_YEARS_S - 120)):
        audit.feed([block for block in blocks if (block.first_tick >= 10 * TEN_YEARS_S) == is_in_the_hour])
        found = audit.findings()
        assert found.series.t_s.tolist() == list(range(from_s, found.ticks // 10))
        counted = [block for block in (first, *blocks) if 10 * from_s <= block.first_tick < found.ticks]
        sun_kwh = sum(block.sun_kw.sum(dtype=float) for block in counted) / 36_000
        assert found.accounts["sun_kwh"].sum() == pytest.approx(sun_kwh, rel=1e-5)
