import threading
from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fairvolt.cluster.grid_process.inverter_state import InverterState
from fairvolt.cluster.grid_process.pace import Pace, turn_s
from fairvolt.cluster.grid_process.part import Part
from fairvolt.cluster.grid_process.timing import Timing
from fairvolt.cluster.prepare import prepare
from fairvolt.commissioning.commission import commission
from fairvolt.control.frames import Mail
from fairvolt.control.rule import FRAME_VERSION
from fairvolt.control.rules import find_rule
from fairvolt.control.settings import NOBODY
from fairvolt.errors import InputError
from fairvolt.grid import nameplates
from fairvolt.host.inbox import PATIENCE_S, Inbox
from fairvolt.host.routes import LETTER, Routes, mail_of
from fairvolt.host.scripted_node import ScriptedNode
from fairvolt.host.share import read_share
from fairvolt.host.store import VirtualDisk
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.signals import MEASUREMENT, Action
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.answers import ANSWER
from fairvolt.wire.cells import Cells
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.service import Tail


def measurements(grid, tick, devices, total):
    rows = np.zeros(len(devices), MEASUREMENT)
    rows["device"], rows["tick"] = devices, tick
    return Datagram(Kind.MEASUREMENTS, grid, 0, 0, tick, total, 0, rows.tobytes())


def taken(inbox, now_s=0):
    return [(int(row["device"]), int(row["tick"])) for rows in inbox.take(now_s).values() for row in rows]


def emptied_inbox(*grids):
    inbox = Inbox(list(grids))
    inbox.emptied(0)
    return inbox


def test_a_host_steps_once_the_tick_is_whole_or_its_patience_ends():
    inbox = emptied_inbox(7)
    assert not inbox.due(100)
    inbox.put(measurements(7, 0, [1], 2), 0)
    assert not inbox.due(0)
    inbox.put(measurements(7, 0, [2], 2), 0)
    assert inbox.due(0)
    assert taken(inbox) == [(1, 0), (2, 0)]
    inbox.put(measurements(7, 1, [2], 2), 1)
    assert not inbox.due(1)
    assert inbox.due(1 + PATIENCE_S)


def test_a_host_that_fell_behind_answers_only_the_newest_tick():
    inbox = emptied_inbox(7)
    for tick in (3, 4, 9, 5):
        inbox.put(measurements(7, tick, [1], 1), 0)
    assert taken(inbox) == [(1, 9)]
    inbox.put(measurements(7, 9, [1], 1), 0)
    assert not inbox.due(100)
    assert inbox.stale_rows == 4


def test_a_grid_process_that_lags_is_still_answered():
    inbox = emptied_inbox(7, 8)
    for tick in range(10, 13):
        inbox.put(measurements(8, tick - 5, [2], 1), tick)
        inbox.put(measurements(7, tick, [1], 1), tick)
        assert inbox.due(tick + PATIENCE_S)
        assert taken(inbox) == [(1, tick), (2, tick - 5)]


def test_grid_processes_agree_on_the_beat_whatever_their_clocks():
    first, second = Pace([1]), Pace([0])
    first.begin(0, 50.0)
    second.hear(0, float(first.word(52.0)[0]), 3652.01)
    assert second.due_s(30) == pytest.approx(3653.01)
    first.hear(1, float(second.word(3655.0)[0]), 55.01)
    assert first.due_s(0) == 50.0


def test_latency_counts_from_the_cited_tick():
    timing = Timing()
    timing.tick(0, 0.0, 0.0)
    timing.answered(0, 98, 0.0049)
    timing.tick(1, 0.1, 0.17)
    timing.answered(0, 2, 0.1799)
    figures = timing.figures()
    assert (figures["late_ticks"], figures["late_commands"]) == (1, 2)
    assert figures["latency_ms"] == {"p50": 5.0, "p99": 180.0, "max": 180.0}


def test_an_epoch_or_a_version_is_shown_and_obeyed_only_once_it_is_on_disk(tmp_path, monkeypatch):
    disk_is_free, save = threading.Event(), nameplates.save
    monkeypatch.setattr(nameplates, "save", lambda *what: disk_is_free.wait() and save(*what))
    blocks, state = [], InverterState(tmp_path)
    part = Part(load_scenario("noon:12"), np.zeros(12, int), [0], lambda _, block: blocks.append(block), 0)
    state.begin(part, Mock(), None, {0: set()}, ())
    monkeypatch.setattr(state.recollection, "may_show", lambda *_: np.ones(12, bool))

    def shown():
        return dict(state.step())[0][["epoch", "version"]][:2].tolist()

    answer = np.zeros(1, ANSWER)
    command = answer["command"]
    command["epoch"], command["version"], command["scale"] = 1, 1001, 0.5
    for action in (Action.START, Action.SET):
        shown()
        command["action"], command["tick"] = action, state.tick - 1
        part.hear(answer, 0)
        part.accept()
    try:
        assert [shown() for _ in range(10)] == [[(0, 0), (0, 0)]] * 10
        assert blocks[0].enrolled.all() and (blocks[0].scale == 1).all() and not blocks[0].version.any()
    finally:
        disk_is_free.set()
    state.close()
    assert shown() == nameplates.load(tmp_path / "inverters.npz")[0][["epoch", "version"]][:2].tolist()
    assert shown() == [(1, 1001), (0, 0)]
    part.close()
    assert (blocks[-1].enrolled[-1, 0], blocks[-1].scale[-1, 0]) == (False, 0.5)


def test_a_tail_gives_each_whole_line_once(tmp_path):
    path = tmp_path / "lines"
    tail = Tail(path)
    assert tail.lines() == []
    path.write_bytes(b"a\nb")
    assert (tail.lines(), tail.lines()) == ([b"a"], [])
    path.write_bytes(b"a\nbc\n")
    assert tail.lines() == [b"bc"]


@pytest.fixture(scope="module")
def prepared(tmp_path_factory):
    scenario = load_scenario("small")
    hit = scenario.devices.name[:30].tolist()
    events = [
        {"at_s": 1, "kind": "partition", "devices": hit},
        {"at_s": 2, "kind": "pause", "down_s": 1, "devices": hit},
    ]
    scenario = with_events(scenario, events)
    return scenario, prepare(scenario, tmp_path_factory.mktemp("prepared") / "cluster", "ratio", hosts=9)


def test_the_shares_add_up_to_the_fleet_and_its_faults(prepared):
    scenario, folder = prepared
    shares = [read_share(folder.share_path(host)) for host in range(9)]
    settings = np.concatenate([share.fleet.settings for share in shares])
    expected = commission(scenario).settings
    for name in expected.dtype.names:
        np.testing.assert_array_equal(settings[settings["id"].argsort()][name], expected[name])
    assert sorted(id_ for share in shares for fault in share.faults for id_ in fault.ids) == list(range(30))
    assert {name: share.host for share in shares for name in share.names} == folder.placement()
    secrets = "token", "read-token", "operator-key", "credentials/host-0", "credentials/grid-0"
    assert all((folder.path / name).stat().st_mode & 0o777 == 0o600 for name in secrets)


def test_mail_goes_to_exactly_the_hosts_in_range(prepared):
    share = read_share(prepared[1].share_path(4))
    routes, hosts = Routes(4, share.fleet, share.placement.neighbor_hosts), share.placement.neighbor_hosts
    for row, sender in enumerate(share.fleet.settings["id"].tolist()):
        to_all, to_one = Mail(sender, int(NOBODY), b"a\0"), Mail(sender, int(share.fleet.neighbors[row, 1]), b"")
        for letter, expected in ((to_all, set(hosts[row])), (to_one, {hosts[row, 1]})):
            sent = {peer: mail_of(rows.view(LETTER)) for peer, rows in routes.letters([letter])}
            assert sent == {peer: [letter] for peer in expected - {4, -1}}


@given(st.data())
def test_any_bytes_as_frames_or_mail_leave_commands_within_the_rating(prepared, data):
    share = read_share(prepared[1].share_path(0))
    rule = find_rule(data.draw(st.sampled_from(["ratio", "corridor"])))
    node = ScriptedNode(share.fleet, share.placement, rule, replace(share.radio, loss=0), [], [], 1, VirtualDisk())
    own, rng = share.fleet.settings, np.random.default_rng(data.draw(st.integers(0, 2**32)))
    measured = np.zeros(len(own), MEASUREMENT)
    measured["device"], measured["v_pu"] = own["id"], 1
    for tick in range(12):
        frames, letters = (np.frombuffer(bytearray(rng.bytes(8 * t.itemsize)), t) for t in (node.frame_type, LETTER))
        for rows in (frames, letters):
            rows["sender"], rows["to"] = share.fleet.neighbors[0, :8], NOBODY
        frames["version"], frames["zone"] = FRAME_VERSION, own["zone"][0]
        node.arrive(tick - 1, frames, mail_of(letters))
        measured["tick"] = tick
        with np.errstate(all="ignore"):
            commands = node.step(tick, tick / 10, measured).commands
        rows = own["id"].searchsorted(commands["device"])
        assert (np.hypot(commands["kw"], commands["kvar"]) <= own["kva"][rows] * 1.0001).all()
        for ours, theirs in (("epoch", "epoch"), ("start", "start"), ("cmd_kw", "kw"), ("cmd_kvar", "kvar")):
            measured[ours][rows] = commands[theirs]
    assert node.counts()["members"] == len(own)


def test_hosts_beyond_the_devices_are_left_out(tmp_path):
    assert prepare(load_scenario("noon:12"), tmp_path, "ratio", hosts=20).plan()["hosts"] == 12


def test_what_cannot_be_prepared_is_refused(prepared, tmp_path):
    scenario, folder = prepared
    killing = with_events(scenario, [{"at_s": 1, "kind": "kill", "hosts": [5], "down_s": 1}])
    for cause, attempt in {
        "not an empty folder": lambda: prepare(scenario, folder.path, "ratio"),
        "only 240 devices": lambda: prepare(scenario, tmp_path, "ratio", addresses=loopback_addresses(241, 1)),
        "independent regions": lambda: prepare(scenario, tmp_path, "ratio", grids=9),
        "hits host 5": lambda: prepare(killing, tmp_path, "ratio", hosts=3),
        "another process": lambda: [folder.claim_data("host", index, tmp_path / "data") for index in (0, 1)],
    }.items():
        with pytest.raises(InputError, match=cause):
            attempt()


def test_measurements_are_current_only_while_they_keep_coming():
    inbox = emptied_inbox(7)
    assert not inbox.is_current(0)
    inbox.put(measurements(7, 0, [1], 1), 0)
    assert taken(inbox) == [(1, 0)]
    assert inbox.is_current(0.5) and not inbox.is_current(1.5)


def test_a_backlog_that_is_read_on_waking_is_neither_answered_nor_shown_however_long_the_reading_takes():
    inbox = emptied_inbox(7)
    for tick in range(1, 9):
        inbox.put(measurements(7, tick, [1], 1), now_s := 540 + tick / 10)
        assert taken(inbox, now_s) == [] and not inbox.is_current(now_s) and not inbox.due(now_s + 1)
    inbox.emptied(541)
    inbox.put(measurements(7, 5411, [1], 1), 541.1)
    assert taken(inbox, 541.1) == [(1, 5411)] and inbox.is_current(541.1)
    assert inbox.stale_rows == 8


def test_cells_take_even_turns_within_a_tick_and_a_host_waits_for_no_other_turn():
    cells = Cells((0, 1, 2, 3) * 5, (0, 0, 1, 2, 2, 3))
    assert [turn_s(cells, grid) for grid in range(6)] == pytest.approx([0, 0, 0.025, 0.05, 0.05, 0.075])
