"""A start may need every witness, so a box that runs starts again for a newcomer only while all of them answer."""

import json
import math
from dataclasses import dataclass
from types import SimpleNamespace

import pytest

from fairvolt.agent import witnessing
from fairvolt.agent.settings import Neighbor

OLD, NEW = 1, 2


@dataclass
class Planned:
    neighbors: list


class Street:
    """Its boxes speak only when they are called, as those at rest on a shared channel do."""

    def __init__(self, data, monkeypatch):
        self.now_s, self.calls, self.up, self._heard_s = 100.0, 0, {OLD}, {OLD: 100.0, NEW: -math.inf}
        monkeypatch.setattr(witnessing, "time", SimpleNamespace(monotonic=lambda: self.now_s))
        (data / witnessing.FILE_NAME).write_text(json.dumps({"format": 1, "witnesses": [OLD]}))
        planned = Planned([Neighbor(number, ("127.0.0.1", number)) for number in (OLD, NEW)])
        self._box = witnessing.Witnessing(planned, data, None, SimpleNamespace(first_start=None), is_sure=True)
        flags = dict.fromkeys(("is_held", "is_blank", "has_requests"), False) | {"is_current": True, "has_copies": True}
        registry = SimpleNamespace(**flags, recovery=SimpleNamespace(other_witnesses=None))
        self.uninstalled, self.tries, registry.answering, registry.call_neighbors = set(), 0, set(), self._try
        self._node = SimpleNamespace(registry=registry, engager=SimpleNamespace(mode="engaged"))

    def call(self, numbers):
        self.calls += 1
        self._heard_s |= dict.fromkeys(self.up.intersection(numbers), self.now_s + 0.1)

    def _try(self):
        self.tries += 1
        self._heard_s |= dict.fromkeys(self.uninstalled, self.now_s)  # such a box keeps claiming
        self._node.registry.answering |= self.up - self.uninstalled - {OLD}

    def heard_s(self, number):
        return self._heard_s[number]

    def switch_on(self, number):
        self.up.add(number)
        self._heard_s[number] = self.now_s

    def starts_again_within(self, seconds):
        for _ in range(round(2 * seconds)):
            self.now_s += 0.5
            if self._box.tend(self, self._node, False, lambda number: None):
                return True
        return False


@pytest.fixture
def street(tmp_path, monkeypatch):
    return Street(tmp_path, monkeypatch)


@pytest.mark.parametrize("quiet_s", [0, 20, 600])
def test_it_takes_a_newcomer_however_long_its_witness_has_been_quiet(street, quiet_s):
    assert not street.starts_again_within(quiet_s) and not street.calls
    street.switch_on(NEW)
    assert street.starts_again_within(5)


@pytest.mark.parametrize("down_s", [0, 1, 20, 149, 600])
def test_it_goes_on_while_its_witness_is_down_and_calls_it_sparingly(street, down_s):
    street.up.remove(OLD)
    assert not street.starts_again_within(down_s)
    street.switch_on(NEW)
    assert not street.starts_again_within(600) and street.calls < 600 / 3
    street.switch_on(OLD)
    assert street.starts_again_within(45)


def test_it_goes_on_beside_a_newcomer_that_answers_nothing_as_yet_and_tries_it_sparingly(street):
    street.uninstalled.add(NEW)
    street.switch_on(NEW)
    assert not street.starts_again_within(600) and street.tries < 600 / 5
    street.uninstalled.clear()
    assert street.starts_again_within(15)


@pytest.mark.parametrize(("copied", "is_old"), [(None, True), ([OLD], True), ([OLD, NEW], False)])
def test_only_the_very_list_that_the_last_release_wrote_is_an_old_one(street, tmp_path, copied, is_old):
    def started():
        planned = Planned([Neighbor(number, ("127.0.0.1", number)) for number in (OLD, NEW)])
        return witnessing.Witnessing(planned, tmp_path, tmp_path / "box.toml", None, is_sure=True)

    if copied:
        (tmp_path / f"box-{witnessing.FILE_NAME}").write_text(json.dumps({"format": 1, "witnesses": copied}))
    assert started().has_old_list == is_old
    street.switch_on(NEW)
    assert street.starts_again_within(5) and not started().has_old_list


def test_on_a_lost_disk_it_keeps_the_witnesses_that_it_had_though_the_office_knows_of_none(street, tmp_path):
    (data := tmp_path / "empty").mkdir()
    (tmp_path / f"box-{witnessing.FILE_NAME}").write_text(json.dumps({"format": 1, "witnesses": [NEW]}))
    planned = Planned([Neighbor(NEW, ("127.0.0.1", NEW))])
    keyring = SimpleNamespace(first_start=SimpleNamespace(witnesses=()))
    street._box = witnessing.Witnessing(planned, data, tmp_path / "box.toml", keyring, is_sure=False)
    street._node.registry.is_blank = True
    assert street.starts_again_within(5)
    assert json.loads((data / witnessing.FILE_NAME).read_text())["witnesses"] == [NEW]
