"""A large fleet's live audit is shared among processes, and the dashboard shows what one thread would have."""

import json
import signal
from dataclasses import replace

import pytest
from rigs.processes.real_cluster import until

from fairvolt.audit.stream import stretch
from fairvolt.cluster.grid_process.feed import Feed
from fairvolt.cluster.launcher import watch as watch_module
from fairvolt.cluster.launcher.watch import Watch
from fairvolt.record.read import Record
from fairvolt.scenario.events import parse_event, with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.simulate import simulate

SECONDS = 3


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    world = replace(load_scenario("noon:5000"), duration_s=SECONDS)
    out = tmp_path_factory.mktemp("two regions")
    simulate(with_events(world, [{"at_s": 1, "kind": "solar", "to": 1.0}]), out, "none", jobs=1)
    record = Record(out)
    assert len(record.regions()) == 2
    return record


def watch_of(record, monkeypatch, auditors):
    monkeypatch.setattr(watch_module, "DEVICES_PER_AUDITOR", len(record.scenario.devices) / auditors)
    return Watch(record.scenario, record.folder, record.info, print, 0, record.hosts(), [0, 1])


def send_blocks(watch, record, part):
    pipe = Feed(open(watch.new_pipe(part), "wb"), 1)  # noqa: SIM115
    for block in record.blocks(record.regions()[part]):
        for at in range(0, len(block), 10):
            pipe.put(part, stretch.cut(block, at, at + 10))
    pipe.close()


def shown(record, monkeypatch, auditors):
    watch, zone = watch_of(record, monkeypatch, auditors), record.scenario.zones[-1]
    try:
        order = {"at_s": 2, "kind": "order", "order": "pause", "zone": zone, "id": "p", "held_by": []}
        for number, table in enumerate([order, {"at_s": 2, "kind": "load", "to": 0.3}], 1):
            watch.add(parse_event(table, record.scenario, number))
        for part in (0, 1):
            send_blocks(watch, record, part)
        histories = watch.dashboard._histories
        until(lambda: all(history.for_page(0)["last_s"] > SECONDS - 0.2 for history in histories))
        watch.drain()
        watch.dashboard.begin_audit()
        state = json.loads(watch.dashboard._answer_state(""))
        return state | {"run": "", "last bus": watch.dashboard._answer_history(str(len(record.scenario.buses) - 1))}
    finally:
        watch.dashboard.close()


def test_two_processes_show_what_one_thread_does(record, monkeypatch):
    one, two = (shown(record, monkeypatch, auditors) for auditors in (1, 2))
    assert one == two
    assert one["film"]["t_s"] == [SECONDS - 0.1]
    assert sum(f"pause zone {record.scenario.zones[-1]}" in each["text"] for each in one["events"]) == 1


def test_a_dead_auditor_holds_up_no_recorder_and_is_named(record, monkeypatch, caplog):
    watch = watch_of(record, monkeypatch, 2)
    watch._auditors[0]._child.send_signal(signal.SIGKILL)
    until(lambda: "a live audit has died" in caplog.text)
    send_blocks(watch, record, 0)
    watch.close()
    assert [auditor._child.poll() is None for auditor in watch._auditors] == [False, False]
