"""Facts on a real mesh: nodes, radio model and disks, with no grid."""

import itertools
from dataclasses import replace

import numpy as np
import pytest

from fairvolt.commissioning.commission import commission
from fairvolt.control.facts.fact import FACT_LIMIT_BYTES, Fact, FactKind, decoded, stored_fact
from fairvolt.control.facts.letters import Reader, Summary, first_letters, is_about_facts
from fairvolt.control.frames import Mail
from fairvolt.control.registry.placement import Placement
from fairvolt.control.rule import FRAME_VERSION
from fairvolt.control.rules import find_rule
from fairvolt.control.settings import NOBODY
from fairvolt.host.frame_bytes import pack, unpack
from fairvolt.host.node_faults import Fault
from fairvolt.host.open_radio import OpenRadio
from fairvolt.host.scripted_node import ScriptedNode
from fairvolt.host.store import VirtualDisk
from fairvolt.host.store_file import open_store, read_store
from fairvolt.radio.framing import Framing
from fairvolt.radio.links import RadioEvent, radio_events
from fairvolt.scenario.generate import harrowmere
from fairvolt.signals import MEASUREMENT

NEWS = Fact(9, 1, 5, (0,), b"news")


class Mesh:
    def __init__(self, devices=40, feeders=1, shrunk=1.0, **radio):
        world = harrowmere(devices, feeders=feeders)
        buses = replace(world.buses, x_m=world.buses.x_m * shrunk, y_m=world.buses.y_m * shrunk)
        world = replace(world, buses=buses, radio=replace(world.radio, **radio))
        if feeders > 1:
            world = replace(world, links=np.r_[world.links, [[0, devices - 1]]])
        fleet, self.zone, self.disk = commission(world), world.devices.zone, VirtualDisk()
        placement = Placement.of(fleet, np.zeros(devices, int), 1)
        script = world.radio, radio_events(world), []
        self.node = ScriptedNode(fleet, placement, find_rule("corridor"), *script, 1, self.disk)
        self.facts, self.tick = self.node.core.facts, 0

    def run(self, seconds):
        """Returns how many letters about facts were sent."""
        letters = 0
        for tick in range(self.tick, self.tick + round(10 * seconds)):
            output = self.node.step(tick, tick / 10, np.empty(0, MEASUREMENT))
            self.node.arrive(tick, output.frames, output.mail)
            letters += sum(is_about_facts(mail.body) for mail in output.mail)
        self.tick = tick + 1
        return letters

    def holders(self, fact):
        return [device for device in range(len(self.zone)) if self.facts.held_by(device).get(fact.key) == fact]

    def crash(self, devices, down_s, disk="kept"):
        self.node.add(Fault(self.tick, "crash", list(devices), round(10 * down_s), disk))


def test_news_reaches_a_quiet_zone_and_then_costs_nothing():
    mesh = Mesh()
    assert mesh.run(20) == 0
    mesh.facts.give([0], NEWS)
    mesh.run(6)
    assert len(mesh.holders(NEWS)) == 40
    mesh.run(5)
    assert mesh.run(30) == 0


def test_a_switchs_state_crosses_a_long_mesh_without_stalling():
    mesh = Mesh(300)
    for version in range(3):
        mesh.facts.give([0], state := NEWS._replace(kind=FactKind.SWITCH, version=version))
        mesh.run(7)
        assert len(mesh.holders(state)) == 300


def test_versions_merge_alike_in_any_order():
    versions = [NEWS, NEWS._replace(version=6, value=b"a"), NEWS._replace(version=6, value=b"b")]
    mesh = Mesh()
    for device, order in enumerate(itertools.permutations(versions)):
        for fact in order * 2:
            mesh.facts.give([device], fact)
    assert mesh.holders(versions[-1]) == [*range(6)]
    assert mesh.facts.outranking(0, NEWS).version == 7


def test_only_its_zone_and_that_zones_relay_hold_a_fact():
    mesh, for_both = Mesh(feeders=2), NEWS._replace(subject=2, zones=(0, 1))
    mesh.facts.give([3], NEWS)
    mesh.facts.give([3], for_both)
    mesh.run(15)
    assert mesh.holders(NEWS) == [*np.flatnonzero(mesh.zone == 0), 39]
    assert len(mesh.holders(for_both)) == 40
    assert mesh.run(30) == 0


@pytest.mark.parametrize("disk", ["kept", "old", "lost"])
def test_a_box_that_was_down_catches_up_with_many_facts_and_a_long_one(disk):
    mesh = Mesh()
    facts = [NEWS._replace(subject=number) for number in range(30)] + [Fact(8, 0, 1, (0,), bytes(range(250)))]
    for fact in facts[:20]:
        mesh.facts.give([0], fact)
    mesh.run(10)
    mesh.crash([20], 15, disk)
    for fact in facts[20:]:
        mesh.facts.give([0], fact)
    mesh.run(15 + 15)
    assert sorted(mesh.facts.held_by(20).values()) == sorted(facts)


def test_a_zone_that_reboots_together_keeps_its_facts_and_one_disk_is_enough():
    mesh = Mesh()
    mesh.facts.give([0], NEWS)
    mesh.run(8)
    mesh.crash([7], 1)
    mesh.crash({*range(40)} - {7}, 1, "lost")
    mesh.run(1.1)
    assert mesh.holders(NEWS) == [7]
    mesh.run(15)
    assert len(mesh.holders(NEWS)) == 40


def test_a_fact_counts_as_saved_only_once_a_full_disk_has_room():
    mesh = Mesh()
    mesh.disk.full.add(0)
    mesh.facts.give([0], NEWS)
    mesh.run(6)
    assert not mesh.facts.is_saved(0, NEWS)
    mesh.disk.full.clear()
    mesh.run(6)
    assert mesh.facts.is_saved(0, NEWS)


def test_what_is_not_admitted_is_not_taken_and_is_asked_for_ever_more_seldom():
    mesh = Mesh()
    mesh.facts.give([0], NEWS)
    mesh.facts.admits = lambda fact: False
    mesh.run(120)
    assert mesh.run(60) < 30
    assert mesh.holders(NEWS) == [0]


def test_the_only_one_that_lacks_a_fact_goes_on_asking_promptly_though_its_first_answers_are_lost():
    mesh = Mesh(100, shrunk=0.05, channel="fsk150")
    mesh.facts.give(list(range(100)), NEWS)
    mesh.run(5)
    mesh.facts.admits = lambda fact: False
    mesh.crash([7], 1, "lost")
    mesh.run(25)
    mesh.facts.admits = lambda fact: True
    mesh.run(6)
    assert len(mesh.holders(NEWS)) == 100


def test_loss_does_not_raise_the_traffic():
    letters = []
    for loss in (0.0, 0.2, 0.5, 0.8):
        mesh = Mesh(100)
        mesh.node.add(RadioEvent(0, "radio", None, {"loss": loss}))
        mesh.run(5)
        mesh.facts.give([0], NEWS)
        letters.append([mesh.run(5) for _ in range(6)])
    assert np.max(letters[1:]) <= np.max(letters[0])


def test_a_crowd_on_one_channel_needs_few_letters_with_or_without_loss():
    for loss in (0.0, 0.5):
        mesh = Mesh(300, shrunk=0.05, channel="fsk150")
        mesh.node.add(RadioEvent(0, "radio", None, {"loss": loss}))
        mesh.run(3)
        mesh.facts.give([0], NEWS)
        assert mesh.run(4) < 30
        assert len(mesh.holders(NEWS)) == 300
        mesh.crash(range(100, 250), 1, "lost")
        assert mesh.run(12) < 60
        assert len(mesh.holders(NEWS)) == 300


def test_an_agent_takes_a_strangers_facts_and_digests_but_no_other_mail():
    rule, ids = find_rule("corridor"), np.array([0], np.uint32)
    radio, frames = (
        OpenRadio(ids, ids[None] + 1, rule.frame_type(), Framing(overheard=True)),
        np.zeros(1, rule.frame_type()),
    )
    frames["version"], frames["sender"], frames["to"] = FRAME_VERSION, 7, NOBODY - 4321
    (body,), _ = first_letters([NEWS])
    for letter in (news := Mail(7, int(NOBODY), body), Mail(7, 5, body), Mail(7, int(NOBODY), b"\1")):
        radio.overhear(letter)
    radio.hear(7, unpack(rule, list(pack(rule, frames))))
    heard = radio.deliver(1, np.ones(1, bool))
    assert heard.mail == [(0, news)] and heard.frames["to"].tolist() == [NOBODY - 4321]


def test_a_store_keeps_facts_and_finds_one_that_is_damaged(tmp_path):
    entry, path = NEWS.entry(4), tmp_path / "records.sqlite"
    with open_store(path) as store:
        store.execute("INSERT INTO records VALUES (?, ?, ?, ?)", entry)
    store.close()
    assert read_store(path) == ([entry], True)
    assert stored_fact(entry) == NEWS
    assert stored_fact(entry._replace(body=entry.body.replace(b"news", b"mews"))) is None


def test_letters_that_are_cut_short_or_random_give_no_error():
    rng, reader = np.random.default_rng(1), Reader()
    for first, size in itertools.product(b"\xf0\xf1\xf2\xff", range(90)):
        body = bytes([first]) + rng.bytes(size)
        assert reader.facts_in(body) == []
        assert (Summary.decode(body) is None) == ((first, size) != (0xF2, 35))
    assert list(decoded(NEWS.encode() + NEWS.encode()[:-1])) == [NEWS]
    with pytest.raises(ValueError, match="at most"):
        Mesh().facts.give([0], NEWS._replace(value=bytes(FACT_LIMIT_BYTES)))
