"""Each chart of each page draws its line, and the page fits a desk's screen and a phone's."""

from contextlib import closing
from dataclasses import replace

from rigs.grids.switched_grids import two_feeders
from rigs.processes.pages import cut_off, longest_lines, settle

from fairvolt.cli import main
from fairvolt.operator.zones import Standing, _row
from fairvolt.scenario.write import write_scenario
from fairvolt.simulation.simulate import simulate
from fairvolt.web.fleet import FleetDashboard
from fairvolt.web.report import write_report

OF_A_RUN = (
    "Voltage envelope",
    "Ratio of each group",
    "Spread within groups",
    "Radio messages",
    "Partitions",
    "Battery charge",
    "Voltage along",
    "History of a bus",
)
ACCOUNTS = "device\tbus"  # on a phone, this table scrolls sideways within its panel
REGULATED = """
new circuit.c basekv=12.47 pu=1.0
new transformer.reg buses=[sourcebus out] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.01
new regcontrol.reg transformer=reg winding=2 vreg=123 band=2 ptratio=60
new line.l bus1=out bus2=end r1=0.6 x1=0.5 r0=1.1 x0=1.5 length=4 units=km
new load.shop bus1=end kv=12.47 kw=300
new pvsystem.roof bus1=end kv=12.47 kva=110 pmpp=100
new storage.battery bus1=end kv=12.47 kwrated=20 kwhrated=50 %stored=50
set voltagebases=[12.47]
calcv
"""


def assert_drawn(page, titles):
    for width in (1366, 390):
        page.set_viewport_size({"width": width, "height": 768})
        settle(page)
        lines = longest_lines(page)
        assert len(lines) == len(titles) and all(map(str.startswith, lines, titles))
        # A feeder's profile is broken by the dots of its buses.
        assert not {title: share for title, share in lines.items() if share < (0.05 if "along" in title else 0.7)}
        assert not [words for words in cut_off(page) if not (width < 600 and words.startswith(ACCOUNTS))]


def test_the_report(visit, stormy, tmp_path):
    simulate(stormy, tmp_path, jobs=1)
    assert_drawn(visit(write_report(tmp_path, jobs=1)), OF_A_RUN)


def test_the_report_of_a_feeder_with_a_regulator(visit, imported, tmp_path):
    simulate(replace(imported(REGULATED), duration_s=20), tmp_path, jobs=1)
    assert_drawn(visit(write_report(tmp_path, jobs=1)), (*OF_A_RUN, "Regulators and capacitors"))


def test_the_live_page(visit, live):
    live.advance(20)
    live.finish()
    page = visit(live.dashboard.url)
    page.wait_for_selector("#history .legend .mark.line")
    assert_drawn(page, OF_A_RUN)


def test_the_comparison(visit, stormy, tmp_path):
    assert main(["compare", str(write(stormy, tmp_path)), "--rules", "none,ratio", "--out", str(tmp_path / "out")]) == 0
    titles = "Lowest bus", "Highest bus", "Widest spread within a group", "Radio messages"
    assert_drawn(visit(tmp_path / "out" / "compare.html"), titles)


def write(scenario, tmp_path):
    write_scenario(scenario, tmp_path / "scenario")
    return tmp_path / "scenario"


def test_the_fleets_page(visit):
    figures = {"devices": 3, "measured": 3, "voltage_min_pu": 1.0, "voltage_max_pu": 1.07, "out_of_band": 2}
    figures |= {"ratios": -0.9, "stored_kwh": 6, "capacity_kwh": 10, "curtailed_kw": 1234.5}
    figures |= {"airtime": 0.15, "airtime_seconds_total": 9}
    figures |= {"kw": 9, "kvar": -4, "inject_headroom_kvar": 8, "absorb_headroom_kvar": 2}
    plan = {"scenario": "town", "control": "corridor", "hosts": 3, "grids": 1}
    with closing(FleetDashboard(plan, 0)) as dashboard:
        for age_s in range(60, -1, -5):
            dashboard.show(Standing([_row("A", [figures])], _row("", [figures]), []), age_s=age_s)
        titles = "Voltage", "Out of band", "Ratio", "Delivered", "Vars", "Headroom", "Charge", "Curtailed", "Airtime"
        assert_drawn(visit(dashboard.url), titles)


def test_the_hosting_page(visit, tmp_path):
    scenario = write(replace(two_feeders(), solar=1), tmp_path)
    assert main(["hosting", str(scenario), "--rules", "none", "--cases", "1", "--out", str(tmp_path / "out")]) == 0
    page = visit(tmp_path / "out" / "hosting.html", drawn=False)
    for width in (1366, 390):
        page.set_viewport_size({"width": width, "height": 768})
        bars = [bar.bounding_box() for bar in page.locator("svg rect").all()]
        assert bars and all(bar["width"] > 20 and bar["height"] >= 12 for bar in bars) and not cut_off(page)
