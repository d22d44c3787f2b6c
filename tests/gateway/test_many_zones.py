"""The zones of a cell are looked at and ordered together, and none waits for another's answer."""

import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from rigs.drills.gateway_histories import SOURCE
from rigs.grids.switched_grids import two_feeders
from rigs.waiting import until

from fairvolt.cluster.prepare import prepare
from fairvolt.gateway import gathering
from fairvolt.gateway.desk import Desk, Outcome
from fairvolt.gateway.gathering import Gathering

TABLES = two_feeders()


@pytest.fixture
def together(monkeypatch):
    """Calls about each zone from a thread of its own. The window stays open until all wait in the same one."""
    gatherings, call = set(), Gathering.call
    monkeypatch.setattr(Gathering, "call", lambda own, *rest: gatherings.add(own) or call(own, *rest))

    def await_all(_):
        until(lambda: any(len(each._waiting) == len(TABLES.zones) for each in [*gatherings]))

    monkeypatch.setattr(gathering, "time", SimpleNamespace(sleep=await_all))
    with ThreadPoolExecutor(len(TABLES.zones)) as pool:
        yield lambda work: [pool.submit(work, zone) for zone in TABLES.zones]


def test_each_zone_of_a_batch_has_its_own_order_basis_and_outcome(tmp_path, together):
    folder, batches = prepare(TABLES, tmp_path, "corridor", hosts=1), []
    desk, outcomes = Desk(folder, folder.path / "operator-key"), {"z1": Outcome.OVERTAKEN, "z0": Outcome.ACKNOWLEDGED}
    desk._listed = lambda names: {name: f"{name} of {len(names)}" for name in names}
    assert [each.result() for each in together(desk.look)] == ["z0 of 2", "z1 of 2"]
    desk._give = lambda _, planned, __, bases: batches.append((planned, bases)) or [(*e, {}) for e in outcomes.items()]
    given = together(lambda zone: desk.give(SOURCE, zone, {"id": zone}, "listing" if zone == "z1" else None))
    assert [each.result() for each in given] == [Outcome.ACKNOWLEDGED, Outcome.OVERTAKEN]
    assert batches == [({"z0": {"id": "z0"}, "z1": {"id": "z1"}}, {"z1": "listing"})]


def test_an_answer_comes_before_its_batch_is_over_and_a_failure_reaches_the_rest(together):
    def work(requests):
        yield "z1", requests["z1"]
        may_go_on.wait()
        raise OSError

    may_go_on, batches = threading.Event(), Gathering(work)
    slow, quick = together(lambda zone: batches.call(zone, zone.upper()))
    assert quick.result() == "Z1" and not slow.done()
    may_go_on.set()
    assert isinstance(slow.exception(), OSError)
