"""The folder that `fairvolt import` writes: the tables once, the cloud beside them, and `noon/` and `day/`."""

from pathlib import Path

import numpy as np

from fairvolt.opendss.importer import Imported
from fairvolt.opendss.shapes import DayProfile
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.write import curve_tables, toml_keys, write_scenario
from fairvolt.units import Array

NOTES_FILE = "import-notes.txt"
FILES = (
    *("buses.csv", "devices.csv", "links.csv", "circuit.npz", NOTES_FILE),
    *("scenario.toml", "noon/scenario.toml", "day/scenario.toml", "day/load-*.csv", "day/source-*.csv"),
)

_SETTINGS = """
[radio]
channel = "fsk150"
loss = 0.2
delay_ms = [20, 400]
duplicate = 0.05

[regulators]
"""

_CLOUD = """\
# The feeder's full load, and a cloud that takes 70% of the sun in two minutes.
duration_s = 200
solar = 1.0
load = 1.0
{settings}
[[event]]
at_s = 30
kind = "solar"
to = 0.3
over_s = 120
"""

_NOON = """\
# A quarter of the feeder's load, and the sun breaks through at once.
tables = ".."
duration_s = 130
solar = 0.4
load = 0.25
{settings}
[[event]]
at_s = 30.7
kind = "solar"
to = 1.0
"""

_DAY = """\
# A day of drifting cloud. Loads follow their own shapes, listed below if they have any, or else a day of homes.
tables = ".."
{settings}
[day]
from_h = 6
to_h = 20
sky = "broken"
"""


def write_folder(scenario: Scenario, imported: Imported, out: Path, keep_links: bool) -> None:
    """Without links.csv the radio links follow devices.csv, so that this can be edited freely."""
    write_scenario(scenario, out)
    if not keep_links:
        (out / "links.csv").unlink()
    shared = {key: getattr(scenario, key) for key in ("seed", "source_pu", "band_pu")}
    for folder, weather, text in ((out, "cloud", _CLOUD), (out / "noon", "noon", _NOON), (out / "day", "day", _DAY)):
        folder.mkdir(exist_ok=True)
        settings = toml_keys({"name": f"{scenario.name}-{weather}", **shared}) + _SETTINGS
        text = text.format(settings=settings + toml_keys({"control": scenario.regulators.control}))
        if weather == "day":
            text += "shaped_loads = true\n" * ("day_loads" in (scenario.circuit or {}))
            buses = np.append(scenario.buses.name, (scenario.circuit or {}).get("day_kvar_row_name", []))
            for number, profile in enumerate(imported.day_profiles, 1):
                text += _event(buses, profile, folder / f"{profile.kind}-{number}.csv")
        if folder == out:  # the others find them beside the tables
            text = "\n".join([text, *curve_tables(scenario)])
        (folder / "scenario.toml").write_text(text, encoding="utf-8")
    (out / NOTES_FILE).write_text("".join(f"{note}\n" for note in imported.warnings + imported.notes), encoding="utf-8")


def _time_of_day(clock_s: float) -> str:
    minutes = int(clock_s // 60)
    return f"{minutes // 60:02}:{minutes % 60:02}:{clock_s % 60:04.1f}".removesuffix(".0")


def _event(buses: Array, profile: DayProfile, path: Path) -> str:
    rows = zip(profile.clock_s.tolist(), profile.value.tolist(), strict=True)
    path.write_text("time,value\n" + "".join(f"{_time_of_day(clock_s)},{value:.5g}\n" for clock_s, value in rows))
    event = {"at_s": 0, "kind": profile.kind, "profile": path.name, "buses": buses[profile.rows]}
    return "\n[[event]]\n" + toml_keys(event)
