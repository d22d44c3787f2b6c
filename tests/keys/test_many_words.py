"""Signed states at the stated limits: a switch that concerns many zones, and many switches."""

import pytest
from keys.test_switches_on_hosts import HOSTS, TOKEN, Cell, state
from rigs.processes.credentials import AUTHORITY, keyring_of

from fairvolt.control.facts.as_items import Kept
from fairvolt.control.facts.fact import FACT_LIMIT_BYTES, MOST_ZONES, FactKind
from fairvolt.control.facts.switch_words import Words, bare
from fairvolt.keys.revocations import Revocations
from fairvolt.keys.switch_signer import MachineSignatory, signed_state


def wide(is_open, version, zones, secret):
    fact = state(is_open, version)
    return signed_state(fact._replace(zones=(*fact.zones, *range(100, 100 + zones - len(fact.zones)))), secret)


@pytest.mark.parametrize("zones", [150, 400, MOST_ZONES])
def test_the_latest_word_on_a_switch_of_many_zones_is_kept(zones):
    words = Words(MachineSignatory(keyring_of(0)))
    for host in range(12):
        words.add(wide(True, 5, zones, keyring_of(host).credential.api))
    assert words.add(latest := wide(False, 6, zones, TOKEN))
    assert words.on(latest.subject)[-1] == latest
    assert len(words.encode(latest.subject)) < FACT_LIMIT_BYTES - 200


@pytest.mark.parametrize("zones", [400, MOST_ZONES])
def test_hosts_that_have_signed_an_earlier_state_of_it_follow_the_operator(zones):
    cell = Cell()
    for host in HOSTS:
        cell.store(host).file(Kept(wide(True, 5, zones, cell.keyrings[host].credential.api), is_for_radio=False))
    assert cell.run() == {True}
    assert cell.plant(latest := wide(False, 6, zones, TOKEN)) == {False}
    cell.restart(0, 1)
    assert cell.run() == {False} and bare(cell.store(0).latest(latest)) == bare(latest)


def cell_with_states(count):
    cell = Cell()
    for subject in range(1, count + 1):
        for host in HOSTS:
            word = signed_state(state(True, 5)._replace(subject=subject), cell.keyrings[host].credential.api)
            cell.store(host).file(Kept(word, is_for_radio=False))
    cell.run()
    return cell


@pytest.fixture
def checked(monkeypatch):
    facts, author = [], MachineSignatory.author
    monkeypatch.setattr(MachineSignatory, "author", lambda self, fact: facts.append(fact) or author(self, fact))
    return facts


def test_a_revocation_checks_a_few_words_however_many_switches_have_a_state(checked):
    cell = cell_with_states(60)
    checked.clear()
    cell.keyrings[0].take_revocations(AUTHORITY.signed(Revocations().without([TOKEN.badge.holder])))
    cell.hosts[0][1].tend()
    assert 0 < len(checked) <= len(HOSTS)


def test_a_start_states_no_word_anew():
    cell = cell_with_states(20)
    stated = [*cell.store(0).statements(FactKind.SWITCH_WORDS)]
    cell.restart(0)
    assert sorted(cell.store(0).statements(FactKind.SWITCH_WORDS)) == sorted(stated)
