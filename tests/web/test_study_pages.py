"""The pages of `year` and `sites`, in a browser."""

from dataclasses import replace

from rigs.grids.tiny_grids import tiny
from rigs.grids.years import uneven_year, write_year

from fairvolt.cli import main
from fairvolt.launch.sites import study
from fairvolt.scenario.write import write_scenario

NAME = "<b>=Ann & Bo</b>"
LINES = """() => [...document.querySelectorAll(".chart")].map((chart) => {
  const area = chart.querySelector("svg").getBoundingClientRect();
  const boxes = [...chart.querySelectorAll("polyline")].map((line) => line.getBoundingClientRect());
  return boxes.map((box) => box.top >= area.top && box.bottom <= area.bottom && box.width / area.width);
})"""


def test_each_chart_draws_each_line_across_and_names_stay_text(visit, tmp_path, monkeypatch):
    monkeypatch.setattr(study, "USUAL_SPEED", 300)
    devices = [{"bus": 1, "kind": "solar", "kva": 100, "kw": 100, "name": NAME}, {"bus": 1}]
    write_scenario(replace(tiny([-1, 0], devices, x_ohm=0.1), name=NAME), tmp_path / "home")
    common = [str(tmp_path / "home"), *write_year(tmp_path, uneven_year()), "--days", "2", "--jobs", "1", "--out"]
    assert main(["year", *common, str(tmp_path / "year"), "--speed", "300", "--check-days", "0"]) == 0
    assert main(["sites", *common, str(tmp_path / "sites"), "--boxes", "1", "--draws", "1"]) == 0
    for name, counts in (("year", [4] * 5), ("sites", [3])):
        page = visit(tmp_path / name / f"{name}.html", drawn=False)
        widths = page.evaluate(LINES)
        assert list(map(len, widths)) == counts
        assert all(width > 0.8 for chart in widths for width in chart)
        assert NAME in page.inner_text("h1")
