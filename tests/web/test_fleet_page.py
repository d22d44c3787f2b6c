from contextlib import closing

from rigs.processes.pages import cut_off, text

from fairvolt.operator.zones import Standing, _row
from fairvolt.web.fleet import FleetDashboard

NAME = "<img src=x> & #2"
WELL = {"devices": 3, "measured": 3, "voltage_min_pu": 1.0, "voltage_max_pu": 1.02, "ratios": -0.9}
HIGH = WELL | {"voltage_max_pu": 1.07, "spell_seconds": 12, "out_of_band": 2}


def test_the_worst_zone_comes_first_and_has_its_own_history(visit):
    with closing(FleetDashboard({"scenario": NAME, "control": "corridor", "hosts": 3, "grids": 1}, 0)) as dashboard:
        for _ in range(3):
            dashboard.show(Standing([_row("A", [WELL]), _row(NAME, [HIGH])], _row("", [WELL, HIGH]), ["host 2: gone"]))
        page = visit(dashboard.url)
        rows = [row.split("\t") for row in text(page, "#rows").splitlines()]
        assert [row[:3] for row in rows] == [
            ["The whole fleet", "OUT OF BAND", "6 of 6"],
            [NAME, "OUT OF BAND", "3 of 3"],
            ["A", "ok", "3 of 3"],
        ]
        assert text(page, "#silent") == "host 2: gone" and not cut_off(page)
        page.click("#rows tr:nth-child(2) button")
        page.wait_for_selector("#target:has-text('Zone <img')")
        highest = "async (zone) => [...(await unpack(await ask(`history?bus=${encodeURIComponent(zone)}`))).v_max_pu]"
        assert [page.evaluate(highest, zone) for zone in ("A", NAME)] == [[1.02] * 3, [1.07] * 3]
