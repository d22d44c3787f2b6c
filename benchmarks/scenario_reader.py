"""Times reading a written scenario: the product's reader, and the standard library's csv module that it replaced.

python benchmarks/scenario_reader.py [DEVICES]
"""

import csv
import gc
import tempfile
import time
from pathlib import Path

import numpy as np
from arguments import arguments

from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.tables import BUS_NUMBERS, DEVICE_NUMBERS, rows_by_name
from fairvolt.scenario.write import write_scenario


def with_the_csv_module(folder):
    """Parsing, numbers and name look-ups only, with none of the checks, so this flatters it."""

    def columns(name):
        with (folder / name).open(newline="") as file:
            header, *rows = csv.reader(file)
        return dict(zip(header, zip(*rows, strict=True), strict=True))

    def rows_of(names, among):
        index = rows_by_name(np.array(among, object))
        return np.array([index.get(name.strip(), -1) for name in names])

    gc.disable()
    buses, devices, links = map(columns, ("buses.csv", "devices.csv", "links.csv"))
    gc.enable()
    numbers = [buses[name] for name in BUS_NUMBERS] + [devices[name] for name in DEVICE_NUMBERS]
    references = [(buses["parent"] + devices["bus"], buses["bus"]), (links["a"] + links["b"], devices["device"])]
    return [np.fromiter(map(float, cells), float) for cells in numbers], [rows_of(*pair) for pair in references]


def main(devices):
    scenario = load_scenario(f"cloud:{devices}")
    with tempfile.TemporaryDirectory() as folder:
        steps = {
            "generate": lambda: load_scenario(f"cloud:{devices}"),
            "write": lambda: write_scenario(scenario, folder),
            "read": lambda: load_scenario(folder),
            "read with the csv module, unchecked": lambda: with_the_csv_module(Path(folder)),
        }
        for name, step in steps.items():
            times_s = []
            for _ in range(3):
                began_s = time.perf_counter()
                step()
                times_s.append(time.perf_counter() - began_s)
            print(f"{name}: {np.median(times_s):.2f} s")


if __name__ == "__main__":
    main(arguments(__doc__, devices=114_000).devices)
