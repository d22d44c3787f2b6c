"""The medium as its users see it: numbered frames go in, and what comes out is counted."""

from itertools import pairwise

import numpy as np
import pytest

from fairvolt.control.frames import MAIL_BODY_LIMIT_BYTES, Mail
from fairvolt.control.rule import FRAME_HEADER
from fairvolt.control.settings import NOBODY
from fairvolt.radio.direct import DirectRadio
from fairvolt.radio.links import LinkStates
from fairvolt.radio.medium import IN_FLIGHT_PER_LINK, SKEW_LIMIT_TICKS, Medium, RadioEvent
from fairvolt.scenario.model import RadioSettings
from fairvolt.signals import REPORT

FRAME = np.dtype([*FRAME_HEADER, ("tick", "<u4")])
PERFECT = RadioSettings(loss=0, duplicate=0, delay_ms=(0, 0))
HARSH = RadioSettings(loss=0.3, burst_s=0.5, duplicate=0.2, delay_ms=(20, 900), churn_per_min=0.3)
EVERYONE = int(NOBODY)


def ring(count):
    ids = np.arange(count, dtype=np.uint32)
    return ids, np.sort((ids[:, None] + np.array([-1, 1])) % count).astype(np.uint32)


def medium(count=4, radio=PERFECT, events=(), seed=1, rows=slice(None)):
    ids, neighbors = ring(count)
    return Medium(ids[rows], neighbors[rows], radio, events, seed, FRAME)


def frames_from(senders, tick=0, to=NOBODY, zone=0):
    frames = np.zeros(len(senders), FRAME)
    frames["sender"], frames["to"], frames["tick"], frames["zone"] = senders, to, tick, zone
    return frames


def deliver(air, tick):
    return air.deliver(tick, np.ones(len(air.log.messages), bool))


def chatter(air, count, ticks, first_tick=0, quiet_ticks=0):
    """Everyone broadcasts every tick. Returns a row (sent tick, heard tick, sender, row) for each delivery."""
    heard = []
    for tick in range(first_tick, ticks + quiet_ticks):
        got = deliver(air, tick)
        rows, frames = got.rows, got.frames
        heard.append(np.column_stack([frames["tick"], np.full(len(rows), tick), frames["sender"], rows]))
        if tick < ticks:
            air.arrive(tick, frames_from(range(count), tick))
    return np.concatenate(heard).astype(int)


def copies(radio, count=200, ticks=500, events=()):
    """How many copies of each tick's message each (sender, direction) delivered."""
    sent, _, sender, row = chatter(medium(count, radio, events), count, ticks, quiet_ticks=10).T
    table = np.zeros((ticks, count, 2), int)
    np.add.at(table, (sent, sender, ((row - sender) % count == 1).astype(int)), 1)
    return table


def outages(lost):
    edges = np.diff(lost.reshape(len(lost), -1).T.astype(int), prepend=0, append=0).ravel()
    return np.flatnonzero(edges < 0) - np.flatnonzero(edges > 0)


def links_heard(heard, tick):
    return {(sender, row) for _, heard_tick, sender, row in heard.tolist() if heard_tick == tick}


def test_loss_and_duplicates_have_their_rates():
    table = copies(RadioSettings())
    assert (table == 0).mean() == pytest.approx(0.2, abs=0.003)
    assert (table[table > 0] == 2).mean() == pytest.approx(0.05, abs=0.002)
    assert table.max() == 2


def test_losses_are_independent_over_time_and_between_links():
    lost = copies(RadioSettings()) == 0
    next_tick, same_sender = (lost[1:], lost[:-1]), (lost[..., 0], lost[..., 1])
    other_way = lost[:, :-1, 1], lost[:, 1:, 0]
    for first, second in next_tick, same_sender, other_way:
        assert abs(np.corrcoef(first.ravel(), second.ravel())[0, 1]) < 0.01


@pytest.mark.parametrize(("loss", "burst_s"), [(0.2, 1.0), (0.4, 3.0)])
def test_bursts_keep_the_mean_loss_and_have_their_mean_length(loss, burst_s):
    lost = copies(RadioSettings(loss=loss, burst_s=burst_s), count=400, ticks=2000) == 0
    lengths_s = outages(lost) / 10
    assert lost.mean() == pytest.approx(loss, abs=0.01)
    assert lengths_s.mean() == pytest.approx(burst_s, rel=0.05)
    assert (lengths_s > 3 * burst_s).mean() == pytest.approx(np.exp(-3), abs=0.02)  # as heavy a tail as a Markov chain


@pytest.mark.parametrize(
    ("delay_ms", "shares"),
    [((20, 400), [0, 8 / 38, 10 / 38, 10 / 38, 10 / 38]), ((400, 400), [0, 0, 0, 0, 1]), ((0, 0), [0, 1])],
)
def test_delay_is_uniform_and_rounds_up_to_ticks(delay_ms, shares):
    sent, heard, _, _ = chatter(medium(200, RadioSettings(delay_ms=delay_ms)), 200, 300, quiet_ticks=10).T
    assert np.bincount(heard - sent) / len(sent) == pytest.approx(shares, abs=0.005)


def test_a_radio_event_changes_only_the_links_that_touch_its_devices():
    event = RadioEvent(100, "radio", np.arange(100), {"loss": 0.6, "duplicate": 1.0})
    table = copies(PERFECT, events=[event])
    assert (table[:100] == 1).all() and (table[:, 101:199] == 1).all()
    assert set(np.unique(table[100:, :100])) == {0, 2}
    assert (table[100:, :100] == 0).mean() == pytest.approx(0.6, abs=0.01)
    assert (table[100:, 100, 0] == 0).any()  # toward a selected device


@pytest.mark.parametrize(
    ("events", "cut"),
    [
        ([("partition", [0, 1], {})], {(1, 2), (2, 1), (0, 5), (5, 0)}),
        ([("partition", [0, 1], {"one_way": True})], {(1, 2), (0, 5)}),
        (
            [("partition", [0, 1], {"one_way": True}), ("partition", [1, 2], {"one_way": True})],
            {(1, 2), (0, 5), (1, 0), (2, 3)},
        ),
        ([("silence", [0, 1], {})], {(1, 2), (2, 1), (0, 5), (5, 0), (0, 1), (1, 0)}),
        ([("partition", [], {}), ("crash", [0], {})], set()),
    ],
)
def test_cuts_act_at_once_and_heal(events, cut):
    events = [RadioEvent(5, kind, np.array(ids, np.uint32), fields) for kind, ids, fields in events]
    heard = chatter(medium(6, PERFECT, [*events, RadioEvent(10, "heal")]), 6, 15)
    everything = links_heard(heard, 4)
    assert len(everything) == 12
    assert all(links_heard(heard, tick) == everything - cut for tick in range(5, 11))
    assert links_heard(heard, 11) == everything


def test_an_event_added_live_acts_like_one_known_from_the_start():
    event = RadioEvent(20, "silence", np.array([3]))
    live = medium(10, HARSH)
    before = chatter(live, 10, 20)
    live.add(event)
    heard = np.concatenate([before, chatter(live, 10, 60, first_tick=20)])
    assert np.array_equal(heard, chatter(medium(10, HARSH, [event]), 10, 60))


def test_churn_takes_its_share_of_links_down_both_ways_for_30_s():
    ids = np.arange(5000)
    states = LinkStates(np.r_[ids, ids + 1], np.r_[ids + 1, ids], RadioSettings(churn_per_min=0.1), [], 1)
    down = ~np.array([states.up(tick) for tick in range(3000)])
    assert np.array_equal(down[:, :5000], down[:, 5000:])
    assert down.mean() == pytest.approx(0.05, abs=0.004)
    assert (down[1:] & ~down[:-1]).sum() / 10_000 / 5 == pytest.approx(0.1, abs=0.01)
    whole = outages(down[:, ~down[0] & ~down[-1]])
    assert len(whole) and (whole % 300 == 0).all() and np.median(whole) == 300


def test_link_states_depend_on_the_tick_and_not_on_what_was_asked_before():
    ids = np.arange(300)
    events = [
        RadioEvent(50, "partition", ids[::7]),
        RadioEvent(120, "radio", ids[:90], {"churn_per_min": 1.0}),
        RadioEvent(200, "heal"),
        RadioEvent(300, "radio", ids[200:], {"loss": 1.0}),
    ]
    stepped, jumping = (LinkStates(ids, ids + 1, HARSH, events, 1) for _ in range(2))
    history = [stepped.up(tick) for tick in range(700)]
    for tick in np.cumsum(np.random.default_rng(1).choice([-150, -7, -1, 0, 1, 9, 170], 300)) % 700:
        assert np.array_equal(jumping.up(int(tick)), history[tick])
    assert not history[300][199:].any()
    assert all((a is b) == np.array_equal(a, b) for a, b in pairwise(history))


def test_deliveries_do_not_depend_on_how_rows_are_split_or_when_a_host_started():
    events = [RadioEvent(30, "partition", np.arange(5)), RadioEvent(40, "radio", np.arange(9), {"burst_s": 0})]
    whole = chatter(medium(12, HARSH, events), 12, 100)
    for host in range(3):
        share = chatter(medium(12, HARSH, events, rows=slice(host, None, 3)), 12, 100, first_tick=25 * host)
        share[:, 3] = share[:, 3] * 3 + host
        expected = whole[(whole[:, 3] % 3 == host) & (whole[:, 0] >= 25 * host)]
        assert len(share) and sorted(share.tolist()) == sorted(expected.tolist())


def test_the_seed_decides_the_fates():
    first, again, other = (chatter(medium(10, HARSH, seed=seed), 10, 30) for seed in (1, 1, 2))
    assert np.array_equal(first, again) and not np.array_equal(first, other)


def test_an_addressed_frame_crosses_one_link_and_only_to_a_listener():
    air = medium()
    air.arrive(0, frames_from([0, 0, 0], to=[1, 2, 3]))
    delivery = air.deliver(1, np.array([True, True, True, False]))
    assert delivery.rows.tolist() == [1] and delivery.hearing.tolist() == [False, True, False, False]
    assert air.dropped == {"stranger": 1}
    assert not len(deliver(air, 2).rows)


def test_mail_and_frames_of_several_zones_have_fates_of_their_own():
    air, letters, zones = medium(radio=RadioSettings(duplicate=0)), [], []
    air.arrive(0, frames_from([0] * 900, to=1, zone=range(900)))
    air.arrive(1, frames_from([]), [Mail(2, EVERYONE, str(number).encode()) for number in range(100)])
    for tick in range(1, 7):
        delivery = deliver(air, tick)
        letters += delivery.mail
        zones += delivery.frames["zone"].tolist()
    assert len(zones) == pytest.approx(720, abs=40)
    assert len(letters) == pytest.approx(160, abs=18) and {row for row, _ in letters} == {1, 3}


def test_mail_obeys_cuts_and_the_size_limit():
    air = medium(events=[RadioEvent(0, "silence", np.array([1]))])
    long = Mail(0, 3, bytes(MAIL_BODY_LIMIT_BYTES + 1))
    air.arrive(0, frames_from([]), [Mail(0, EVERYONE, b"hello"), long])
    delivery = deliver(air, 1)
    assert delivery.mail == [(3, Mail(0, EVERYONE, b"hello"))] and delivery.hearing[3]
    assert air.dropped == {"oversize": 1}
    with pytest.raises(ValueError, match="90 bytes"):
        air.log.count(np.empty(0, int), frames_from([]), [long])


def test_the_log_counts_a_message_for_each_link_and_the_ticks_of_silence():
    air, reports = medium(), np.zeros(4, REPORT)
    deliver(air, 900)
    air.arrive(902, frames_from([0], to=1))
    deliver(air, 903)
    deliver(air, 905)
    air.log.restart(np.array([3]))
    air.log.begin_tick(905)
    air.log.count(np.array([0, 0]), frames_from([0, 0], to=[NOBODY, 1]), [Mail(2, EVERYONE, b"abc")])
    air.log.fill(reports)
    assert reports["silent_ticks"].tolist() == [5, 2, 5, 0]
    assert reports["messages"].tolist() == [3, 0, 2, 0]
    assert reports["transmissions"].tolist() == [2, 0, 1, 0]
    assert reports["sent_bytes"].tolist() == [2 * FRAME.itemsize, 0, 12, 0]
    deliver(air, 10**6)
    air.log.fill(reports)
    assert not reports["messages"].any() and (reports["silent_ticks"] == 65535).all()


def test_traffic_from_a_host_that_is_ahead_waits_and_from_one_behind_comes_at_once():
    air = medium()
    deliver(air, 100)
    air.arrive(102, frames_from([0], tick=102, to=1))
    air.arrive(90, frames_from([0], tick=90, to=1))
    assert [deliver(air, tick).frames["tick"].tolist() for tick in range(101, 105)] == [[90], [], [102], []]


@pytest.mark.parametrize("started", [True, False])
def test_absurd_ticks_are_dropped(started):
    air = medium()
    if started:
        deliver(air, 1000)
    for sent_tick in -1, 0, 999 - SKEW_LIMIT_TICKS, 1002 + SKEW_LIMIT_TICKS, 2**32 - 1, 2**70:
        air.arrive(sent_tick, frames_from([0]))
    assert not any(len(deliver(air, tick).rows) for tick in range(1001, 1100))
    assert air.dropped == {"tick": 6}


def test_queues_are_bounded_and_recover():
    air = medium(radio=RadioSettings(loss=0, duplicate=0, delay_ms=(10_000, 10_000)))
    for tick in range(50):
        deliver(air, tick)
        for _ in range(100):
            air.arrive(tick, frames_from([0] * 100))
    delivered = sum(len(deliver(air, tick).rows) for tick in range(50, 200))
    assert 0 < delivered <= (8 + 64) * IN_FLIGHT_PER_LINK and air.dropped["overflow"]
    air.arrive(199, frames_from([0]))
    assert sum(len(deliver(air, tick).rows) for tick in range(200, 300)) == 2


def test_a_new_device_gains_links_while_frames_are_in_flight():
    ids, neighbors = np.array([1, 5], np.uint32), np.array([[5], [1]], np.uint32)
    air = Medium(ids, neighbors, RadioSettings(loss=0, duplicate=0, delay_ms=(300, 300)), [], 1, FRAME)
    deliver(air, 0)
    air.arrive(0, frames_from([1]))
    deliver(air, 1)
    air.relink(np.array([0, 1, 5], np.uint32), np.array([[1, NOBODY], [0, 5], [1, NOBODY]], np.uint32))
    assert air.log.silent_ticks.tolist() == [0, 1, 1]
    air.arrive(1, frames_from([0]))
    assert [deliver(air, tick).rows.tolist() for tick in (2, 3, 4)] == [[], [2], [1]]


def test_a_batch_without_links_hears_nothing():
    air = Medium(np.array([7], np.uint32), np.empty((1, 0), np.uint32), HARSH, [], 1, FRAME)
    air.log.count(np.array([0]), frames_from([7]))
    air.arrive(0, frames_from([7, 8]))
    assert not deliver(air, 1).hearing.any() and air.dropped == {"stranger": 2}


def test_the_direct_radio_delivers_what_a_perfect_medium_does():
    rng, ids = np.random.default_rng(1), np.arange(0, 20, 2, dtype=np.uint32)
    neighbors = np.sort(np.array([rng.choice(20, 4, replace=False) for _ in ids], np.uint32), axis=1)
    neighbors[::3, -1] = NOBODY
    perfect = RadioSettings(loss=0, duplicate=0, delay_ms=(1, 1))
    radios, listening = (Medium(ids, neighbors, perfect, [], 1, FRAME), DirectRadio(ids, neighbors, FRAME)), ids != 4
    for tick in range(20):
        frames = frames_from(rng.integers(0, 22, 6), to=rng.choice([NOBODY, NOBODY, *ids], 6))
        mail = [Mail(int(rng.integers(20)), int(rng.choice([NOBODY, 2])), b"x")]
        heard = []
        for radio in radios:
            radio.arrive(tick, frames, mail)
            got = radio.deliver(tick + 1, listening)
            copies = sorted(zip(got.rows.tolist(), got.frames[["sender", "to"]].tolist(), strict=True))
            heard.append((copies, got.mail, got.hearing.tolist(), radio.log.silent_ticks.tolist()))
        assert heard[0] == heard[1]
    assert not radios[1].log.silent_ticks.all()


@pytest.mark.parametrize("ids", [[5, 6, 7, 8], [5, 9, 1000, 1001, 1002], [1, 2, 3, 70_000, 2**31, 2**32 - 70_000]])
def test_frames_find_their_links_however_the_ids_lie(ids):
    ids = np.array(ids, np.uint32)
    air = Medium(ids, np.roll(ids, 1)[:, None], PERFECT, (), 1, FRAME)
    strangers = np.setdiff1d(np.r_[0, ids - 1, ids + 1, 2**32 - 2].astype(np.uint32), ids)
    air.arrive(0, frames_from(np.r_[strangers, ids[::-1]]))
    heard = deliver(air, 1)
    assert sorted(zip(heard.rows.tolist(), heard.sent["sender"][heard.index].tolist(), strict=True)) == [
        *enumerate(np.roll(ids, 1).tolist())
    ]
    assert air.dropped == {"stranger": len(strangers)}
