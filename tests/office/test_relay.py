"""The relays of many boxes on a shared channel, in virtual time."""

import random

import pytest
from rigs.drills.channel import feeder
from rigs.drills.relaying import RelayStreet

from fairvolt.wire.relay.haul import Haul, Piece, Receipt, Subtotal
from fairvolt.wire.relay.packets import Packet, Way
from fairvolt.wire.relay.relay import Relay, name_of

BOXES = 120


def ask(street, text, haul_of, box=None):
    def answer(at, asked):
        if box in (None, at):
            street.relays[at].answer(street.now_s, name_of(asked), haul_of(at), BOXES if box is None else 1, 20)

    street.on_question, street.airtime_s[:] = answer, 0
    street.relays[0].ask(street.now_s, text, box)
    street.run(1)
    street.run(100, lambda: not any(relay.is_busy for at, relay in enumerate(street.relays) if at not in street.dead))
    return street.relays[0].collected(name_of(text))


def receipt(box):
    return Haul([Piece(b"same", bytes(100))], [Receipt(b"same", box, bytes(4))])


@pytest.mark.parametrize("seed", [1, 2])
def test_all_answer_once_and_a_single_box_is_then_asked_without_a_flood(seed):
    street = RelayStreet(feeder(BOXES, seed=seed), seed=seed)
    haul = ask(street, bytes(1500), receipt)
    assert (sorted(each.box for each in haul.receipts), len(haul.pieces)) == ([*range(BOXES)], 1)
    for_all_s = street.airtime_s.sum()
    assert [each.box for each in ask(street, bytes(300), receipt, box=70).receipts] == [70]
    assert street.airtime_s.sum() < for_all_s / 5
    street.dead = {street.relays[0]._routes[70]} - {70}
    assert [each.box for each in ask(street, bytes(301), receipt, box=70).receipts] == [70]


def test_figures_count_each_box_once_whatever_is_repeated():
    street = RelayStreet(feeder(BOXES), loss=0.35)
    haul = ask(street, b"F", lambda box: Haul(subtotals=[Subtotal(box % 2, frozenset([box]), {0: box}, {0: -box})]))
    assert sorted(haul.subtotals) == [
        Subtotal(zone, frozenset(boxes := range(zone, BOXES, 2)), {0: sum(boxes)}, {0: -zone}) for zone in (0, 1)
    ]


def test_any_packet_is_taken_or_refused():
    dice, relay = random.Random(1), Relay(0, random.Random(1))
    relay.ask(0, b"F")
    whole = Haul(*vars(receipt(1)).values())
    whole.subtotals.append(Subtotal(0, frozenset([1, 300]), {0: -70_000}, {}))
    body = whole.take()
    for at in range(3000):
        damaged = bytes(dice.randrange(256) if dice.random() < 0.05 else byte for byte in body[: dice.randrange(200)])
        name = dice.choice([name_of(b"F"), dice.randbytes(4)])
        packet = Packet(dice.choice([*Way, 9]), dice.choice([0, 0xFFFF]), at % 256, name, dice.randrange(256), damaged)
        try:
            relay.hear(at / 10, dice.randrange(1, 5), packet.encode()[: dice.choice([3, 999])])
        except ValueError:
            continue
        relay.answer(at / 10, name, Haul(subtotals=[Subtotal(0, frozenset([0]), {}, {})]), 1, 1)
        assert all(each.encode() for each in relay.step(at / 10))
