"""What a box has said of a switch ends with its revocation, and what the operator has said does not."""

import shutil
from dataclasses import replace
from itertools import combinations

import numpy as np
import pytest
from rigs.boxes.inverter_bench import Quirks, bench
from rigs.grids.switched_grids import two_feeders
from rigs.processes.credentials import AUTHORITY, keyring_of
from rigs.processes.real_cluster import started, until

from fairvolt.cli import main
from fairvolt.cluster.prepare_agents import prepare_agents, site
from fairvolt.commissioning.commission import commission
from fairvolt.control.facts.fact import NO_ZONE, Fact, FactKind, is_fact
from fairvolt.control.facts.holder import Holder
from fairvolt.control.frames import Delivery, Mail
from fairvolt.control.node import Inputs, Node
from fairvolt.control.registry.placement import Placement
from fairvolt.control.rules import find_rule
from fairvolt.host.api_messages import SWITCHES_PATH
from fairvolt.host.revocation_facts import RevocationFacts
from fairvolt.host.switch_desk import answer_switch, parse_switch
from fairvolt.keys.revocations import Revocations
from fairvolt.operator.client import Client
from fairvolt.signals import MEASUREMENT
from fairvolt.wire.addresses import loopback_addresses

FLEET, BOXES, THIEF = commission(two_feeders()), range(4), 1
LIE = FLEET.maps[0].report("S1", False, 5)


class Row:
    """Four boxes, of which each hears those up to `reach` places away."""

    def __init__(self):
        self.tick, self.reach, self.boxes, self.disks = 0, 1, {}, [{} for _ in BOXES]
        self.keyrings = [keyring_of(box, "agent") for box in BOXES]
        self.restart(*BOXES)

    def restart(self, *boxes):
        placement = replace(Placement.of(FLEET, np.arange(6), 6), backups=0)
        for box in boxes:
            node = Node(FLEET.take(rows := np.array([box])), find_rule("local"), placement.take(rows))
            node.load(np.array([0]), [each for each in self.disks[box].values() if each.body], np.array([False]))
            self.boxes[box] = node, RevocationFacts(node, self.keyrings[box])

    def tell(self, state, *boxes, version=None):
        for box in boxes:
            request = parse_switch({"switch": "S1", "state": state, "version": version or self.tick + 1})
            answer_switch(self.boxes[box][0], 0, request, {"box": box})
        self.run()

    def revoke(self):
        del self.boxes[THIEF]
        self.reach = 2
        for keyring in self.keyrings:
            keyring.take_revocations(AUTHORITY.signed(Revocations().without([THIEF])))
        self.run()

    def run(self):
        mail = []
        for _ in range(60):
            self.tick, arrived, mail = self.tick + 1, mail, []
            for box, (node, carrier) in self.boxes.items():
                own = [(0, letter) for letter in arrived if 0 < abs(letter.sender - box) <= self.reach]
                heard = Delivery.nothing(1, node.frame_type)._replace(mail=own)
                output = node.step(Inputs(self.tick, self.tick / 10, np.empty(0, MEASUREMENT), heard))
                self.disks[box] |= {entry[:3]: entry for entry in filter(is_fact, output.writes)}
                mail += output.mail
                carrier.tend()

    @property
    def beliefs(self):
        return {"open" if node.following.moved(box) else "closed" for box, (node, _) in self.boxes.items()}


@pytest.mark.parametrize(("truth", "lie"), [(None, "open"), ("open", "closed"), ("closed", "open")])
def test_a_lie_ends_with_the_revocation_even_after_restarts(truth, lie):
    row = Row()
    if truth:
        row.tell(lie, 0)
        row.tell(truth, 3)
    row.tell(lie, THIEF, version=2**63)
    assert row.beliefs == {lie}
    row.restart(*BOXES)
    row.revoke()
    assert row.beliefs == {truth or "closed"}


def test_so_does_one_that_had_come_in_but_was_not_read_yet():
    row, thief = Row(), Holder(THIEF)
    thief.hold(lie := FLEET.maps[0].report("S1", False, 5))
    thief.tell([lie.key], is_news=True)
    for keyring in row.keyrings:
        keyring.take_revocations(AUTHORITY.signed(Revocations().without([THIEF])))
    row.boxes[0][0].facts._read(0, Mail(THIEF, 0, thief.next_letter()))
    row.run()
    assert row.beliefs == {"closed"}


def test_a_true_state_that_it_only_passed_on_stays():
    row = Row()
    row.tell("open", 0)
    row.revoke()
    assert row.beliefs == {"open"}


def test_so_does_one_that_the_operator_told_it_first():
    row = Row()
    row.tell("open", THIEF, version=7)
    row.tell("open", 0, 2, version=7)
    row.revoke()
    assert row.beliefs == {"open"}


def test_so_does_one_that_an_earlier_release_stored():
    row = Row()
    for node, _ in row.boxes.values():
        node.facts.vouched = None
    row.tell("open", THIEF)
    row.restart(*BOXES)
    row.tell("closed", THIEF)
    row.revoke()
    assert row.beliefs == {"open"}


def test_a_lie_ends_though_those_who_first_heard_it_are_gone():
    row = Row()
    row.tell("open", THIEF)
    del row.boxes[0], row.boxes[2]
    row.revoke()
    assert row.beliefs == {"closed"}


def test_a_true_state_stays_though_the_box_that_was_told_it_has_lost_its_disk():
    row = Row()
    row.tell("open", 0)
    row.disks[0].clear()
    row.restart(0)
    row.revoke()
    row.boxes[0][0].facts.compare_with(0, 2, LIE.zones[0])  # as it would on hearing a frame, which these boxes lack
    row.run()
    assert row.beliefs == {"open"}


@pytest.mark.parametrize("sender", [THIEF, 3])
@pytest.mark.parametrize("value", [b"\0", bytes([255] * 8 + [0]), bytes([127] * 8 + [0])])
def test_an_unsigned_lie_ends_too_in_whatever_name_it_came(sender, value):
    row, thief = Row(), Holder(THIEF)
    row.tell("closed", 3)
    thief.hold(lie := LIE._replace(version=2**63, value=value))
    thief.tell([lie.key], is_news=True)
    row.boxes[0][0].facts._read(0, Mail(sender, 0, thief.next_letter()))
    row.run()
    row.restart(*BOXES)
    row.revoke()
    assert row.beliefs == {"closed"} and all(
        node.facts.held_by(box)[LIE.key].version == 1 for box, (node, _) in row.boxes.items()
    )


def test_a_state_that_was_told_to_a_box_of_an_earlier_release_spreads_and_outlasts_its_upgrade():
    row = Row()
    row.boxes[0][0].facts.vouched = None
    row.tell("open", 0)
    assert row.beliefs == {"open"}
    note = Fact(FactKind.HEARSAY.value, LIE.subject, 0, (NO_ZONE,), bytes(8) + (1).to_bytes(8) + LIE.value).entry(0)
    row.disks[0][note[:3]] = note
    row.restart(0)
    row.revoke()
    assert row.beliefs == {"open"}


def test_a_voucher_for_a_false_closing_ends_with_it():
    row = Row()
    row.tell("open", THIEF, version=2**63)
    row.boxes[THIEF][0].facts.conclude(
        THIEF, voucher := Fact(FactKind.IN_SERVICE.value, LIE.subject, 2**63, LIE.zones, b"")
    )
    row.run()
    assert voucher.key in row.boxes[3][0].facts.held_by(3)
    row.revoke()
    assert not any(voucher.key in node.facts.held_by(box) for box, (node, _) in row.boxes.items())


@pytest.mark.parametrize("broadcasts", [False, True])
def test_real_boxes_go_back_to_what_they_had_at_first_hand(tmp_path, broadcasts):
    scenario = replace(two_feeders(poll_s=1.0), links=np.array([*combinations(BOXES, 2), (4, 5)]))
    *ports, group = loopback_addresses(13, 0).hosts
    sites = {row: site(scenario, row, ports[row], ports[6 + row]) for row in range(6)}
    groups = dict.fromkeys(range(6 * broadcasts), ("239.255.74.1", group[1]))
    folder = prepare_agents(scenario, tmp_path / "out", "corridor", sites, groups=groups)
    client = Client(folder)

    def all_hold(boxes, *moved):
        return all(client.status(name).get("moved_switches") == [*moved] for name in scenario.devices.name[:boxes])

    def tell(box, switch, state):
        until(lambda: client.tell(box, SWITCHES_PATH, {"switch": switch, "state": state})["status"] == "heard")

    with bench(scenario, BOXES, [Quirks()] * 4, ports[6:10]), started() as start:
        for box in BOXES:
            start(tmp_path / "log", "agent", shutil.copy(folder.path / f"agents/agent-{box}.toml", tmp_path))
        for box in BOXES:
            tell(box, "breaker", "closed")
        tell(0, "S1", "open")
        tell(1, "tie", "closed")
        until(lambda: all_hold(4, "S1", "tie"))
        tell(3, "tie", "open")  # the others cannot tell this from a thief's own word
        tell(3, "breaker", "open")
        until(lambda: all_hold(4, "S1", "breaker"))
        # The last two were never started, and nobody could tell them.
        assert main(["revoke", "agent-3", "agent-4", "agent-5", "--timeout", "90", "--cluster", str(folder.path)]) == 0
        until(lambda: all_hold(3, "S1", "tie"))
