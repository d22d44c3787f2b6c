"""How far a run in parts is from the serial run.

python -m benchmarks.trials.day_parts SERIAL_RECORD PARTS_RECORD
"""

import argparse

import pandas as pd

import fairvolt

FIGURES = [
    "recovery_s",
    "out_of_band_bus_s",
    "v_min_pu",
    "v_max_pu",
    "fair_share",
    "kvarh",
    "battery_kwh",
    "curtailed_kwh",
    "tap_operations",
    "losses_kwh",
    "messages_mean_per_s",
    "wall_s",
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", nargs=2)
    serial, parts = runs = [fairvolt.Run(folder) for folder in parser.parse_args().records]
    table = pd.DataFrame([{name: run.summary.get(name) for name in FIGURES} for run in runs], ["serial", "parts"]).T
    table = table.astype(float)
    print(table.assign(ratio=table.parts / table.serial).to_string(float_format="{:,.4f}".format))
    print(pd.DataFrame({"serial": serial.promises().state, "parts": parts.promises().state}).T.to_string())
    charge = (serial.zones().soc_mean - parts.zones().soc_mean).abs()
    print(f"a zone's mean charge differs by {charge.mean():.2%} on average and {charge.max():.2%} at most")
    lost = [(run.accounts().curtailed_kwh / run.accounts().sun_kwh).fillna(0) for run in runs]
    print(f"anyone's share of sun lost differs by {(lost[0] - lost[1]).abs().max():.2%} at most")
    print(parts.summary["parts"])


if __name__ == "__main__":
    main()
