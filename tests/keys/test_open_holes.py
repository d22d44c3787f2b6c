"""What a thief can still do. Each has its row in docs/known-issues.md."""

from contextlib import ExitStack, closing

import pytest
from keys.test_links import Street, pause_of
from known_faults import assert_mended, still_broken
from rigs.drills.hosts import village
from rigs.processes.credentials import AUTHORITY, keyring_of
from rigs.processes.real_cluster import until

from fairvolt.commissioning.commission import commission
from fairvolt.control.node import Node
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.registry.records import VERSIONS_PER_EPOCH, Entry
from fairvolt.control.rules import find_rule
from fairvolt.host.api_gate import judge
from fairvolt.host.order_authors import admit_authors
from fairvolt.keys import waking
from fairvolt.keys.authority import Authority
from fairvolt.keys.badge import Right
from fairvolt.keys.revocations import Revocations
from fairvolt.keys.scope import Scope
from fairvolt.keys.signer import Signer
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.broadcast import Cargo
from fairvolt.wire.endpoint import Endpoint


@still_broken("all boxes share the key of their frames")
def test_a_box_sends_no_frame_in_anothers_name(monkeypatch):
    with Street(monkeypatch) as street:
        third, second = street.boxes[2], street.boxes.pop(1)
        third._number, third._start = 1, second._start
        assert_mended((0, Cargo.FRAME, 1) not in (taken := street.run(2)), taken)


@still_broken("two peers are enough, though they may have missed the same revocation")
def test_three_machines_of_six_do_not_vouch_for_each_other():
    addresses, keyrings = loopback_addresses(6, 0).hosts, [*map(keyring_of, range(3))]
    with ExitStack() as held:
        ends = [held.enter_context(closing(Endpoint(n, addresses[n], keyrings[n]))) for n in range(3)]
        for number, end in enumerate(ends):
            for peer in {*range(6)} - {number}:
                end.add_peer(peer, addresses[peer], {})
        assert not keyrings[0].has_caught_up

        def have_met():
            for end in ends:
                end.greet_silent()
                end.receive(0)
            return keyrings[0].consulted == {1, 2}

        until(have_met)
    assert_mended(not keyrings[0].has_caught_up, keyrings[0].consulted)


def test_a_new_key_shuts_out_whoever_has_copied_the_operators_key(machines):
    token = Authority(machines.folder.operator_key()).token("thief", Right.CHANGE, 2**32 - 1)
    assert machines.taking(token.text(), {})
    assert machines.do("rotate-keys", "--replace-operator-key") == 0
    assert not machines.taking(token.text(), {})


@still_broken("a box that was replaced may have only one neighbor to tell it so")
def test_no_single_neighbor_stops_a_box_as_if_that_was_replaced():
    street = pytest.importorskip("drill_agents").settled(3)
    record = (box := street.serving[0]).node.registry.record(0)
    street.kill(1, down_ticks=5)
    false = record._replace(version=record.version + VERSIONS_PER_EPOCH)
    street.disks[1].write(street.tick, [Entry(1, 0, false.version, false.encode())])
    street.disks[1].poll(street.tick + 1)
    street.run(30)
    street.settle()
    assert_mended(street.serving[0] is box, box.node.registry.recovery.delay)


@still_broken("whether an order is admitted never changes, or a box on an empty disk could not get its pause back")
def test_a_neighbor_cannot_pass_on_a_new_order_of_a_revoked_key():
    ann = AUTHORITY.token("ann", Right.CHANGE, 1, Scope.of(["pause"]))
    keyring = keyring_of(0, "agent", revocations=Revocations().without([ann.badge.holder]))
    node = Node(commission(village(12)), find_rule("none"))
    node.orders.public_key = AUTHORITY.public_key
    admit_authors(node, keyring)
    node.facts.give([0], pause := Signer.of(ann).signed(Order(0, 1, OrderKind.PAUSE, 0, 1).fact()), teller=1)
    assert_mended(pause not in node.facts.held_by(0).values(), pause)


@still_broken("a crew must be able to stop a machine that commands, though it hears no peer")
def test_a_machine_whose_peers_are_silent_takes_no_pause_from_a_key_that_they_know_to_be_revoked(monkeypatch):
    monkeypatch.setattr(waking, "_WAIT_S", 0.01)
    keyring, ann = keyring_of(0), AUTHORITY.token("ann", Right.CHANGE, 1, Scope.of(["pause"]))
    keyring.linked.update({1, 2})
    entry = judge(pause_of(ann), keyring)
    assert_mended(entry.code != 200, entry.code)
