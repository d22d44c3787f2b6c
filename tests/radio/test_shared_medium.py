"""Frames and mail on a shared channel, in one batch and over several hosts."""

from dataclasses import replace

import numpy as np
import pytest

from fairvolt.cluster.prepare import prepare
from fairvolt.commissioning.commission import commission
from fairvolt.control.frames import Mail
from fairvolt.control.rule import FRAME_HEADER
from fairvolt.control.settings import NOBODY
from fairvolt.host.routes import Routes
from fairvolt.host.share import read_share
from fairvolt.radio.framing import PLAIN, Framing
from fairvolt.radio.links import PLACES, RadioEvent, radio_events
from fairvolt.radio.shared_medium import SharedMedium
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import RadioSettings

FRAME = np.dtype([*FRAME_HEADER, ("tick", "<u4"), ("rest", "V86")])
CLEAN = RadioSettings(loss=0, channel="fsk150")


def ring(count):
    ids = np.arange(count, dtype=np.uint32)
    return ids, np.sort((ids[:, None] + np.array([-1, 1])) % count).astype(np.uint32)


def street(count, radio=CLEAN, framing=PLAIN, apart_m=5, events=()):
    """Each radio is linked to the next."""
    ids, neighbors = ring(count)
    survey = RadioEvent(0, "radio", ids, {PLACES: [[apart_m * row, 0] for row in range(count)]})
    return SharedMedium(ids, neighbors, radio, [survey, *events], 1, FRAME, framing)


def frames_from(senders, tick):
    frames = np.zeros(len(senders), FRAME)
    frames["sender"], frames["to"], frames["tick"] = senders, NOBODY, tick
    return frames


def deliver(air, tick):
    return air.deliver(tick, np.ones(len(air.log.messages), bool))


def chatter(air, senders, ticks=50, quiet_ticks=0, mail=()):
    """A row (sent tick, heard tick, sender, row) for each delivery."""
    heard = []
    for tick in range(ticks + quiet_ticks):
        got = deliver(air, tick)
        rows, frames = got.rows, got.frames
        heard.append(np.column_stack([frames["tick"], np.full(len(rows), tick), frames["sender"], rows]))
        if tick < ticks:
            air.arrive(tick, frames_from(senders, tick), mail)
    return np.concatenate(heard)


@pytest.mark.parametrize("name", ["fsk150", "fsk50", "halow", "wisun150"])
def test_an_idle_channel_delivers_once_after_its_own_delay(name):
    radio, delays = replace(CLEAN, channel=name, delay_ms=(3000, 3000), duplicate=1), []
    air = street(3, radio, apart_m=9000)  # a listed link works however long it is
    for tick in range(23 * 100):
        delays += (tick - deliver(air, tick).frames["tick"]).tolist()
        air.arrive(tick, frames_from([0] * (tick % 23 == 0), tick))
    assert len(delays) == 200
    assert 100 * np.mean(delays) - 50 == pytest.approx(np.mean(radio.idle_delay_ms), rel=0.15)


def test_loss_and_cuts_stay_on_top():
    cut = RadioEvent(0, "silence", np.array([1], np.uint32))
    heard = chatter(street(4, replace(CLEAN, loss=0.3), events=[cut]), [0], 500)
    assert set(heard[:, 3]) == {3}
    assert len(heard) == pytest.approx(350, abs=30)


def test_mail_takes_air_from_frames():
    letters = [Mail(sender, sender + 1, bytes(90)) for sender in range(10, 50)]
    assert len(chatter(street(60), [0], mail=letters)) < 0.5 * len(chatter(street(60), [0]))


def test_shorter_frames_fit_where_whole_ones_do_not():
    packed = street(24, framing=Framing(lambda frames: 10 + frames["sender"]))
    assert len(chatter(packed, range(24))) > 1.25 * len(chatter(street(24), range(24)))
    packed.log.count(np.array([0, 5]), frames_from([0, 5], 0))
    assert packed.log.sent_bytes[[0, 5]].tolist() == [10, 15]


def test_everyone_in_range_overhears_a_frame_but_not_mail():
    air = street(20, framing=Framing(overheard=True), apart_m=400)
    air.arrive(0, frames_from([10], 0), [Mail(10, int(NOBODY), b"record")])
    rows, _, _, mail, *_ = deliver(air, 3)
    assert sorted(rows) == [7, 8, 9, 11, 12, 13]
    assert [row for row, _ in mail] == [9, 11]


def test_a_newer_frame_takes_the_place_of_a_waiting_one():
    radio = replace(CLEAN, channel="wisun150")
    queued, latest = (chatter(street(3, radio, Framing(latest_only=on)), [0], 60, 30) for on in (False, True))
    assert len(queued) == 120 > 3 * len(latest)
    assert latest[-1, 0] == 59
    assert np.diff(latest[latest[:, 0] < 59, :2]).max() <= 2 < 7 <= np.diff(queued[:, :2]).max()


def test_congestion_is_no_silence_in_the_log_but_a_cut_is():
    air = street(200, apart_m=0, events=[RadioEvent(0, "silence", np.array([7], np.uint32))])
    heard = chatter(air, range(200), 40)
    assert len(set(heard[heard[:, 1] >= 20, 3])) < 100
    assert air.log.silent_ticks.tolist() == [0] * 7 + [39] + [0] * 192


def test_an_installed_radio_is_heard_and_takes_air_also_where_it_has_no_link():
    air = street(3)
    air.relink(*ring(4))
    assert set(chatter(air, [3], 5)[:, 3]) == {0, 2}
    air = street(3)
    for newcomer in range(100, 140):
        air.note_newcomer(newcomer, [999, 1])
    assert len(chatter(air, [0, *range(100, 140), 555])) < 50
    assert air.dropped == {"stranger": 49}


def test_it_goes_on_when_the_simulator_begins_again():
    air = street(3)
    first = chatter(air, [0], 80)
    deliver(air, 80)
    assert np.array_equal(chatter(air, [0], 80), first)


def heard_over_hosts(scenario, folder, hosts, late_ticks=0):
    """Frames take the routes of a prepared cluster, and a third of them are for one neighbor alone."""
    fleet, rng, heard, batches = commission(scenario), np.random.default_rng(1), set(), []
    if hosts == 1:
        parts = [(fleet, np.zeros(fleet.neighbors.shape, int), radio_events(scenario))]
    else:
        cluster = prepare(scenario, folder / f"{hosts}-{late_ticks}", "none", hosts)
        shares = [read_share(cluster.share_path(host)) for host in range(hosts)]
        parts = [(share.fleet, share.placement.neighbor_hosts, share.radio_events) for share in shares]
    for host, (own, neighbor_hosts, events) in enumerate(parts):
        air = SharedMedium(own.settings["id"], own.neighbors, scenario.radio, events, 1, FRAME)
        batches.append((own.settings["id"], air, Routes(host, own, neighbor_hosts, air.hosts_in_reach())))
    under_way = []
    for tick in range(40):
        frames = frames_from(fleet.settings["id"], tick)
        frames["to"] = np.where(rng.random(len(fleet)) < 1 / 3, fleet.neighbors[:, 0], NOBODY)
        frames = frames[rng.random(len(fleet)) < 0.15 * (tick < 25)]
        for ids, air, routes in batches:
            delivery = deliver(air, tick)
            rows, got = delivery.rows, delivery.frames
            heard |= {(tick, *each) for each in zip(got["tick"], got["sender"], ids[rows], strict=True)}
            air.arrive(tick, own := frames[np.isin(frames["sender"], ids)])
            under_way += [(tick, *each) for each in routes.frames(ids.searchsorted(own["sender"]), own)]
        for sent_tick, peer, raw in under_way:
            if sent_tick + late_ticks == tick:
                batches[peer][1].arrive(sent_tick, raw.view(FRAME))
    return heard


def test_hosts_agree_with_one_batch_and_lateness_is_no_gain(tmp_path):
    scenario = with_channel(load_scenario("big-zone:600"), "fsk150")
    whole, three, many = (heard_over_hosts(scenario, tmp_path, hosts) for hosts in (1, 3, 40))
    assert 0.1 < len(whole) / (600 * 0.15 * 25 * 6 * 0.8) < 0.7, "the channel must be busy"
    assert three == whole
    assert len(many) == pytest.approx(len(whole), rel=0.05)
    late = heard_over_hosts(scenario, tmp_path, 3, late_ticks=2)
    assert len(late) == pytest.approx(len(whole), rel=0.1)
    assert np.mean([heard - sent for heard, sent, *_ in late]) > np.mean([each[0] - each[1] for each in whole]) + 1
