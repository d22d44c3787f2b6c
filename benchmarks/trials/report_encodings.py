"""Ways to put a run's frames into the report: `python -m benchmarks.trials.report_encodings RECORD`."""

import json
import time
import zlib

import numpy as np
from arguments import arguments

from fairvolt.audit.results.series import read_series
from fairvolt.record.read import Record
from fairvolt.web.report import _film


def changes(counts):
    return np.diff(counts, axis=0, prepend=np.zeros_like(counts[:1]))


def planes(counts):
    return counts.reshape(-1, 1).view(np.uint8).T.tobytes()


WAYS = {
    "integers, deflate 1": lambda counts: zlib.compress(counts.tobytes(), 1),
    "changes, deflate 1 (used)": lambda counts: zlib.compress(changes(counts).tobytes(), 1),
    "changes in byte planes, deflate 1": lambda counts: zlib.compress(planes(changes(counts)), 1),
    "changes, deflate 6": lambda counts: zlib.compress(changes(counts).tobytes(), 6),
}


def main(folder):
    record = Record(folder)
    regions = zip(record.regions(), read_series(folder), strict=True)
    films = [_film((record.folder, region, series, np.arange(0, region.ticks, 10)))[0] for region, series in regions]
    sheets = [
        np.hstack([np.stack([frame.counts[name] for frame in film]) for film in films]) for name in films[0][0].counts
    ]
    began_s = time.perf_counter()
    size = sum(len(json.dumps(sheet.tolist(), separators=(",", ":"))) for sheet in sheets)
    print(f"{'integers as JSON':42}{size / 1e6:6.1f} MB {time.perf_counter() - began_s:5.2f} s")
    for name, encode in WAYS.items():
        began_s = time.perf_counter()
        size = sum(len(encode(sheet)) for sheet in sheets) * 4 / 3  # as base64
        print(f"{name:42}{size / 1e6:6.1f} MB {time.perf_counter() - began_s:5.2f} s")


if __name__ == "__main__":
    main(arguments(__doc__, record=...).record)
