"""What the live page and the report show of export limits and ordered reserves."""

from dataclasses import replace

import pytest
from rigs.grids.switched_grids import two_feeders
from rigs.processes.pages import cut_off, find, saved, seek, text
from rigs.runs.ordered_zones import EVENING, NOON, order, sunny

import fairvolt as api
from fairvolt.scenario.events import with_events
from fairvolt.units import SOLAR
from fairvolt.web import live as live_page
from fairvolt.web.events import events_for_page

LIMITS = (
    order(1, "limit", id="floor", share=0.9, standing=True),
    order(2, "limit", id="first", share=0.8, for_s=20),
    order(3, "limit", id="long" * 20, share=0.6, in_s=3, for_s=30),
)


def assert_has_the_audits_ratios(page, run, at_s):
    audits = run.zones().set_index("t_s").loc[at_s]
    (row,) = (row for row in saved(page, "zones") if float(row["t_s"]) == at_s)
    assert abs(audits.ratio) > 0.1
    assert [float(row["ratio"]), float(row["spread"])] == pytest.approx([audits.ratio, audits.spread], abs=0.03)


def test_a_report_shows_a_limit_as_the_audit_has_it(visit, tmp_path):
    run = api.simulate(sunny(40, *LIMITS, source_pu=NOON.source_pu + 0.015), tmp_path, jobs=1)
    page = visit(run.report())
    assert_has_the_audits_ratios(page, run, 33)
    seek(page, 33)
    find(page, NOON.devices.name[NOON.devices.kind == SOLAR][0])
    assert "export limit holds it to at most 60%" in text(page, "#device-why")
    assert "withholds" in text(page, "#device-facts")
    assert [row for row in text(page, "#event-rows").replace("long" * 20, "L").splitlines() if "In zone" in row] == [
        f"{at_s} s\tIn zone {NOON.zones[0]}, the {change}"
        for at_s, change in (
            (1, "standing limit of 90% (order floor) begins"),
            (2, "limit of 80% (order first) takes the place of the standing limit of 90% (order floor)"),
            (6, "limit of 60% (order L) takes the place of the limit of 80% (order first)"),
            (36, "standing limit of 90% (order floor) takes the place of the limit of 60% (order L)"),
        )
    ]
    assert "beginning in 3 s" in text(page, "#event-rows") and "time is up" not in text(page, "#event-rows")
    page.set_viewport_size({"width": 390, "height": 844})
    assert not [shown for shown in cut_off(page) if "event" in shown]


def test_a_report_shows_ratios_under_an_ordered_reserve_as_the_audit_has_them(visit, tmp_path):
    run = api.simulate(sunny(36, *EVENING, order(2, "reserve", soc=0.5)), tmp_path, jobs=1)
    assert_has_the_audits_ratios(visit(run.report()), run, 34)


def changes(*orders):
    scenario = two_feeders(*({"kind": "order", "zone": "z0", "order": "limit", **each} for each in orders))
    rows = events_for_page([scenario], [scenario.events])
    return [(row["at_s"], row["text"].split(", ")[1]) for row in rows if row["text"].startswith("In zone")]


def test_a_limit_returns_only_after_one_that_would_not_have_outlasted_it():
    long, resume = {"at_s": 1, "share": 0.5, "for_s": 30}, {"at_s": 8, "order": "resume", "ends": ["b"]}
    later = {"at_s": 5, "share": 0.2, "id": "b"}
    assert [at_s for at_s, _ in changes(long, later | {"for_s": 5})] == [1, 5, 10, 31]
    assert changes(long, later, resume)[2:] == [(8, "the limit of 20% (order b) ends")]
    assert [at_s for at_s, _ in changes(long, later | {"in_s": 9}, resume)] == [1, 31]
    assert [at_s for at_s, _ in changes(long, later | {"held_by": []})] == [1, 31]


@pytest.mark.parametrize(
    ("later", "changes_s"),
    [({}, [1, 5, 9]), ({"for_s": 20}, [1, 5, 25]), ({"in_s": 9}, [1, 14]), ({"standing": True}, [1])],
)
def test_a_repeated_id_is_a_new_limit_only_if_a_later_one_has_ended_the_first(later, changes_s):
    first = {"share": 0.4, "id": "a"}
    given = (1, first), (5, {"share": 0.8, "id": "b"} | later), (9, first)
    recorded = (each | {"at_s": at_s + len(held), "held_by": held} for at_s, each in given for held in ([], ["d1"]))
    assert [at_s for at_s, _ in changes(*recorded)] == changes_s


@pytest.mark.parametrize("shown", [500, 10])
def test_the_live_page_forgets_only_limits_that_have_ended_and_says_so(live, visit, monkeypatch, shown):
    monkeypatch.setattr(live_page, "_SHOWN_LIMITS", shown)
    live.dashboard._most_limits = 2 * shown
    limits = [order(0.1 * n, "limit", "F01", id=f"n{n}", share=n / 100, for_s=60) for n in range(1, 61)]
    standing = order(0, "limit", "F01", id="floor", share=0.9, standing=True)
    for event in with_events(replace(live.region, events=()), [standing, *limits]).events:
        live.dashboard.add(0, event)
    page = visit(live.dashboard.url, drawn=False)
    live.advance(8)
    live.finish()
    page.wait_for_selector("#event-rows:has-text('(order n60)')")
    events = text(page, "#event-rows")
    assert "(order floor)" in events
    assert ("(order n1)" in events, "only in the report" in events) == (shown == 500, shown == 10)


def test_a_run_that_is_cut_short_or_stands_still_looks_stale(visit, live):
    page = visit(live.dashboard.url, drawn=False)
    page.wait_for_selector("#link:text-is('waiting')")
    live.advance(2)
    page.wait_for_selector("#link:text-is('no new data')")
    assert "grayscale" in page.evaluate("getComputedStyle(document.querySelector('.kept')).filter")
    live.dashboard.finish(None)
    page.wait_for_selector("#link:text-is('cut short')")
    assert text(page, "#feeders-reading") == "unknown now" and text(page, "#health").startswith("No new data")


def test_the_most_stressed_feeder_is_no_source_in_band(visit, tmp_path):
    night = replace(api.load("small:24"), events=(), solar=0, source_pu=1.04, duration_s=2)
    page = visit(api.simulate(night, tmp_path, control="none", jobs=1).report())
    heading = text(page, ".panel:has(#profile) header")
    assert "the most stressed" in heading and "no feeder" not in heading
