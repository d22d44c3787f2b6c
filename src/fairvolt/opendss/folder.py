"""The folder that `fairvolt import` writes: the tables once, the cloud beside them, and the noon step in `noon/`."""

import json
from pathlib import Path

from fairvolt.scenario.model import Scenario
from fairvolt.scenario.write import write_scenario

NOTES_FILE = "import-notes.txt"
FILES = ("scenario.toml", "buses.csv", "devices.csv", "links.csv", "circuit.npz", "noon/scenario.toml", NOTES_FILE)

_CLOUD = """\
# The feeder's full load, and a cloud that takes 70% of the sun in two minutes.
name = {name}
duration_s = 200
seed = {seed}
source_pu = {source_pu}
band_pu = {band_pu}
solar = 1.0
load = 1.0

[radio]
loss = 0.2
delay_ms = [20, 400]
duplicate = 0.05

[regulators]
control = "{control}"

[[event]]
at_s = 30
kind = "solar"
to = 0.3
over_s = 120
"""

_NOON = """\
# A quarter of the feeder's load, and the sun breaks through at once.
name = {name}
tables = ".."
duration_s = 130
seed = {seed}
source_pu = {source_pu}
band_pu = {band_pu}
solar = 0.4
load = 0.25

[radio]
loss = 0.2
delay_ms = [20, 400]
duplicate = 0.05

[regulators]
control = "{control}"

[[event]]
at_s = 30.7
kind = "solar"
to = 1.0
"""


def write_folder(scenario: Scenario, notes: list[str], out: Path, keep_links: bool) -> None:
    """Without links.csv the radio links follow devices.csv, so that this can be edited freely."""
    write_scenario(scenario, out)
    if not keep_links:
        (out / "links.csv").unlink()
    (out / "noon").mkdir(exist_ok=True)
    for folder, weather, text in ((out, "cloud", _CLOUD), (out / "noon", "noon", _NOON)):
        name = json.dumps(f"{scenario.name}-{weather}")
        settings = text.format(
            name=name,
            seed=scenario.seed,
            source_pu=scenario.source_pu,
            band_pu=list(scenario.band_pu),
            control=scenario.regulators.control,
        )
        (folder / "scenario.toml").write_text(settings, encoding="utf-8")
    (out / NOTES_FILE).write_text("".join(f"{note}\n" for note in notes), encoding="utf-8")
