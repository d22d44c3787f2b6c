"""Which boxes get a new edition, and which editions a box takes."""

import random
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from fairvolt.agent.edition_keeping import EditionKeeping
from fairvolt.agent.edition_shelf import EditionShelf
from fairvolt.agent.settings import Neighbor, edition_text, read_settings
from fairvolt.agent.state import ReplicatedState, State
from fairvolt.cluster.box_editions import ESTIMATES
from fairvolt.cluster.earlier_agents import EarlierAgents
from fairvolt.cluster.prepare_agents import agent_path, prepare_agents, site
from fairvolt.control.registry.records import Engagement
from fairvolt.host.edition_pieces import hand_over
from fairvolt.keys.authority import Authority
from fairvolt.keys.edition import Edition, SignedSettings
from fairvolt.keys.keyring import Keyring
from fairvolt.operator import sending_settings
from fairvolt.operator.sending_settings import Sending, Wanted
from fairvolt.scenario.generate import harrowmere


def prepared(world, rows, path):
    takes_part = np.isin(range(len(world.devices)), rows)
    world = replace(world, devices=replace(world.devices, takes_part=takes_part))
    world = replace(world, inverters=replace(world.inverters, poll_s=1.0, lag_s=2.0, step_pu=0.0004))
    sites = {row: site(world, row, ("127.0.0.1", 1 + row), ("127.0.0.2", 1 + row)) for row in rows}
    folder = prepare_agents(world, path, "corridor", sites, earlier=EarlierAgents(path) if path.exists() else None)
    return folder, {row: agent_path(path, row).read_bytes() for row in rows}


def test_one_more_roof_changes_few_files_and_leaves_no_box_far_from_its_true_settings(tmp_path):
    world, every = harrowmere(400, feeders=2), range(400)
    new = int(np.flatnonzero(world.devices.kind == 0)[-9])
    _, before = prepared(world, [row for row in every if row != new], tmp_path / "pilot")
    folder, after = prepared(world, every, tmp_path / "pilot")
    changed = {row for row in before if before[row] != after[row]}
    assert {*dict(read_settings(agent_path(folder.path, new)).neighbors)} <= changed and len(changed) < 60
    assert prepared(world, every, folder.path)[1] == after and len(folder.plan()["editions"]) == 2

    exact, _ = prepared(world, every, tmp_path / "exact")
    for row in every[::7]:
        own, true = (read_settings(agent_path(each.path, row)) for each in (folder, exact))
        assert (own.neighbors, own.edition.number) == (true.neighbors, 1 + (row in changed or row == new))
        assert (text := folder.settings_path(row).read_text()) == edition_text(own) and "credential" not in text
        for name in own.controller.dtype.names:
            slack = (0.03, 1e-4) if name in ESTIMATES else (0, 0)
            np.testing.assert_allclose(own.controller[name], true.controller[name], *slack)


@pytest.fixture
def box(tmp_path):
    folder, _ = prepared(harrowmere(12, feeders=1), range(12), tmp_path / "pilot")
    filed = read_settings(agent_path(folder.path, 0))

    def start(credential=filed.credential):
        shelf = EditionShelf(filed, tmp_path, Keyring(credential))
        return shelf, EditionKeeping(shelf, ReplicatedState(0), lambda neighbor, message: {})

    def signed(number, settings=filed, by=folder.authority(), padding=""):  # noqa: B008
        text = f"{edition_text(settings)}# {padding}\n"
        return by.publishing(SignedSettings.of(settings.id, Edition(number, "0000abcd"), text))

    return SimpleNamespace(filed=filed, start=start, signed=signed, folder=folder, data=tmp_path)


def sent(keeping, signed):
    return hand_over(signed, lambda piece: keeping.answer_office(piece).body)


def test_a_box_takes_only_its_own_later_edition_from_its_own_operator(box):
    shelf, keeping = box.start()
    assert sent(keeping, box.signed(3))["saved"] == "3-0000abcd"
    assert sent(keeping, box.signed(2))["saved"] == "3-0000abcd"
    stronger = box.filed.controller.copy()
    stronger["kva"] *= 2
    for unfit, why in [
        (box.signed(4, by=Authority(bytes(32))), "not signed"),
        (box.signed(4, read_settings(agent_path(box.folder.path, 1))), "another box"),
        (box.signed(4, replace(box.filed, broadcast=("239.255.74.1", 7398))), "copy its new file"),
        (box.signed(4, replace(box.filed, controller=stronger)), "rating"),
        (box.signed(4, replace(box.filed, mesh_size=0)), "mesh_size"),
        (box.signed(2**40), "too far ahead"),
    ]:
        assert (answer := sent(keeping, unfit))["status"] == "refused" and why in answer["reason"]
    for junk in ({}, {"box": 0}, {"box": 0, "name": "", "at": 0, "size": 1, "piece": "zz"}, {"box": [0]}):
        assert keeping.answer_office(junk).body["status"] == "refused"
    assert shelf.latest[0].edition.number == box.start()[0].latest[0].edition.number == 3
    assert box.start()[0].latest[0].inverter == box.filed.inverter


def test_once_the_operators_key_is_replaced_only_the_edition_that_its_record_names_comes_back(box):
    lineage = box.folder.authority().appointing(new_key := bytes(range(32)))
    keeping = box.start(box.filed.credential._replace(lineage=Authority(new_key, lineage).retiring()))[1]
    named, forged = box.signed(2), box.signed(2, padding="by a thief")
    note = State(edition=2, edition_digest=named.digest).note()
    assert keeping.is_behind(SimpleNamespace(engagement=Engagement(note=note)))
    assert sent(keeping, forged)["status"] == sent(keeping, box.signed(3))["status"] == "refused"
    assert sent(keeping, named)["saved"] == "2-0000abcd"


def test_a_long_edition_counts_only_once_it_is_whole_and_not_once_it_is_damaged(box):
    long = box.signed(2, padding=random.Random(1).randbytes(9000).hex())
    keeping, pieces = box.start()[1], []

    def killed_at_the_third(piece):
        nonlocal keeping
        pieces.append(piece)
        keeping = box.start()[1] if len(pieces) == 3 else keeping
        return keeping.answer_office(piece).body

    assert hand_over(long, killed_at_the_third)["saved"] == str(box.filed.edition) and len(pieces) == 3
    assert sent(keeping, long)["saved"] == "2-0000abcd"
    (path := box.data / "settings-0").write_bytes(path.read_bytes()[:-1])
    assert box.start()[0].latest[0].edition == box.filed.edition


def test_a_box_keeps_half_of_its_living_witnesses_and_does_not_start_again_without_them(box):
    _, keeping = box.start()
    own = [number for number, _ in box.filed.neighbors]
    registry = SimpleNamespace(why_silent="", has_requests=False, is_current=True)
    node = SimpleNamespace(registry=registry, engager=SimpleNamespace(mode="engaged"))
    keeping.tend(node, own, own)
    moved = replace(box.filed, neighbors=[Neighbor(99, ("127.0.0.1", 99))])
    assert "relink it in steps" in sent(keeping, box.signed(2, moved))["reason"]
    sent(keeping, box.signed(2))
    assert not keeping.tend(node, own[:1], own)
    assert "only 1 of" in keeping.answer_office(None).body["waits"]


def test_a_box_that_waits_for_a_later_one_gets_another_turn(box, monkeypatch):
    def call_host(name, path, message):
        saved.update([name] * bool(message))
        runs = name in saved and "second" in saved
        editions = {"running": "2-0000abcd" if runs else "1-00000001", "saved": "1-00000001"}
        editions |= {"saved": "2-0000abcd"} if name in saved else {}
        return {"status": "heard", "least_number": 0, "waits": "" if runs else "for a neighbor", **editions}

    monkeypatch.setattr(sending_settings, "_ROUND_S", 0)
    saved, later = set(), Edition(2, "0000abcd")
    wanted = {"first": Wanted(0, later, frozenset([1]), ""), "second": Wanted(1, later, frozenset([0]), "")}
    sending = Sending(SimpleNamespace(call_host=call_host), box.folder.authority(), wanted, None)
    answers = [(name, answer["status"]) for name, answer in sending.answers(0)]
    assert answers == [("second", "acknowledged"), ("first", "acknowledged")]
