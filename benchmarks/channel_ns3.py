"""The shared channel beside ns-3's lr-wpan: the share of broadcasts that reach each radio in range.

Both get the same places and the same frames at the same times. Ours takes ns-3's rate, headers and timing, and keeps
its own reception and queue. Exits with 1 if ours ever delivers over 0.05 more.
Needs g++ and Debian 12's libns3-dev (3.37).
"""

import subprocess
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np
from arguments import arguments

from fairvolt.radio.access import NO_TOPIC, OFFER
from fairvolt.radio.ether import Ether
from fairvolt.radio.places import Places
from fairvolt.scenario.channels import Channel

FRAME_BYTES, LOSS_AT_1_M_DB, MOST_AHEAD = 99, 20.0, 0.05
O_QPSK = Channel(250, added_bytes=17, slot_s=320e-6, turnaround_s=192e-6)
LAYOUTS = {"all in range": (40, 0.7, 0.7), "street": (80, 8, 0.2), "town": (200, 4, 4)}  # radios, and sides in ranges
LOADS = 0.05, 0.25, 0.5, 1, 2, 4


def built(folder):
    libraries = [f"-lns3-{name}" for name in ("lr-wpan", "spectrum", "propagation", "mobility", "network", "core")]
    program = Path(folder) / "channel_ns3"
    subprocess.run(["g++", "-std=c++17", Path(__file__).with_suffix(".cc"), "-o", program, *libraries], check=True)
    return program


def by_ns3(program, place_m, radio, at_s):
    """The frame and the hearer of each reception."""
    lines = [f"{FRAME_BYTES} {LOSS_AT_1_M_DB} {len(place_m)}", *(f"{each.real} {each.imag}" for each in place_m)]
    lines += [f"{sender} {time_s}" for sender, time_s in zip(radio, at_s, strict=True)]
    printed = subprocess.run(program, input="\n".join(lines), capture_output=True, text=True, check=True).stdout
    return np.array(printed.split(), int).reshape(-1, 2).T


def range_of_ns3_m(program):
    """As far as 99% of a lone radio's frames go."""
    place_m, frames = np.arange(0, 500, 2) + 0j, 300
    _, hearer = by_ns3(program, place_m, [0] * frames, 0.1 * np.arange(1, frames + 1))
    return place_m.real[(np.bincount(hearer, minlength=len(place_m))[1:] < 0.99 * frames).argmax()]


def delivered_by_ours(channel, place_m, radio, at_s, in_range, rng):
    ids = np.arange(len(place_m))
    places, offers = Places(ids, place_m), np.zeros(len(radio), OFFER)
    offers["at_s"], offers["radio"], offers["place"] = at_s, radio, places.of(radio)
    offers["ticket"], offers["dice"] = np.arange(len(radio)), rng.integers(2**63, size=len(radio))
    offers["airtime_s"], offers["topic"] = channel.airtime_s(FRAME_BYTES), NO_TOPIC
    ether, delivered = Ether(channel, places), 0
    for tick in range(int(10 * at_s.max()) + 50):
        due = offers[(10 * at_s).astype(int) == tick]
        outcome = ether.run((tick + 1) / 10, due)
        frame, hearer = in_range[radio[outcome.tickets]].nonzero()
        delivered += outcome.senders.understood(outcome.ended[frame], places.of(hearer)).sum()
    return delivered


def compare(program, frames, rng):
    channel, ahead = replace(O_QPSK, range_m=range_of_ns3_m(program)), []
    print(f"ns-3's range is {channel.range_m:g} m\n{'layout':14}load   ours   ns-3")
    for name, (radios, *sides) in LAYOUTS.items():
        place_m = rng.random((radios, 2)) * sides * channel.range_m @ [1, 1j]
        in_range = (abs(place_m - place_m[:, None]) <= channel.range_m) & ~np.eye(radios, dtype=bool)
        for load in LOADS:
            duration_s = frames * channel.airtime_s(FRAME_BYTES) * (in_range.mean() + 1 / radios) / load
            radio, at_s = rng.integers(radios, size=frames), 1 + np.sort(rng.random(frames)) * duration_s
            frame, hearer = by_ns3(program, place_m, radio, at_s)
            theirs = in_range[radio[frame], hearer].sum() / in_range[radio].sum()
            ours = delivered_by_ours(channel, place_m, radio, at_s, in_range, rng) / in_range[radio].sum()
            print(f"{name:14}{load:4.0%}  {ours:.3f}  {theirs:.3f}", flush=True)
            ahead.append(ours - theirs)
    print(f"ours less ns-3's: {min(ahead):+.3f} to {max(ahead):+.3f}")
    return max(ahead)


if __name__ == "__main__":
    asked = arguments(__doc__, frames=4000, seed=1)
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(int(compare(built(scratch), asked.frames, np.random.default_rng(asked.seed)) > MOST_AHEAD))
