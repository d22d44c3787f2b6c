"""What a stolen host can put in its cell's store about a device's home or a leap in time, and for how long."""

import struct
from collections import Counter

import numpy as np
import pytest
from rigs.grids.switched_grids import two_feeders
from rigs.processes.credentials import AUTHORITY, keyring_of

from fairvolt.commissioning.commission import commission
from fairvolt.control.facts.as_items import Kept, row_of
from fairvolt.control.facts.fact import NO_ZONE, Fact, FactKind
from fairvolt.control.facts.statements import Statement, statement_in
from fairvolt.control.node import Inputs, Node
from fairvolt.control.orders.inheritance import home_noted, inherited
from fairvolt.control.orders.leaps import Leap, state_leap
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.registry.placement import Placement
from fairvolt.control.rules import find_rule
from fairvolt.host.notary import HostNotary
from fairvolt.host.revocation_facts import RevocationFacts
from fairvolt.keys.revocations import Revocations
from fairvolt.signals import MEASUREMENT
from fairvolt.store.writes import Write

FLEET, HOSTS, THIEF = commission(two_feeders()), range(3), 2
PLACEMENT = Placement.of(FLEET, np.arange(6) % 3, 3)
TIMED = Order(0, 1, OrderKind.PAUSE, 0, given_s=1, length_ticks=100)
REVOKED = Revocations().without([THIEF])
OTHER_HOME = (1).to_bytes(4, "little")


class Cell:
    def __init__(self):
        self.tick, self.hosts, self.keyrings = 0, {}, [keyring_of(host) for host in HOSTS]
        self.disks, self.unsynced = {}, {}
        for host in HOSTS:
            self.start(host)

    def start(self, host, disk=()):
        self.disks[host], self.unsynced[host] = {row[:3]: row for row in disk}, []
        rows = np.flatnonzero(PLACEMENT.hosts == host)
        node = Node(FLEET.take(rows), find_rule("none"), PLACEMENT.take(rows), nonce=self.tick)
        self.hosts[host] = node, RevocationFacts(node, self.keyrings[host])
        node.keeping.start(host, HOSTS, [*disk])
        node.move_to_store([])

    def store(self, host):
        return self.hosts[host][0].keeping.stores[host]

    def leapt(self):
        """Once the news has spread, by each honest host."""
        mail = []
        for _ in range(30):
            self.tick, arrived, mail = self.tick + 1, mail, []
            for host, (node, carrier) in self.hosts.items():
                own = [each for each in arrived if each.to_host == host]
                written, self.unsynced[host] = [(row, True) for row in self.unsynced[host]], []
                for row, _ in written:
                    self.disks[host][row[:3]] = row
                inputs = Inputs(self.tick, self.tick / 10, np.empty(0, MEASUREMENT), written=written, host_mail=own)
                output = node.step(inputs)
                mail += output.host_mail
                self.unsynced[host] = [*output.writes]
                carrier.tend()
        return [self.hosts[host][0].orders.leaps.ticks_since(TIMED) for host in HOSTS[:THIEF]]

    def revoke(self, revocations=REVOKED):
        del self.hosts[THIEF]
        self.keyrings[0].take_revocations(AUTHORITY.signed(revocations))


def test_a_false_leap_ends_with_the_revocation_and_a_true_one_stays():
    cell = Cell()
    state_leap(cell.store(0), 0, Leap(50, 400))
    state_leap(cell.store(1), 0, Leap(48, 400))
    state_leap(cell.store(THIEF), 0, Leap(1000, 10**6))
    assert cell.leapt() == [402 + 10**6] * 2
    state_leap(cell.store(0), 0, Leap(600, 100))
    cell.revoke()
    assert cell.leapt() == [502] * 2
    cell.start(0)
    assert cell.leapt() == [502] * 2


@pytest.mark.parametrize(
    ("seen", "leapt"),
    [([range(1000)], 0), ([range(100), range(500, 1000)], 401), ([range(300, 1000)], 290)],
    ids=["it saw every tick", "it saw a leap", "it has started since"],
)
def test_a_host_believes_in_no_leap_over_ticks_that_it_saw_pass_or_that_are_still_to_come(seen, leapt):
    cell = Cell()
    for leap in (Leap(10, 10**6), Leap(600, 300), Leap(2000, 10**6)):
        state_leap(cell.store(THIEF), 0, leap)
    cell.leapt()
    node, measured = cell.hosts[0][0], np.zeros(1, MEASUREMENT)
    for tick in (tick for ticks in seen for tick in ticks[::11]):
        node.step(Inputs(tick, tick / 10, measured))
    assert node.orders.leaps.ticks_since(TIMED) == leapt


def test_the_thiefs_replacement_is_heard_again():
    cell = Cell()
    cell.store(THIEF).state(FactKind.LEAPS.value, 0, 2**32 - 1, b"")
    cell.leapt()
    cell.revoke(later := REVOKED.with_reissued([THIEF]))
    cell.keyrings[THIEF] = keyring_of(THIEF, serial=later.serial_to_issue(THIEF), revocations=later)
    cell.start(THIEF)
    cell.leapt()
    state_leap(cell.store(THIEF), 0, Leap(50, 400))
    assert cell.leapt() == [400] * 2


def forgeries(statement):
    """In host 0's name."""
    signed = HostNotary(keyring_of(THIEF)).signed
    true = HostNotary(keyring_of(0)).signed(statement._replace(version=0, content=b""))
    return [statement, signed(statement), statement._replace(serial=true.serial, proof=true.proof)]


@pytest.mark.parametrize("forged", forgeries(Statement(0, FactKind.LEAPS.value, 0, 2**32 - 1, bytes(8))))
def test_nobody_can_displace_another_hosts_leap(forged):
    cell = Cell()
    state_leap(cell.store(0), 0, Leap(50, 400))
    cell.store(THIEF).file(Kept(forged.fact(), is_for_radio=False))
    assert cell.leapt() == [400] * 2


@pytest.mark.parametrize("forged", [None, *forgeries(Statement(0, FactKind.HOME.value, 0, 9, OTHER_HOME))])
def test_a_device_takes_its_home_from_its_own_hosts_word_alone(forged):
    cell = Cell()
    cell.store(0).state(FactKind.HOME.value, 0, 1, bytes(4))
    cell.store(THIEF).state(FactKind.HOME.value, 0, 9, OTHER_HOME)
    if forged:
        cell.store(THIEF).file(Kept(forged.fact(), is_for_radio=False))
    cell.leapt()
    cell.start(0)
    cell.leapt()
    (node := cell.hosts[0][0])._hand_inherited(0)
    assert home_noted(node.facts, 0) == (0, ())


def test_a_replacement_does_not_take_a_thiefs_word_that_a_moved_device_has_kept_no_orders():
    cell = Cell()
    cell.store(THIEF).state(FactKind.HOME.value, 2, 9, bytes(4))
    cell.leapt()
    cell.revoke(later := REVOKED.with_reissued([THIEF]))
    cell.keyrings[THIEF] = keyring_of(THIEF, serial=later.serial_to_issue(THIEF), revocations=later)
    cell.start(THIEF)
    (node := cell.hosts[THIEF][0]).facts.former_homes = {2: 1}
    cell.leapt()
    node._hand_inherited(2)
    pause = Order(1, 1, OrderKind.PAUSE, 0, given_s=1)
    assert inherited(home_noted(node.facts, 2), 0, [pause]) == {pause}


def test_a_replacement_takes_its_devices_homes_from_its_predecessor_and_can_outrank_that():
    cell = Cell()
    cell.store(THIEF).state(FactKind.HOME.value, 2, 2**32 - 1, OTHER_HOME)
    cell.leapt()
    cell.revoke(later := REVOKED.with_reissued([THIEF]))
    cell.keyrings[THIEF] = keyring_of(THIEF, serial=later.serial_to_issue(THIEF), revocations=later)
    cell.start(THIEF)
    cell.leapt()
    (node := cell.hosts[THIEF][0])._hand_inherited(2)
    assert home_noted(node.facts, 2) == (1, ())
    cell.store(THIEF).state(FactKind.HOME.value, 2, 1, bytes(4))
    assert cell.store(THIEF).stated(FactKind.HOME, 2).content == bytes(4)


def test_a_leap_in_many_zones_is_checked_and_read_once_by_each_host(monkeypatch):
    cell, calls = Cell(), Counter()
    for name in ("is_genuine", "is_void"):
        usual = getattr(HostNotary, name)
        monkeypatch.setattr(HostNotary, name, lambda *own, name=name, usual=usual: calls.update([name]) or usual(*own))
    for zone in range(600):
        state_leap(cell.store(THIEF), zone, Leap(50, 400))
    assert cell.leapt() == [400] * 2
    assert all(node.orders.leaps.of(599) for node, _ in cell.hosts.values())
    assert max(calls.values()) <= 600 * len(HOSTS)


def as_0_4_stored(host, from_tick):
    leap = Fact(FactKind.LEAPS.value, 0, from_tick + 400, (0,), struct.pack("<II", from_tick, 400))
    home = Fact(FactKind.HOME.value, 3, 1, (NO_ZONE,), OTHER_HOME)
    items = Kept(leap, is_for_radio=False).item, Kept(home, is_for_radio=True).item
    return [row_of(host, Write(item.key, item)) for item in items]


@pytest.mark.parametrize("from_tick", [50, 65_536])  # the second reads as a statement with a wrong proof
def test_what_0_4_stored_unsigned_keeps_its_leaps_and_lets_an_empty_disk_catch_up(from_tick):
    cell = Cell()
    for host in HOSTS:
        cell.start(host, as_0_4_stored(host, from_tick))
    assert cell.leapt() == [400] * 2
    cell.start(1, kept := [row for row in cell.disks[1].values() if row.body])
    assert cell.hosts[1][0].orders.leaps.ticks_since(TIMED) == 400
    assert not {*kept} & {*as_0_4_stored(1, from_tick)}
    cell.start(0)
    assert cell.leapt() == [400] * 2
    assert not cell.store(0).replica.is_getting


def test_a_statement_comes_back_from_its_fact_and_a_short_one_does_not():
    statement = Statement(3, FactKind.HOME.value, 7, 2, b"content", 5, b"proof")
    assert statement_in(fact := statement.fact()) == statement
    assert {statement_in(fact._replace(value=fact.value[:size])) for size in range(9)} == {None}
