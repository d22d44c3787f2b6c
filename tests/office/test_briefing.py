"""`install` lets a box start only once it has saved the revocations, and every order that its zone may have."""

import itertools
import shutil

import pytest
from rigs.processes.keyed_machines import Machines

from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.orders.signatures import signed
from fairvolt.host.api_client import call
from fairvolt.host.api_server import Reply
from fairvolt.operator import installing, keeping_keys
from fairvolt.wire.installed import Installed, read_installed, write_installed

EARLIER, NEW = 4, 2


class Pilot(Machines):
    """Its boxes have real keys, and keep whatever orders they are posted. The last ones wait for `install`."""

    def __init__(self, path):
        self.held, self.full = {number: set() for number in range(EARLIER + NEW)}, set()
        self.posted = []
        super().__init__(path, boxes=[EARLIER + NEW])
        self.answer, self.new = self._answer, self.all[EARLIER:]
        earlier = frozenset(f"roof{number}" for number in range(EARLIER))
        write_installed(self.folder.path, Installed(earlier, earlier))

    def start(self, box):
        super().start(box)
        self.keyrings[box].installation = {"waits": box.number >= EARLIER, "is_replacement": False, "witnesses": []}
        self.keyrings[box].peers = self.theirs.keys.neighbors(box)

    def _answer(self, box, path, message):
        self.posted.append(message)
        (held := self.held[box.number]).update(message.get("signed", ()))
        state = {"device": f"roof{box.number}", "host": box.number, "running": True}
        state["saved"] = box.number not in self.full or not message.get("signed")
        return Reply(200, {"status": "heard", "clock_s": 0, "devices": [state], "signed": sorted(held)})

    def pause(self, holders, count=1):
        orders = (Order(0, id_, OrderKind.PAUSE, 0, 0) for id_ in range(1, count + 1))
        texts = {signed(order.fact(), self.folder.operator_key()).encode().hex() for order in orders}
        for number in holders:
            self.held[number] |= texts
        return texts

    def install(self, *words):
        """The words that the new boxes have then. They never start again, so it is not done."""
        assert self.do("install", *(f"roof{box.number}" for box in self.new), "--timeout", 0, *words) == 3
        return [self.keyrings[box].first_start for box in self.new]

    def forget_words(self):
        for box in self.new:
            self.keyrings[box].first_start = None


@pytest.fixture
def pilot(tmp_path, monkeypatch):
    for module in (keeping_keys, installing):
        monkeypatch.setattr(module, "_ROUND_S", 0.005)
    with Pilot(tmp_path) as pilot:
        yield pilot


def test_no_box_starts_without_a_pause_whichever_boxes_are_down_and_however_often_it_is_tried(pilot):
    listed, started = read_installed(pilot.folder.path), 0
    for down in (some for count in range(EARLIER + 1) for some in itertools.combinations(range(EARLIER), count)):
        write_installed(pilot.folder.path, listed)
        pilot.held = {number: set() for number in pilot.held}
        pause = pilot.pause(range(3))
        for box in pilot.all:
            (pilot.stop if box.number in down else pilot.start)(box)
        for _ in range(2):
            for box, word in zip(pilot.new, pilot.install(), strict=True):
                assert bool(word) == (len(down) < 2), down
                assert not word or pilot.held[box.number] == pause
                started += bool(word)
    assert started


def test_nor_before_it_has_saved_them_all(pilot):
    pauses, pilot.full = pilot.pause(range(3), count=60), {EARLIER}
    assert [*map(bool, pilot.install())] == [False, True]
    assert pilot.held[EARLIER + 1] == pauses and read_installed(pilot.folder.path).unbriefed == {f"roof{EARLIER}"}


def test_a_shifted_limit_is_passed_on_and_nobody_else_may_do_that(pilot):
    limit = Order(0, 1, OrderKind.LIMIT, 0, 0)._replace(shift_s=3600)
    text = signed(limit.fact(), pilot.folder.operator_key()).encode().hex()
    pilot.held[0].add(text)
    assert all(pilot.install())
    assert (message := {"zone": 0, "passed_on": True, "signed": [text]}) in pilot.posted
    assert call(pilot.new[0].address, pilot.access(), "/v1/orders", message, 30)[0] == 403


def test_boxes_that_stay_down_can_be_done_without(pilot, capsys):
    pause = pilot.pause(range(3))
    for box in pilot.all[:2]:
        pilot.stop(box)
    assert not any(pilot.install()) and "too few boxes have told its zone's orders" in capsys.readouterr().out
    assert all(pilot.install("--without-silent")) and pilot.held[EARLIER] == pause


def test_it_has_saved_a_revocation_from_before_its_time(pilot):
    for box in pilot.new:
        pilot.stop(box)
    assert pilot.do("token", "ann") == pilot.do("revoke", "ann") == 0
    for box in pilot.new:
        pilot.start(box)
    assert not pilot.keyrings[pilot.new[0]].saved.revocations.version
    assert all(pilot.install())
    version = pilot.folder.keys.revocations(pilot.folder.keys.authority_key()).version
    assert [pilot.keyrings[box].saved.revocations.version for box in pilot.new] == [version] * NEW


@pytest.mark.parametrize("content", [None, "", "[neighbors"], ids=["missing", "empty", "damaged"])
def test_a_folder_without_a_boxs_file_names_the_same_witnesses(pilot, content):
    pilot.stop(pilot.all[0])
    sound = pilot.install()
    assert sound[0].witnesses == (0, 1, 2, 3, 5)
    pilot.forget_words()
    if content is None:
        shutil.rmtree(pilot.folder.path / "agents")
    else:
        pilot.folder.keys.credential_path(pilot.new[0]).write_text(content)
    assert pilot.install() == sound
