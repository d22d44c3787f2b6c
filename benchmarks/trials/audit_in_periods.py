"""Holds the audit in periods, as a record that rolls has it, against the audit of the same ticks in one piece."""

import argparse
import shutil
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from fairvolt.audit.check import check
from fairvolt.audit.rolling.sealing import seal
from fairvolt.launch.campaign.draw import FAMILIES, draw_case
from fairvolt.launch.campaign.run import HOSTS
from fairvolt.record import layout
from fairvolt.record.read import Record
from fairvolt.record.rolling_write import DetailRecorder
from fairvolt.record.write import finish_record
from fairvolt.simulation.simulate import simulate

_FIGURES = ("recovery_s", "out_of_band_bus_s", "kvarh", "curtailed_kwh", "restarts", "v_min_pu", "v_max_pu")


def differences(seed: int, control: str, duration_s: int, seams_s: list[int]) -> tuple[int, list[str]]:
    with tempfile.TemporaryDirectory() as name:
        out = Path(name)
        whole = simulate(
            replace(draw_case(seed, FAMILIES[seed % len(FAMILIES)]).scenario, duration_s=duration_s),
            out,
            control,
            hosts=HOSTS,
            jobs=1,
        )
        record = Record(out)
        for region in record.regions():
            recorder = DetailRecorder(out, region, time.time)
            for block in record.blocks(region):
                recorder(block)
            recorder.close()
        for table in (layout.DEVICES, layout.SIGNALS):
            shutil.rmtree(out / table)
        finish_record(out, budget_bytes=10**12, grids=1, region_grids=[0] * len(record.regions()), stopped_grids=[0])
        for seam_s in seams_s:
            seal(out, last_tick=10 * seam_s, warns=False)
        parts = check(out, jobs=1)
    found = [f"{key}: {whole[key]} and {parts[key]}" for key in _FIGURES if abs(whole[key] - parts[key]) > 1e-3]
    for key, promise in whole["promises"].items():
        if (one := (promise["state"], promise["counts"])) != (
            other := tuple(parts["promises"][key][each] for each in ("state", "counts"))
        ):
            found.append(f"{key}: {one} and {other}")
    return any(promise["counts"] for promise in whole["promises"].values()), found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int, help="seed of the campaign")
    parser.add_argument("count", type=int)
    parser.add_argument("--control", default="corridor")
    args = parser.parse_args()
    for seed in range(args.first, args.first + args.count):
        broken, found = differences(seed, args.control, 330, [45, 135, 170, 205])
        print(seed, "broken" if broken else "kept", "; ".join(found) or "the same", flush=True)


if __name__ == "__main__":
    main()
