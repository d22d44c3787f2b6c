"""What a start makes of its folder and its data, with no process."""

import itertools
import math
import os
import shutil
import threading
import time
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.drills.grid_schedules import GRID, Schedule
from rigs.processes.changing_fleet import cloudy_town, rewired
from rigs.processes.real_cluster import until

from fairvolt.audit.durability.requests import Request
from fairvolt.cli import main
from fairvolt.cluster.continued_scenario import continued
from fairvolt.cluster.grid_process.whole_fleet import whole_fleet
from fairvolt.cluster.launcher.run import _Launcher
from fairvolt.cluster.new_hosts import next_addresses
from fairvolt.cluster.prepare import prepare
from fairvolt.cluster.prepare_again import Edition, prepare_again
from fairvolt.errors import CutShort, InputError
from fairvolt.host.changeover import Changeover
from fairvolt.operator import scripted_orders
from fairvolt.operator.scripted import HttpOperator, _Schedule
from fairvolt.operator.zones import fleet_standing
from fairvolt.record import layout
from fairvolt.scenario.events import with_events
from fairvolt.scenario.join import Join
from fairvolt.scenario.order_events import with_id
from fairvolt.scenario.write import write_scenario
from fairvolt.signals import MEASUREMENT
from fairvolt.wire.changed_limits import ChangedLimits, edition_on_wire
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.generations import Generations, edition_in

TOWN = cloudy_town(24, duration_s=math.inf)


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """Its grid process says that nothing was installed."""
    monkeypatch.setattr(Edition, "_ask", lambda *_: {"joins": [], "edition": 0, "closed_until": 0, "tick": 100})
    return prepare(TOWN, tmp_path / "cluster", "corridor", 3).path


def prepared_again(path, hosts=None, drained=(), tables=TOWN):
    earlier = Edition(path)
    return prepare_again(tables, earlier, next_addresses(earlier.addresses, None, hosts, [], drained))


def changeover_of(path, index, data=None):
    return Changeover(ClusterFolder(path), "host", index, data, SimpleNamespace(asked=False))


def test_a_start_keeps_the_placement_that_it_read_when_handover_switches_the_folder(cluster):
    before = prepared_again(cluster, drained=[2]).placement()
    placed = changeover_of(cluster, 2).begin(lambda data: None)
    for name in ("cluster.json", "placement.json"):
        shutil.copy(cluster / "next" / name, cluster)
    assert (placed.plan()["spare"], placed.placement()) == ([], before)


def runs(path, index, data=None):
    (changeover := changeover_of(path, index, data)).begin(lambda data: None)
    changeover.note_edition()


def contents(path):
    files = (each for name in ("*.*", "scenario/*", "shares/*", "next/*") for each in path.glob(name))
    return {each.relative_to(path): each.read_bytes() for each in files if each.is_file() and each.name[0] != "."}


def test_a_prepare_that_is_killed_at_any_file_is_undone_by_a_start_or_can_be_repeated(cluster, tmp_path, monkeypatch):
    for last in itertools.count():
        counter, path = itertools.count(-last), shutil.copytree(cluster, tmp_path / f"killed-{last}")

        def replace_until_killed(source, target, counter=counter):
            if not next(counter):
                raise KeyboardInterrupt
            os.replace(source, target)

        try:
            with monkeypatch.context() as patch:
                patch.setattr(Path, "replace", replace_until_killed)
                prepared_again(path, 4, tables=rewired(TOWN))
            break
        except KeyboardInterrupt:
            runs(started := shutil.copytree(path, tmp_path / f"started-{last}"), 0)
            assert contents(started) == contents(cluster)
            assert len(Edition(path).placed.machines()) == 4
            assert len(prepared_again(path, 4).machines()) == 5
    assert last > 15


def test_data_of_another_history_is_refused_though_its_edition_has_the_same_number(cluster, tmp_path):
    restored = shutil.copytree(cluster, tmp_path / "restored")
    runs(prepared_again(cluster).path, 0, tmp_path / "data")
    for _ in range(2):
        with pytest.raises(InputError, match="knows nothing of"):
            runs(prepared_again(restored).path, 0, tmp_path / "data")
    runs(prepared_again(cluster).path, 0, tmp_path / "data")


def test_an_edition_that_never_ran_leaves_the_way_back_open(cluster, tmp_path):
    last = shutil.copytree(cluster, tmp_path / "last")
    changeover_of(prepared_again(cluster).path, 0, tmp_path / "data").begin(lambda data: None)
    assert changeover_of(last, 0, tmp_path / "data").begin(lambda data: None).plan()["edition"] == 0


def test_names_that_were_installed_with_blanks_last_through_editions(cluster, monkeypatch):
    ratings = dict.fromkeys(("kwh", "soc", "soc_min", "soc_max"), 0) | dict.fromkeys(("kva", "kw", "ramp_kw_s"), 5)
    bus, names = TOWN.buses.name[TOWN.devices.bus[7]], ("barn ", " mill", "mill", " ")
    joins = [Join(id_, name, bus, 0, ratings | {"efficiency": 1}, [7, 8], [0, 1]) for id_, name in enumerate(names, 24)]
    answer = {"joins": [join.for_record().decode() for join in joins], "edition": 0, "closed_until": 0, "tick": 100}
    monkeypatch.setattr(Edition, "_ask", lambda *_: answer)
    for _ in range(2):
        devices = whole_fleet(prepared_again(cluster)).regions.scenario.devices
        assert devices.name[devices.id >= 24].tolist() == ["barn", "mill-25", "mill", "device-27"]


def test_a_host_whose_start_is_cut_short_asks_to_be_started_again(cluster, monkeypatch):
    def lose_a_worker(_):
        raise CutShort("a worker was killed")

    monkeypatch.setattr("fairvolt.cli.host_command.main", lose_a_worker)
    assert main(["host", str(cluster), "--index", "0"]) == 1


def test_a_past_request_keeps_its_devices_and_a_coming_one_does_not():
    names = TOWN.devices.name.tolist()
    earlier, new = (
        with_events(TOWN, [{"at_s": at_s, "kind": "capacity", "scale": 1.5, "devices": hit} for at_s in (2, 60)])
        for hit in (names[:1], names[:2])
    )
    assert [event.devices.tolist() for event in continued(new, earlier, [], 100).events] == [[0], [0, 1]]


@pytest.mark.parametrize(("first_tick", "count"), [(500, 2), (9000, 1)])
def test_a_request_that_fell_due_before_the_restart_keeps_its_devices(cluster, first_tick, count):
    names = TOWN.devices.name.tolist()
    for hit in (names[:1], names[:2], names[:2]):
        tables = with_events(TOWN, [{"at_s": 60, "kind": "retire", "devices": hit}])
        folder = prepared_again(cluster, tables=tables)
    schedule = _Schedule(whole_fleet(folder).regions.scenario, folder.plan(), first_tick)
    assert [pending.message["device"] for pending in schedule.due(9000)] == names[:count]


def scripted_ids(folder):
    schedule = _Schedule(whole_fleet(folder).regions.scenario, folder.plan())
    return [pending.message["id"] for pending in schedule.due(9000)]


@pytest.mark.parametrize("first_installed", [0, 1])
def test_requests_keep_their_ids_through_editions_that_take_in_installed_devices(
    tmp_path, monkeypatch, first_installed
):
    events = [{"at_s": 2, "kind": "capacity", "scale": 0.5, "devices": [name]} for name in TOWN.devices.name[:2]]
    folder = prepare(tables := with_events(TOWN, events), tmp_path / "cluster", "corridor", 3)
    ratings = dict.fromkeys(("kwh", "soc", "soc_min", "soc_max"), 0) | dict.fromkeys(("kva", "kw", "ramp_kw_s"), 5)
    ids, bus = scripted_ids(folder), TOWN.buses.name[TOWN.devices.bus[7]]
    answer = {"joins": [], "edition": 0, "closed_until": 0, "tick": 100}
    monkeypatch.setattr(Edition, "_ask", lambda *_: answer)
    for number in range(3):
        join = Join(24 + number, f"barn{number}", bus, 0, ratings | {"efficiency": 1}, [7, 8], [0, 1])
        answer["joins"] += [join.for_record().decode()] * (number >= first_installed)
        assert scripted_ids(prepared_again(folder.path, tables=tables)) == ids == ["event-0-0", "event-1-1"]


def test_the_audit_knows_a_request_that_took_the_place_of_another_for_the_scenarios(cluster):
    for events in ([{"at_s": 60, "kind": "retire"}], [], [{"at_s": 70, "kind": "retire"}]):
        folder = prepared_again(cluster, tables=with_events(TOWN, events))
    assert (id_ := scripted_ids(folder)[0]) != "event-0-0"
    assert Request(id_, TOWN.devices.name[0], "retire", None, None).is_scripted


def test_no_device_is_measured_across_editions_of_different_histories(cluster, tmp_path, monkeypatch):
    same_number, passing_over = (shutil.copytree(cluster, tmp_path / name) for name in "ab")
    ours, measured = prepared_again(cluster).plan(), np.zeros(3, MEASUREMENT)
    (generations := Generations(0, 0)).edition = edition_on_wire(ours, 1)
    told = edition_in(generations.greeting(0))
    plans = [ours, prepared_again(cluster).plan(), prepared_again(same_number).plan()]
    monkeypatch.setattr(Edition, "_ask", lambda *_: {"joins": [], "edition": 0, "closed_until": 1, "tick": 100})
    plans.append(prepared_again(passing_over).plan())
    assert [len(ChangedLimits(plan).same_in(told, measured)) for plan in plans] == [3, 3, 0, 0]


def test_a_change_of_hosts_whose_files_are_gone_is_not_called_done_and_can_be_dropped(cluster, capsys):
    shutil.rmtree(prepared_again(cluster, 4).path / "next")
    assert main(["handover", "--cluster", str(cluster), "--timeout", "0"]) == 2
    assert "lacks next/" in capsys.readouterr().err
    assert prepared_again(cluster).plan()["coming_placement"] == 0, "or installations would wait for it"


@pytest.mark.parametrize("word", [{"may_move": True}, {"placement": 1}])
def test_no_change_of_hosts_is_dropped_while_a_grid_process_knows_of_it(cluster, monkeypatch, word):
    shutil.rmtree(prepared_again(cluster, 4).path / "next")
    monkeypatch.setattr(Edition, "_ask", lambda *_: {"joins": [], "edition": 0, "closed_until": 1, "tick": 100} | word)
    with pytest.raises(InputError, match="knows of a change of hosts"):
        prepared_again(cluster)


def test_the_dashboard_outlasts_a_folder_that_is_being_replaced(cluster, monkeypatch, capsys):
    plan, aside, stop = cluster / "cluster.json", cluster / "aside", SimpleNamespace(asked=False)
    steps = [lambda: plan.rename(aside), lambda: aside.rename(plan), lambda: vars(stop).update(asked=True)]
    monkeypatch.setattr("fairvolt.wire.service.Stop", lambda: stop)
    monkeypatch.setattr("fairvolt.operator.zones._ask", lambda *_: "no answer")
    monkeypatch.setattr("fairvolt.cli.dashboard_command.time", Mock(wraps=time, sleep=lambda _: steps.pop(0)()))
    assert main(["dashboard", "--cluster", str(cluster)]) == 0
    assert not steps and "warning: " in capsys.readouterr().err


@pytest.mark.parametrize(
    "is_told",
    [True, pytest.param(False, marks=still_broken("at SIGTERM it books its accounts before it exits"))],
)
def test_a_restart_for_a_new_edition_waits_for_no_verdict(cluster, monkeypatch, is_told):
    def serve(changeover, *_):
        changeover.begin(lambda data: None)
        prepared_again(cluster)
        return Mock(), 0

    (out := cluster / "record").mkdir()
    stop = SimpleNamespace(asked=True, is_by_hand=False, is_for_a_restart=is_told)
    monkeypatch.setattr("fairvolt.wire.service.Stop", lambda: stop)
    monkeypatch.setattr("fairvolt.cluster.grid_process.serve.serve_grid", serve)
    monkeypatch.setattr("fairvolt.record.writers.listen_for_a_knock", Mock())
    monkeypatch.setattr("fairvolt.cli.cpu_limit.run_briefly", verdict := Mock())
    assert main(["grid", str(cluster), "--out", str(out)]) == 0
    cpu_s = sum(call.args[1] for call in verdict.call_args_list)
    assert cpu_s <= 5
    assert_mended(not cpu_s, cpu_s)


def test_a_summary_is_not_ok_while_devices_have_no_power(cluster, monkeypatch, capsys):
    monkeypatch.setattr("fairvolt.operator.zones._ask", lambda *_: {"F01": {"devices": 8, "measured": 6, "dark": 2}})
    assert main(["status", "--summary", "--cluster", str(cluster)]) == 3
    assert capsys.readouterr().out.startswith("F01: OUTAGE; 18 of 24 measured; 6 without power")


def test_a_summary_joins_the_parts_of_a_zone_that_one_host_knows_only_by_number(cluster, monkeypatch):
    def rows(*names):
        answers = [{name: {"devices": 8, "measured": 8}} for name in names]
        monkeypatch.setattr("fairvolt.operator.zones._ask", lambda *_: answers.pop())
        return {row["zone"]: row["devices"] for row in fleet_standing(ClusterFolder(cluster), 1).zones}

    whole, mixed = rows("F01", "F01", "F01"), rows("F01", "F01", "0")
    assert whole == {"F01": 24} and mixed in (whole, {"F01": 16, "0": 8})
    assert_mended(mixed == whole, len(mixed))


def test_a_scenarios_order_keeps_its_id_wherever_it_stands_in_the_file(cluster):
    pause, sun = {"at_s": 5, "kind": "order", "order": "pause", "zone": TOWN.zones[0]}, {"at_s": 1, "kind": "solar"}
    resume, ids = pause | {"at_s": 50, "order": "resume", "ends": ["event-1"]}, []
    for events in ([pause], [pause | {"at_s": 3}, pause], [sun | {"to": 1}, pause, resume]):
        written = whole_fleet(prepared_again(cluster, tables=with_events(TOWN, events))).regions.scenario.events
        ids.append({event.at_s: with_id(event)["id"] for event in written})
    assert ids[0][5] == ids[1][5] == ids[2][5] == written[-1].fields["ends"][0] != ids[1][3]


@pytest.mark.parametrize("terms", [{"order": "pause"}, {"order": "reserve", "soc": 0.8, "for_s": 600}])
def test_an_order_that_an_edition_left_out_comes_back_under_its_id(cluster, terms):
    order, ids = {"at_s": 5, "kind": "order", "zone": TOWN.zones[0]} | terms, []
    for events in ([order], [order], [], [order]):
        written = whole_fleet(prepared_again(cluster, tables=with_events(TOWN, events))).regions.scenario.events
        ids += [with_id(event)["id"] for event in written]
    assert ids == ids[:1] * 3


def test_an_order_that_awaits_its_resume_can_be_edited_only_until_it_is_given():
    order = {"at_s": 5, "kind": "order", "zone": TOWN.zones[0]}
    resume = order | {"at_s": 50, "order": "resume", "ends": ["event-0"]}
    earlier, new = (with_events(TOWN, [order | {"order": "reserve", "soc": soc}, resume]) for soc in (0.8, 0.9))
    reserve, resume = continued(new, earlier, [], 10).events
    assert list(resume.fields["ends"]) == [reserve.fields["id"]]
    assert continued(earlier, earlier, [], 100).events[0].fields["id"] == "event-0"
    with pytest.raises(InputError, match="the reserve at 5 s has been given"):
        continued(new, earlier, [], 100)


@pytest.mark.parametrize(("days", "is_given"), [(6, True), (8, False)])
def test_a_start_repeats_no_order_whose_end_may_have_been_swept(days, is_given, cluster, monkeypatch):
    pause, started = {"at_s": 5, "kind": "order", "order": "pause", "zone": TOWN.zones[0]}, []
    monkeypatch.setattr(threading.Thread, "start", lambda thread: started.append(thread))
    events = scripted_orders.scripted_orders(with_events(TOWN, [pause]))
    scripted_orders.give_in_real_time(events, ClusterFolder(cluster), None, lambda: days * 86_400, threading.Event())
    assert len(started) == is_given


def test_prepare_advises_one_restart_until_every_machine_runs_the_new_limits(cluster, tmp_path, monkeypatch, capsys):
    slower = replace(TOWN, devices=replace(TOWN.devices, ramp_kw_s=TOWN.devices.ramp_kw_s / 2))
    write_scenario(slower, tmp_path / "tables")
    for running, is_advised in ((0, True), (0, True), (1, False)):
        monkeypatch.setattr("fairvolt.operator.handover.call", lambda *_, edition=running: (200, {"edition": edition}))
        assert main(["prepare", str(tmp_path / "tables"), "--out", str(cluster)]) == 0
        assert ("all processes together" in capsys.readouterr().out) == is_advised


def test_the_launcher_keeps_an_event_until_the_disk_has_room(cluster, tmp_path):
    launcher, out = object.__new__(_Launcher), tmp_path / "unwritable"
    vars(launcher).update(
        _folder=ClusterFolder(cluster), _scenario=TOWN, _out=out, _events=0, _unwritten=[], watch=None
    )
    launcher._publish({"at_s": 1, "kind": "kill", "hosts": [1], "down_s": 1}, happened=True)
    out.mkdir()
    launcher._write_events()
    assert (out / layout.EVENTS).read_text().count("kill") == 1


def test_an_added_host_refuses_the_folder_that_added_it_once_it_has_run_a_later_one(cluster, tmp_path, monkeypatch):
    first = shutil.copytree(prepared_again(cluster, 4).path, tmp_path / "first")
    monkeypatch.setattr("fairvolt.operator.handover.Handover.is_finished", lambda _: True)
    runs(prepared_again(cluster).path, 3, tmp_path / "data")
    with pytest.raises(InputError, match="knows nothing of"):
        runs(first, 3, tmp_path / "data")
    assert not any(tmp_path.glob("data/before-*"))


def test_a_handover_that_a_dropped_history_has_left_in_the_folder_is_ignored(cluster, tmp_path):
    dropped = prepared_again(shutil.copytree(cluster, tmp_path / "dropped"), 4)
    folder = prepared_again(cluster)
    shutil.copytree(dropped.path / "next", cluster / "next")
    assert dropped.following() and not folder.following()


def test_a_request_has_an_id_of_its_own_whatever_earlier_editions_had_in_its_place(cluster, monkeypatch):
    cut = {"at_s": 3, "kind": "capacity", "scale": 0.5, "devices": [TOWN.devices.name[0]]}
    monkeypatch.setattr("fairvolt.operator.client.Client.attempt", lambda *_: {"status": "acknowledged"})

    def ids_sent(*events):
        folder, lines = prepared_again(cluster, tables=with_events(TOWN, events)), []
        with closing(HttpOperator(whole_fleet(folder).regions.scenario, folder, lines.append, lambda: 1000)):
            until(lambda: len(lines) == 2 * len(events))
        return [line["id"] for line in lines[::2]]

    first, _, later, _ = ids_sent(cut), ids_sent(), ids_sent(cut | {"at_s": 60}), ids_sent()
    assert first == ["event-0-0"] != later
    assert ids_sent(cut, cut | {"at_s": 60}) == first + later


def test_a_grid_process_that_begins_a_record_skips_once_whatever_its_hosts_have_saved(tmp_path):
    with (world := Schedule(0, tmp_path, hosts=3))._started():
        state = world.machines[GRID].state
        state.shelved_ticks, skipped_to = lambda: 9000, set()
        for saved_tick in (8953, 8978, 9004):
            state.recollection.inverters.reached_tick = saved_tick
            state.catch_up({})
            skipped_to.add(state.tick)
        assert skipped_to == {9000}


@pytest.mark.parametrize("role, name", [("grid", "placement.json"), ("grid", "moves.npz"), ("host", "moves.npz")])
def test_no_handover_begins_on_a_copy_that_has_a_file_of_another_one(cluster, tmp_path, role, name):
    def can_take():
        changeover = Changeover(ClusterFolder(cluster), role, 0, None, SimpleNamespace(asked=False))
        changeover.begin(lambda data: None)
        return changeover.route("/v1/handover", None).body["can_take"]

    other = prepared_again(shutil.copytree(cluster, tmp_path / "other"), 4).path
    edition = prepared_again(cluster, 5, drained=[1]).plan()["edition"]
    assert can_take() == edition
    shutil.copy(other / "next" / name, cluster / "next")
    assert can_take() == 0


def test_a_grid_process_takes_up_no_edition_and_does_not_start_with_another_placement(cluster):
    (grid := Changeover(ClusterFolder(cluster), "grid", 0, None, SimpleNamespace(asked=False))).begin(lambda data: None)
    shutil.copy(prepared_again(cluster, 4).path / "next/placement.json", cluster)
    assert "placement.json: does not go with" in grid.route("/v1/handover", {"take_up": 1}).body["reason"]
    with pytest.raises(InputError, match="copy the cluster's folder again"):
        grid.begin(lambda data: None)
