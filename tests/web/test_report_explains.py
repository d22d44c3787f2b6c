"""The report agrees with itself in every frame, and leads from each verdict to its cause."""

import re
from dataclasses import replace

import pandas as pd
import pytest
from rigs.processes.pages import cut_off, drawn_at, find, frame_times, pixels, reading, saved, seek, text

import fairvolt
from fairvolt.record.read import Record
from fairvolt.scenario.events import with_events

ABOVE_WITH_NO_CUSTOMER = (224, 33, 138)

# A regulator set too high lifts two homes, and the primary between them, out of band in the sun.
FEEDER = """\
New Circuit.small basekv=12.47 pu=1.03 phases=3 bus1=source
New Transformer.reg phases=3 buses=[source head] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.01
New RegControl.reg transformer=reg winding=2 vreg=125.5 band=1 ptratio=60 delay=2 tapdelay=1
New Line.one bus1=head bus2=middle phases=3 length=6 units=km r1=0.6 x1=0.5 r0=0.6 x0=0.5
New Line.two bus1=middle bus2=far phases=3 length=6 units=km r1=0.6 x1=0.5 r0=0.6 x0=0.5
New Line.three bus1=far bus2=end phases=3 length=1 units=km r1=0.6 x1=0.5 r0=0.6 x0=0.5
New Load.home bus1=end.1 phases=1 kv=7.2 kw=40
New PVSystem.roof bus1=end.1 phases=1 kv=7.2 kva=330 pmpp=300
Set VoltageBases=[12.47]
CalcVoltageBases
"""


@pytest.fixture(scope="module", params=["full", "light"])
def failing(request, stormy, tmp_path_factory):
    """Out of band between whole seconds, unfair, and with a host down."""
    events = [
        {"at_s": 2.3, "kind": "solar", "to": 1.0},
        {"at_s": 2.3, "kind": "source", "to": 1.08},
        {"at_s": 0, "kind": "capacity", "scale": 0.05, "feeders": ["F03"]},
        {"at_s": 45, "kind": "kill", "hosts": [1], "down_s": 4},
        {"at_s": 30.4, "kind": "load", "to": 0.2, "over_s": 2, "feeders": ["F02"]},
    ]
    scenario, folder = replace(with_events(stormy, events), duration_s=58), tmp_path_factory.mktemp("failing")
    run = fairvolt.simulate(scenario, folder, control="ratio", record=request.param, jobs=1)
    return run, run.report()


def numbers(words):
    return [float(number.replace(",", "")) for number in re.findall(r"\d[\d,]*\.?\d*", words)]


def test_in_every_frame_the_tables_and_the_charts_agree_with_the_record(visit, failing):
    run, page = failing[0], visit(failing[1])
    for t_s in frame_times(page):
        seek(page, t_s)
        rows = [numbers(row[3:]) for row in page.locator("#feeder-rows tr").all_inner_texts() if row[0] == "F"]
        every = [numbers(row.split("\t", 1)[1]) for row in page.locator("#feeder-rows tr").all_inner_texts()]
        v_pu = run.buses(t_s).v_pu
        envelope = numbers(reading(page, "Voltage envelope"))
        assert len(rows) == 3 and envelope == [min(row[0] for row in every), max(row[1] for row in every)]
        assert envelope == pytest.approx([v_pu.min(), v_pu.max()], abs=1.01e-4)
        assert numbers(text(page, "#health"))[0] == sum(row[2] for row in every) == (v_pu > 1.05).sum()


def test_it_opens_on_its_worst_voltage_and_the_top_line_leads_there(visit, failing):
    (run, path), worst = failing, failing[0].summary
    page = visit(path)
    assert abs(drawn_at(page) - worst["v_max_s"]) < 1
    assert text(page, "#overall") == f"Broken: {', '.join(run.promises().query('not kept').index)}."
    assert f"Highest {worst['v_max_pu']:.4f} pu: bus {worst['v_max_bus']} on F0" in text(page, "#headline")
    seek(page, 0)
    page.click("#headline button >> nth=0")
    assert worst["v_max_bus"] in text(page, ".device") and abs(drawn_at(page) - worst["v_max_s"]) < 1
    if not Record(run.folder).light:
        assert numbers(reading(page, "History of a bus")) == pytest.approx([worst["v_max_pu"]], abs=1.01e-4)


def test_every_verdicts_link_shows_its_breach(visit, failing):
    page = visit(failing[1])
    rows = page.locator("#verdict-rows tr").all()
    assert {row.inner_text().split()[1] for row in rows} >= {"voltage", "fairness"}
    for row in rows:
        links = row.locator("button")
        for link in (links.first, links.last):
            link.click()
            assert link.inner_text() == "go there" or link.inner_text() in text(page, ".device")
            if "voltage" in row.locator("td").first.inner_text():
                is_bus = link.inner_text() in set(failing[0].scenario.buses.name)
                assert numbers(reading(page, "History of a bus"))[0] > 1.05 or not is_bus
                assert numbers(text(page, "#health"))[0] > 0
            elif "fairness" in row.locator("td").first.inner_text():
                assert numbers(reading(page, "Spread within groups"))[0] > 0.04


def test_a_red_card_leads_to_its_breaches_and_the_export_has_all_their_buses(visit, failing):
    run, page = failing[0], visit(failing[1])
    page.click(".promise:has(h2:text-is('fairness')) button")
    shown = page.locator("#verdict-rows tr").all_inner_texts()
    assert all("fairness broken" in row for row in shown) and "Devices of one group used different" in shown[0]
    rows = pd.DataFrame(saved(page, "verdicts")).query("bus_count != ''")
    largest = max(run.summary["verdicts"], key=lambda verdict: verdict["bus_count"])
    rows = rows[(rows.verdict == largest["verdict"]) & (rows.to_s != "")]
    own = rows[(rows.zone == largest["zone"]) & (rows.from_s.astype(float) == largest["from_s"])]
    assert len(own) == largest["bus_count"] > 20 and own.bus.tolist() == largest["buses"]


def test_the_customers_accounts_are_those_of_the_api_and_add_up_to_the_summary(visit, failing):
    run, page = failing[0], visit(failing[1])
    accounts = run.accounts()
    for column in ("curtailed_kwh", "kvarh", "battery_kwh", "sun_kwh"):
        assert accounts[column].sum() == pytest.approx(run.summary[column], abs=1e-3) and run.summary[column] > 0
    assert text(page, "#account-rows button >> nth=0") == (accounts.curtailed_kwh / accounts.sun_kwh).idxmax()
    page.click("#account-head >> text=reactive")
    assert text(page, "#account-rows button >> nth=0") == accounts.kvarh.idxmax()
    exported = pd.DataFrame(saved(page, "accounts")).set_index("device")
    assert exported.out_of_band_s.astype(float).to_dict() == pytest.approx(accounts.out_of_band_s.to_dict())


def test_the_default_view_shows_hosts_and_devices_down_and_events_in_words(visit, failing):
    page = visit(failing[1])
    seek(page, 0)
    assert "3 of 3 hosts up" in text(page, "#health") and "0 devices down" in text(page, "#health")
    seek(page, 47)
    assert "2 of 3 hosts up" in text(page, "#health") and "80 devices down" in text(page, "#health")
    assert "device down" in text(page, "#map-legend") and pixels(page, "map", (0, 0, 0))
    events = text(page, "#event-rows")
    assert "The source goes to 1.08 pu at once, everywhere" in events and "Host 1 killed for 4 s" in events
    assert re.search(r"The load goes to 20% in 2 s: \d+ buses on F02", events)


@pytest.fixture(scope="module")
def controlled(stormy, tmp_path_factory):
    scenario = replace(with_events(stormy, [{"at_s": 20, "kind": "solar", "to": 1.0}]), duration_s=24)
    return fairvolt.simulate(scenario, tmp_path_factory.mktemp("controlled"), jobs=1).report()


def test_calm_weather_is_no_outage_and_a_devices_rank_is_true(visit, controlled):
    page = visit(controlled)
    seek(page, 19)
    calm = pd.DataFrame(saved(page, "devices")).astype({"ratio": float})
    assert set(calm.why) <= {"idle", "following", "own need"}
    # The guard is at work even now: a few devices set their zone's ratio, and none acts apart from it.
    assert (calm.why == "own need").mean() < 0.1 and (calm.ratio[calm.why == "own need"] != 0).all()
    assert calm.groupby("zone").ratio.agg(lambda ratios: ratios.max() - ratios.min()).max() < 0.02
    seek(page, 22)
    zone = pd.DataFrame(saved(page, "devices")).query("zone == 'F01'").astype({"v_pu": float})
    for device in zone.sort_values("v_pu").iloc[[-1, -10]].itertuples():
        find(page, device.device)
        higher = (zone.v_pu > device.v_pu).sum()
        assert f"{higher or 'none'} of its group" in text(page, "#device-facts")
        assert "neediest" not in text(page, ".device")


def test_search_sorting_and_the_keyboard(visit, controlled):
    page = visit(controlled)
    name = saved(page, "devices")[100]["device"]
    find(page, name[1:].swapcase())
    assert text(page, "#device-title") == name
    page.fill("#find", "no such")
    assert text(page, "#found") == "No name has this in it."

    for falling in (True, False):
        page.click("#feeder-head >> text=highest")
        text(page, "#feeder-rows")
        highest = [float(cell) for cell in page.locator("#feeder-rows td:nth-child(3)").all_inner_texts()]
        assert highest == sorted(highest, reverse=falling) and len(set(highest)) > 2

    page.press("#map", "Escape")
    pictures = set()
    for key in ("Home", "+", "ArrowLeft", "ArrowUp"):
        page.press("#map", key)
        pictures.add(text(page, "#map-keys") and page.locator("#map").screenshot())
    assert len(pictures) == 4
    worst = numbers(reading(page, "Voltage envelope"))[1]
    page.press("#map", "n")
    assert numbers(reading(page, "History of a bus")) == [worst]


@pytest.mark.parametrize("width", [768, 1024, 1280])
def test_nothing_is_cut_off(visit, failing, width):
    page = visit(failing[1])
    page.set_viewport_size({"width": width, "height": 720})
    assert cut_off(page) == []


def test_a_long_run_has_a_frame_of_its_brief_peak(visit, stormy, tmp_path, monkeypatch):
    monkeypatch.setattr("fairvolt.web.report._MOST_FRAMES", 10)
    spike = [{"at_s": 33.3, "kind": "source", "to": 1.07}, {"at_s": 33.5, "kind": "source", "to": 1.03}]
    run = fairvolt.simulate(replace(with_events(stormy, spike), duration_s=60), tmp_path, control="none", jobs=1)
    page = visit(run.report())
    assert drawn_at(page) == 33.3 and len(frame_times(page)) <= 12
    assert numbers(reading(page, "Voltage envelope"))[1] == pytest.approx(run.summary["v_max_pu"], abs=1.01e-4)


@pytest.fixture(scope="module")
def regulated(imported):
    events = [{"at_s": 1, "kind": "source", "to": 1.06}]
    return replace(with_events(imported(FEEDER), events), duration_s=14)


def test_regulators_and_primary_buses_are_shown(visit, regulated, tmp_path):
    run = fairvolt.simulate(regulated, tmp_path, control="none", jobs=1)
    page = visit(run.report())
    assert "regulator" in text(page, "#map-legend") and pixels(page, "map", (255, 225, 77))
    assert "above, no customer" in text(page, "#map-legend") and pixels(page, "map", ABOVE_WITH_NO_CUSTOMER)
    buses = pd.DataFrame(saved(page, "buses"))
    out, primary_out = numbers(text(page, "#health"))[:2]
    assert (buses.out_of_band == "1").sum() == out > 0
    assert len(buses[(buses.customer == "0") & (buses.v_pu.astype(float) > 1.05)]) == primary_out
    seek(page, frame_times(page)[-1])
    assert reading(page, "Regulators and capacitors") == f"{run.summary['tap_operations']} operations so far"
    find(page, "transformer.reg")
    assert re.search(r"transformer.reg\s+tap", text(page, "#device-facts"))


def test_a_comparison_has_each_rule_with_both_kinds_of_regulators(regulated):
    table = fairvolt.compare(regulated, rules=["local", "ieee1547:v3=1.01", "central"], jobs=1)
    assert table.regulators.to_dict() == {
        **dict.fromkeys(["local", "ieee1547:v3=1.01", "central"], "own"),
        **dict.fromkeys(["local+advised", "ieee1547:v3=1.01+advised", "central+advised"], "advised"),
        **dict.fromkeys(["local+member", "ieee1547:v3=1.01+member"], "member"),
    }
    alone = fairvolt.simulate(regulated, control="local", regulators="member", jobs=1).summary
    assert table.loc["local+member", "tap_operations"] == alone["tap_operations"]
    assert list(fairvolt.compare(regulated, rules=["local"], regulators="member", jobs=1).regulators) == ["member"]
