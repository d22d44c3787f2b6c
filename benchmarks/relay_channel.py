"""The office's questions through one box of a shared channel, in virtual time: how long they take, and how much air."""

import os
import sys
from pathlib import Path

import numpy as np
from arguments import arguments

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from rigs.drills.channel import feeder
from rigs.drills.relaying import RelayStreet

from fairvolt.wire.relay.haul import Haul, Piece, Receipt, Subtotal
from fairvolt.wire.relay.relay import name_of

LIMIT_S = 120
# The bytes of the question, whether all answers are alike, and whether it is for one box.
CASES = {"an order": (400, True, False), "status --all": (330, False, False), "one box": (330, False, True)}


def ask(street, entry_box, size_bytes, is_alike, box):
    def answer(at, text):
        if box in (None, at):
            said = b"alike" if is_alike else b"%d" % at
            haul = Haul([Piece(name_of(said), bytes(120))], [Receipt(name_of(said), at, bytes(4))])
            street.relays[at].answer(street.now_s + 0.4, name_of(text), haul, crowd, 14 if is_alike else 140)

    street.on_question, text, crowd = answer, os.urandom(size_bytes), len(street.relays) if box is None else 1
    street.relays[entry_box].ask(street.now_s, text, box)
    haul = street.relays[entry_box].collected(name_of(text))
    took_s = street.run(LIMIT_S, lambda: len(haul.receipts) == crowd and len(haul.pieces) == (1 if is_alike else crowd))
    return took_s, crowd - len(haul.receipts)


def ask_figures(street, entry_box):
    def answer(at, text):
        subtotal = Subtotal(
            0,
            frozenset([at]),
            {0: 1, 1: 1, 8: -412, 11: 437, 14: 380, 15: -120, 16: 90, 23: 2**31},
            {0: 10401, 1: -10401},
        )
        street.relays[at].answer(street.now_s, name_of(text), Haul(subtotals=[subtotal]), len(street.relays), 46)

    street.on_question, text = answer, os.urandom(33)
    street.relays[entry_box].ask(street.now_s, text)
    haul = street.relays[entry_box].collected(name_of(text))
    missing = lambda: len(street.relays) - sum(len(each.boxes) for each in haul.subtotals)  # noqa: E731
    return street.run(LIMIT_S, lambda: not missing()), missing()


if __name__ == "__main__":
    asked = arguments(__doc__, boxes=300, channel="fsk150", first_seed=1, seeds=5, loss_percent=20)
    rows = {name: [] for name in (*CASES, "figures")}
    for seed in range(asked.first_seed, asked.first_seed + asked.seeds):
        street = RelayStreet(feeder(asked.boxes, asked.channel, seed), asked.loss_percent / 100, seed=seed)
        entry_box, one = np.random.default_rng(seed).choice(asked.boxes, 2, replace=False).tolist()
        for name, found in rows.items():
            street.airtime_s[:] = 0
            size_bytes, is_alike, is_for_one = CASES.get(name, (0, 0, 0))
            result = ask(street, entry_box, size_bytes, is_alike, one if is_for_one else None) if size_bytes else None
            result = result or ask_figures(street, entry_box)
            street.run(LIMIT_S, lambda: not any(relay.is_busy for relay in street.relays))  # noqa: B023
            found.append((*result, street.airtime_s.max()))
    print("median and most, of the seconds until the last answer; answers that never came; air at the worst place, s")
    for name, found in rows.items():
        print(f"{name}: " + "; ".join(f"{np.median(each):.3g}, {max(each):.3g}" for each in zip(*found, strict=True)))
