"""A thread or a helper that fails in an unforeseen way is reported, and its work goes on."""

import json
import math
import os
import signal
from contextlib import closing, suppress
from unittest.mock import Mock

from rigs.processes.changing_fleet import Hosts, cloudy_town, cut_all
from rigs.processes.real_cluster import logged, until

from fairvolt.cluster.grid_process.roller import Roller
from fairvolt.logs import json_log, log
from fairvolt.record.rolling import PERIOD_TICKS
from fairvolt.saving import Saver


def test_a_saver_reports_a_lack_of_memory_and_tries_again():
    failures = []
    with closing(Saver(Mock(side_effect=[MemoryError, None]), "old", failures.append)) as saver:
        saver.offer("new")
        until(lambda: saver.saved == "new")
    assert "MemoryError" in str(*failures)


def test_a_line_that_cannot_be_written_takes_no_later_one_with_it(capfd):
    (circular := []).append(circular)
    with json_log():
        log("first", value=circular)
        log("second")
    assert json.loads(capfd.readouterr().out)["event"] == "second"


def test_a_record_is_trimmed_again_after_any_failure(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(Roller, "_seal_fails", lambda _: False)
    budget = Mock(trim=Mock(side_effect=[ValueError("a stray file"), False, False]))
    with closing(Roller(tmp_path, 0, {}, budget)) as roller:
        roller.reach(3 * PERIOD_TICKS)
        until(lambda: "a stray file" in caplog.text)
        roller.reach(4 * PERIOD_TICKS)
        until(lambda: budget.trim.call_count == 3)


def test_a_handover_outlasts_a_recorder_that_hangs(tmp_path):
    with Hosts(tmp_path, town := cloudy_town(12, feeders=1, duration_s=math.inf), hosts=2) as fleet:
        cut_all(fleet, 0.5)
        fleet.prepare_again(town, "--drain", 1)
        fleet.restart(*fleet.names)
        (recorder,) = until(
            lambda: [line["pid"] for line in logged(fleet.log("grid-0"), "ready") if "recorder" in line][1:]
        )
        os.kill(recorder, signal.SIGSTOP)
        try:
            fleet.ask("handover", "--timeout", 100)
        finally:
            with suppress(ProcessLookupError):
                os.kill(recorder, signal.SIGCONT)
        assert {state["host"] for state in fleet.assert_nothing_lost().values()} == {0}
        assert "hangs" in logged(fleet.log("grid-0"), "record_failed")[-1]["problem"]
