"""One shared channel, against theory and against a plain event loop."""

import heapq
from dataclasses import replace

import numpy as np
import pytest

from fairvolt import chance
from fairvolt.radio.access import NO_TOPIC, OFFER, Access
from fairvolt.radio.ether import Ether
from fairvolt.radio.places import Places
from fairvolt.radio.reception import Reception
from fairvolt.scenario.channels import CHANNELS, Channel

FRAME_S = 0.01
ONE_TRY = Channel(150, range_m=1000, sensing_s=0, backoff_slots=(1,))


def placed(place_m):
    return Places(np.arange(len(place_m)), np.array(place_m, complex))


def offered(places, radio, at_s, airtime_s=FRAME_S):
    offers = np.zeros(len(radio), OFFER)
    offers["at_s"], offers["radio"], offers["place"] = at_s, radio, places.of(np.array(radio))
    offers["ticket"], offers["airtime_s"], offers["topic"] = np.arange(len(radio)), airtime_s, NO_TOPIC
    offers["dice"] = chance.keys(1, "test", offers["ticket"])
    return offers


def by_tick(offers, spare_ticks=30):
    ticks = (offers["at_s"] * 10).astype(int)
    return [((tick + 1) / 10, offers[ticks == tick]) for tick in range(ticks.max() + spare_ticks)]


def heard_by_the_first(channel, place_m, radio, at_s):
    places = placed(place_m)
    ether, (hearer,), heard = Ether(channel, places), places.of(np.array([0])), []
    for until_s, due in by_tick(offered(places, radio, at_s)):
        outcome = ether.run(until_s, due)
        heard += outcome.tickets[
            outcome.senders.understood(outcome.ended, np.full(len(outcome.ended), hearer))
        ].tolist()
    return heard


def poisson(load, frames=4000):
    return np.sort(np.random.default_rng(1).random(frames)) * frames * FRAME_S / load


@pytest.mark.parametrize("load", [0.2, 0.5, 1.0])
def test_radios_that_cannot_hear_each_other_get_what_aloha_gives(load):
    at_s, ring_m = poisson(load), 2000 * np.exp(2j * np.pi * np.arange(12) / 12)
    heard = heard_by_the_first(ONE_TRY, [0, *ring_m], np.random.default_rng(2).integers(1, 13, len(at_s)), at_s)
    assert len(heard) / len(at_s) == pytest.approx(np.exp(-2 * load * 11 / 12), abs=0.02)


@pytest.mark.parametrize(("load", "deaf_share"), [(0.5, 0.03), (3, 0.03), (1, 0.1), (5, 0.1), (1, 0.5)])
def test_radios_in_range_get_what_kleinrock_and_tobagi_give_for_csma(load, deaf_share):
    at_s, channel = poisson(load), replace(ONE_TRY, turnaround_s=deaf_share * FRAME_S)
    heard = heard_by_the_first(channel, [0] + [100] * len(at_s), 1 + np.arange(len(at_s)), at_s)
    alone = np.exp(-deaf_share * load)
    assert len(heard) / len(at_s) == pytest.approx(alone / (load * (1 + 2 * deaf_share) + alone), abs=0.02)


@pytest.mark.parametrize(
    ("senders_m", "heard"),
    [
        ((-400, 400), [0]),  # the second senses the first, and has no other try
        ((-900, 900), []),  # hidden from each other
        ((-300, 900), [0]),  # capture
        ((-900, 300), [1]),
        ((-900, 1500), []),  # one that is out of range still disturbs
        ((-900, 2600), [0]),
    ],
)
def test_two_frames_that_overlap(senders_m, heard):
    assert heard_by_the_first(ONE_TRY, [0, *senders_m], [1, 2], [0.095, 0.101]) == heard


def test_a_radio_hears_nothing_while_it_sends():
    assert heard_by_the_first(ONE_TRY, [0, 0], [1], [0.01]) == [0]
    assert heard_by_the_first(ONE_TRY, [0, 0], [1, 0], [0.01, 0.0101]) == []


def test_a_queue_sends_in_order_and_drops_what_does_not_fit():
    assert heard_by_the_first(CHANNELS["fsk150"], [0, 100], [1] * 20, [0.01] * 20) == list(range(16))


def busy_town(channel, sides_m=(9000, 2000j)):
    """Its places, offers of many lengths, and what was sent."""
    rng = np.random.default_rng(3)
    places, at_s = placed(rng.random((60, 2)) @ sides_m), np.sort(rng.random(1200)) * 1.5
    offers = offered(places, rng.integers(60, size=1200), at_s, channel.airtime_s(rng.integers(9, 100, 1200)))
    access = Access(channel, places)
    return places, offers, np.concatenate([access.run(due, until_s)[0] for until_s, due in by_tick(offers, 200)])


def one_by_one(channel, places, offers):
    """Each ticket's start, with no arrays and no steps."""
    queues = {radio: list(offers[offers["radio"] == radio]) for radio in set(offers["radio"].tolist())}
    events, sent = [], {}

    def wait(radio, from_s, tries):
        luck = chance.uniform(np.array([queues[radio][0]["dice"]]), 1 + tries)[0]
        wait_s = int(luck * channel.backoff_slots[tries]) * channel.slot_s + channel.sensing_s
        heapq.heappush(events, (from_s + wait_s, radio, tries + 1))

    for radio, queue in queues.items():
        wait(radio, queue[0]["at_s"], 0)
    while events:
        now_s, radio, tries = heapq.heappop(events)
        here_m = complex(places.at_m[queues[radio][0]["place"]])
        busy = any(start <= now_s < end and abs(at - here_m) <= channel.range_m for start, end, at in sent.values())
        if busy and tries < len(channel.backoff_slots):
            wait(radio, now_s, tries)
            continue
        frame = queues[radio].pop(0)
        if not busy:
            start_s = now_s + channel.turnaround_s
            now_s = start_s + frame["airtime_s"]
            sent[frame["ticket"]] = start_s, now_s, here_m
        if queues[radio]:
            wait(radio, max(now_s, queues[radio][0]["at_s"]), 0)
    return {ticket: start_s for ticket, (start_s, *_) in sent.items()}


@pytest.mark.parametrize("name", ["fsk150", "fsk50", "halow"])
def test_steps_and_ticks_change_no_start(name):
    channel = replace(CHANNELS[name], queue_frames=1000)
    places, offers, sent = busy_town(channel)
    assert dict(zip(sent["ticket"], sent["start_s"], strict=True)) == pytest.approx(one_by_one(channel, places, offers))


@pytest.mark.parametrize("sides_m", [(9000, 2000j), (-9000, 9000j)])
def test_reception_counts_every_overlap_within_reach(sides_m):
    channel = CHANNELS["halow"]
    places, _, sent = busy_town(channel, sides_m)
    away = np.maximum(abs(places.at_m[sent["place"], None] - places.at_m) / channel.range_m, 0.01)
    power = away**-3.5 * (away <= 2.5)
    overlap = (sent["start_s"] < sent["end_s"][:, None]) & (sent["end_s"] > sent["start_s"][:, None])
    clear = power >= 10 * ((overlap & ~np.eye(len(sent), dtype=bool)) @ power + 0.05)
    understood = Reception(channel, places).of(sent).understood(*np.nonzero(away <= 1))
    assert 0.1 < understood.mean() < 0.9
    assert (understood == clear[away <= 1]).all()


def test_wisun_sends_only_in_its_openings():
    *_, sent = busy_town(CHANNELS["wisun150"])
    assert len(sent) > 500
    assert (sent["end_s"] - sent["start_s"] // 1.02 * 1.02).max() == pytest.approx(0.2525, abs=0.0025)
