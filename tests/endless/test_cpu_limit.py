import time

from fairvolt.cli.cpu_limit import run_briefly
from fairvolt.record.rolling import locked


def test_work_is_given_up_and_waiting_is_not():
    done, until_s = [], time.monotonic() + 30

    def work():
        time.sleep(0.3)
        done.append("waiting")
        while time.monotonic() < until_s:
            sum(range(1000))
        done.append("working")

    run_briefly(work, 0.2, 60, lambda: False)
    assert done == ["waiting"]


def test_a_wait_for_the_lock_of_a_frozen_reader_ends(tmp_path):
    done = []

    def work():
        with locked(tmp_path):
            done.append("locked")

    with locked(tmp_path):
        run_briefly(work, 60, 0.5, lambda: False)
    assert not done
