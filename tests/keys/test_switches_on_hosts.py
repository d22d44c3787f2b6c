"""A host speaks only of the switches on its own maps, and its revocation takes back what it said."""

import random
from dataclasses import replace
from itertools import count

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.grids.switched_grids import two_feeders
from rigs.processes.changing_fleet import Hosts
from rigs.processes.credentials import AUTHORITY, keyring_of
from rigs.processes.real_cluster import until

from fairvolt.commissioning.commission import commission
from fairvolt.control.facts.as_items import Kept
from fairvolt.control.facts.switch_keepers import Speakers
from fairvolt.control.facts.switch_words import Words, bare
from fairvolt.control.node import Inputs, Node
from fairvolt.control.registry.placement import Placement
from fairvolt.control.rules import find_rule
from fairvolt.host.api_messages import SWITCHES_PATH
from fairvolt.host.revocation_facts import RevocationFacts
from fairvolt.host.switch_desk import answer_switch, parse_switch
from fairvolt.keys.badge import FIRST_PERSON, Right
from fairvolt.keys.revocations import MOST_EXCEPTIONS, NAMES_KEPT, Revocations
from fairvolt.keys.scope import Scope
from fairvolt.keys.switch_signer import MachineSignatory, signed_state
from fairvolt.operator.client import Client
from fairvolt.signals import MEASUREMENT
from fairvolt.wire.folder import ClusterFolder

FLEET, HOSTS, THIEF = commission(two_feeders()), range(3), 2
PLACEMENT = Placement.of(FLEET, np.arange(6) % 3, 3)
TOKEN = AUTHORITY.token("ann", Right.CHANGE, 1)


def state(is_open, version):
    return FLEET.maps[0].report("S1", not is_open, version)


def word_of(host, is_open, version):
    return signed_state(state(is_open, version), keyring_of(host).credential.api)


class Cell:
    def __init__(self, speakers=HOSTS, old=()):
        self.tick, self.hosts, self.keyrings = 0, {}, [keyring_of(host) for host in HOSTS]
        self.disks, self.unsynced, self.speakers = {}, {}, Speakers(speakers)
        for host in HOSTS:
            self.start(host, is_old=host in old)
        self.run()

    def start(self, host, disk=(), is_old=False):
        self.disks[host], self.unsynced[host] = {row[:3]: row for row in disk if row.body}, []
        rows = np.flatnonzero(PLACEMENT.hosts == host)
        node = Node(FLEET.take(rows), find_rule("none"), PLACEMENT.take(rows), nonce=self.tick)
        speakers = {subject: self.speakers for _, subject in FLEET.maps[0].usual_states()}
        self.hosts[host] = node, RevocationFacts(node, self.keyrings[host], speakers)
        if is_old:
            node.keeping.on_start = None
        node.keeping.start(host, HOSTS, [*self.disks[host].values()])
        node.move_to_store([])

    def restart(self, *hosts):
        for host in hosts:
            self.start(host, self.disks[host].values())
            self.run()

    def store(self, host):
        return self.hosts[host][0].keeping.stores[host]

    def plant(self, fact):
        """Past every check of the thief's own."""
        self.store(THIEF).replica.put(Kept(fact, is_for_radio=False).item)
        return self.run()

    def tell(self, host, is_open, version, token=None):
        message = {"switch": "S1", "state": "open" if is_open else "closed", "version": version}
        message |= {"stored": signed_state(state(is_open, version), token).encode().hex()} if token else {}
        answer = answer_switch(self.hosts[host][0], 0, parse_switch(message), {f"{n}": n for n in range(6)}, [host])
        self.run()
        return answer

    def revoke(self, *others):
        del self.hosts[THIEF]
        self.keyrings[0].take_revocations(AUTHORITY.signed(Revocations().without([THIEF, *others])))
        return self.run()

    def run(self):
        """Returns whether S1 is open, by each honest controller."""
        mail = []
        for _ in range(20):
            self.tick, arrived, mail = self.tick + 1, mail, []
            for host, (node, carrier) in self.hosts.items():
                own = [each for each in arrived if each.to_host == host]
                written, self.unsynced[host] = [(row, True) for row in self.unsynced[host]], []
                self.disks[host] |= {row[:3]: row for row, _ in written}
                inputs = Inputs(self.tick, self.tick / 10, np.empty(0, MEASUREMENT), written=written, host_mail=own)
                output = node.step(inputs)
                mail, self.unsynced[host] = mail + output.host_mail, [*output.writes]
                carrier.tend()
        nodes = [self.hosts[host][0] for host in HOSTS[:THIEF]]
        return {"S1" in node.following.moved(device) for node in nodes for device in node.ids.tolist()}


@pytest.mark.parametrize("truth", [None, False, True])
def test_a_hosts_lie_ends_with_its_revocation_and_the_truth_comes_back(truth):
    cell = Cell()
    if truth is not None:
        cell.tell(0, truth, 5)
    assert cell.plant(word_of(THIEF, not truth, 2**63)) == {not truth}
    cell.restart(0, 1)
    assert cell.revoke() == {bool(truth)}
    cell.start(0)  # on an empty disk
    assert cell.run() == {bool(truth)}
    assert not cell.tell(1, not truth, 6)["overruled"] and cell.run() == {not truth}
    assert all(cell.store(host).has_synced(state(not truth, 6)) for host in (0, 1))
    assert not cell.store(0).has_synced(state(truth, 7))  # though the lie outranks it


def test_a_state_that_a_person_told_through_a_host_outlasts_its_revocation():
    cell = Cell()
    cell.tell(THIEF, True, 5, TOKEN)
    assert cell.revoke() == {True}


FORGED = word_of(0, False, 9)
LIES = {
    "unsigned": state(True, 9),
    "its own word": word_of(THIEF, True, 9),
    "another's word, altered": FORGED._replace(value=FORGED.value[:1] + b"\0" + FORGED.value[2:-1] + b"\0"),
    "another's word, ended otherwise": FORGED._replace(value=FORGED.value[:-1] + b"\0"),
    "an old word, dated later": word_of(0, True, 1)._replace(version=9),
    "a reader's word": signed_state(state(True, 9), AUTHORITY.token("bob", Right.READ, 1)),
    "a narrow key's word": signed_state(state(True, 9), AUTHORITY.token("bob", Right.CHANGE, 1, Scope.of(["pause"]))),
}


@pytest.mark.parametrize("lie", LIES)
def test_a_host_with_no_device_on_its_map_moves_no_switch(lie):
    cell = Cell(speakers=(0, 1))
    assert cell.plant(LIES[lie]) == {False}
    cell.restart(0, 1)
    assert cell.run() == cell.revoke() == {False}
    cell.start(0)
    assert cell.run() == {False}
    cell.tell(0, True, 2)
    assert cell.run() == {True}


@pytest.mark.parametrize("order", [(0, 1, 2), (2, 1, 0)])
@pytest.mark.parametrize("upgraded_first", range(3))
def test_a_state_outlasts_a_rolling_upgrade_and_then_a_revocation(order, upgraded_first):
    cell = Cell(old=HOSTS)
    cell.restart(*order[:upgraded_first])
    cell.tell(order[-1], True, 5)
    for host in order[upgraded_first:]:
        assert cell.run() == {True}
        cell.restart(host)
    assert cell.run() == {True}
    if not upgraded_first or order[-1] != THIEF:  # or it is the word of that host alone
        assert cell.revoke() == {True}


@pytest.mark.parametrize("sign", [lambda fact: fact, lambda fact: signed_state(fact, keyring_of(1).credential.api)])
def test_a_host_relays_the_state_of_a_switch_that_is_on_no_map_of_its_own(sign):
    facts = Cell().hosts[0][0].facts
    facts.give([0], foreign := sign(state(True, 5)._replace(subject=7)), teller=1)
    assert facts.held_by(0)[foreign.key] == foreign


def test_what_a_drained_host_had_heard_outlasts_its_revocation():
    cell = Cell()
    cell.tell(THIEF, True, 5)
    cell.speakers = Speakers((0, 1), HOSTS)
    cell.restart(0, 1)
    assert cell.revoke() == {True}


@pytest.mark.parametrize("is_handed_over", [False, True])
def test_a_host_keeps_its_own_word_though_many_others_have_signed_that_report(is_handed_over):
    everybody = range(20)

    def outranking(version):
        own = max(word_of(host, True, version) for host in (0, 1))
        return [host for host in everybody[3:] if word_of(host, True, version) > own]

    version = next(each for each in count(1) if len(outranking(each)) > 8)
    cell = Cell(speakers=everybody)
    for host in () if is_handed_over else (0, 1):
        cell.tell(host, True, version)
    for word in sorted(word_of(host, True, version) for host in outranking(version)):
        cell.plant(word)
    if is_handed_over:
        cell.speakers = Speakers((0, 1), everybody)
        cell.restart(0, 1)
    assert cell.revoke(*everybody[3:]) == {True}
    cell.start(0)
    assert cell.run() == {True}


def test_a_flood_of_words_crowds_out_only_its_authors_own():
    words = Words(MachineSignatory(keyring_of(0)))
    words.add(true := word_of(1, True, 1))
    for zone in range(50):
        lie = state(False, 9)._replace(zones=(zone + 5,) * (1 + 40 * (zone % 20)))
        words.add(signed_state(lie, keyring_of(THIEF).credential.api))
    assert true in words.on(true.subject) and len(words.encode(true.subject)) < 1800


@pytest.mark.parametrize("seed", range(6))
def test_after_a_revocation_the_latest_honest_report_holds(seed):
    dice, cell, reports = random.Random(seed), Cell(), [state(False, 0)]
    for version in range(1, 9):
        is_open, host = dice.random() < 0.5, dice.randrange(2)
        match dice.randrange(5):
            case 0:
                cell.plant(word_of(THIEF, is_open, dice.choice([version, 2**62 + version])))
            case 1:
                cell.plant(state(is_open, 2**62 + version))
            case 2:
                cell.start(host, dice.choice([(), cell.disks[host].values()]))
                cell.run()
            case kind:
                cell.tell(host, is_open, version, TOKEN if kind == 3 else None)
                reports.append(state(is_open, version))
    assert cell.revoke() == {reports[-1] == state(True, reports[-1].version)}
    assert all(bare(cell.store(host).latest(reports[0]) or reports[0]) == reports[-1] for host in (0, 1))


def test_real_hosts_keep_what_a_drained_one_was_told_and_drop_what_a_stolen_one_says(tmp_path):
    scenario = two_feeders(duration_s=600)
    with Hosts(tmp_path, scenario, hosts=4) as fleet:

        def all_hold(*moved):
            states = [state for name, state in fleet.statuses().items() if name not in fleet.unwatched]
            return states and all(state.get("moved_switches") == [*moved] for state in states)

        def says(host, switch, state):
            client, message = Client(ClusterFolder(fleet.cluster)), {"switch": switch, "state": state}
            until(lambda: client.tell(host, SWITCHES_PATH, message)["status"] == "heard")

        says(3, "S1", "open")
        until(lambda: all_hold("S1"))
        fleet.prepare_again(scenario, "--drain", 3)
        fleet.ask("handover", "--restart")
        until(lambda: all_hold("S1"))
        says(2, "breaker", "open")
        until(lambda: all_hold("S1", "breaker"))
        fleet.unwatched = {name for name, state in fleet.statuses().items() if state["host"] == 2}
        fleet.ask("revoke", "host-3")
        fleet.ask("revoke", "host-2")
        until(lambda: all_hold("S1"))
        fleet.assert_sound()


def full_after(revocations):
    """Two lists: a rotation after the thief was replaced, and one with so many more revoked that it must drop that."""
    reissued = revocations.with_reissued([THIEF])
    rotated = replace(reissued.advanced(), least_of_machines=reissued.version, exceptions={NAMES_KEPT: 1})
    return rotated, rotated.without(range(FIRST_PERSON, FIRST_PERSON + MOST_EXCEPTIONS))


@pytest.mark.parametrize("loses_its_disk", [False, True])
def test_a_lie_stays_void_when_a_full_list_no_longer_names_its_author(loses_its_disk):
    cell = Cell()
    assert cell.plant(word_of(THIEF, True, 9)) == {True}
    assert cell.revoke() == {False}
    for later in (lists := full_after(cell.keyrings[0].revocations)):
        cell.keyrings[0].take_revocations(AUTHORITY.signed(later))
        assert cell.run() == {False}
    assert not lists[-1].is_revoked_since(THIEF, 1)
    for host in (0, 1):
        cell.keyrings[host] = keyring_of(host, revocations=lists[-1])
        cell.start(host, () if loses_its_disk and host else cell.disks[host].values())
        assert cell.run() == {False}
    assert cell.tell(0, True, 10) and cell.run() == {True}


@still_broken("0.4.0 noted no author, so each host that is upgraded signs what it holds as its own")
def test_a_lie_from_before_the_upgrade_ends_with_the_revocation():
    cell = Cell(old=HOSTS)
    cell.tell(THIEF, True, 5)
    cell.restart(0, 1)
    assert cell.run() == {True}
    beliefs = cell.revoke()
    assert_mended(beliefs == {False}, beliefs)
