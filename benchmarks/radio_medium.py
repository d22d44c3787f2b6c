"""Time the radio model for one tick, by batch size and traffic: python benchmarks/radio_medium.py"""

import time

import numpy as np
from arguments import arguments

from fairvolt.control.rule import FRAME_HEADER
from fairvolt.control.settings import NOBODY
from fairvolt.radio.medium import Medium
from fairvolt.scenario.model import RadioSettings
from fairvolt.signals import REPORT

FRAME = np.dtype([*FRAME_HEADER, ("payload", "<f4", 12)])
PLAIN, FADING = RadioSettings(), RadioSettings(burst_s=1.0, churn_per_min=0.02)


def time_tick(rows: int, senders: int, radio: RadioSettings, ticks: int = 300) -> str:
    ids = np.arange(rows, dtype=np.uint32)
    neighbors = np.sort((ids[:, None] + np.array([-4, -3, -2, -1, 1, 2, 3, 4])) % rows).astype(np.uint32)
    medium = Medium(ids, neighbors, radio, [], 1, FRAME)
    listening, reports, rng = np.ones(rows, bool), np.zeros(rows, REPORT), np.random.default_rng(1)
    spent_s, deliveries = [], 0
    for tick in range(ticks):
        sending = np.sort(rng.choice(rows, senders, replace=False))
        frames = np.zeros(senders, FRAME)
        frames["sender"], frames["to"] = sending, NOBODY
        start_s = time.perf_counter()
        deliveries += len(medium.deliver(tick, listening).rows)
        medium.log.count(sending, frames)
        medium.log.fill(reports)
        medium.arrive(tick, frames)
        spent_s.append(time.perf_counter() - start_s)
    return f"{rows:6} rows {deliveries // ticks:7} deliveries {np.median(spent_s) * 1000:7.3f} ms"


if __name__ == "__main__":
    arguments(__doc__)
    for rows, senders in (12, 0), (12, 1), (11_400, 0), (11_400, 600), (11_400, 11_400), (15_000, 15_000):
        print(time_tick(rows, senders, PLAIN), "| bursts and churn:", time_tick(rows, senders, FADING))
