import time

from fairvolt.cli.cpu_limit import given_up_after


def test_work_is_given_up_and_waiting_is_not():
    done, until_s = [], time.monotonic() + 30
    with given_up_after(0.2):
        time.sleep(0.3)
        done.append("waiting")
        while time.monotonic() < until_s:
            sum(range(1000))
        done.append("working")
    assert done == ["waiting"]
