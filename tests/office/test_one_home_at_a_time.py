"""Boxes that start before their neighbors exist, and probes side by side."""

import numpy as np
from rigs.processes.credentials import plain_call, token_of

from fairvolt.cluster.probe_reach import probe_reaches
from fairvolt.keys.first_start import FirstStart
from fairvolt.operator.probe_turns import Turns, in_turns
from fairvolt.scenario.generate import harrowmere
from fairvolt.units import KVAR_SHARE


def test_only_the_operators_word_to_this_very_start_counts(row):
    def tell(word):
        return plain_call(box.address, token_of(row.folder), "/v1/keys", {"first_start": word.encode().hex()})[0]

    box, authority = row.all[1], row.folder.authority()
    keyring = row.keyrings[box]
    word = authority.permitting(FirstStart(1, keyring.boot, (0, 2)))
    assert tell(word._replace(witnesses=())) == tell(word._replace(signature=b"")) == 400
    assert tell(authority.permitting(word._replace(boot=keyring.boot ^ 1))) == tell(
        authority.permitting(word._replace(box=2))
    )
    assert keyring.first_start is None
    assert tell(word) == 200 and keyring.first_start == word


def test_keys_rotate_while_most_boxes_have_yet_to_be_installed(row, capsys):
    for box in row.all:
        row.keyrings[box].installation = {"waits": False, "is_replacement": False, "witnesses": []}
    row.stop(row.all[2])
    row.stop(row.all[3])
    (row.folder.path / "installed.json").write_text('{"format": 1, "devices": ["roof0"], "started_early": []}')
    row.keyrings[row.all[0]].installation["witnesses"] = [1]
    assert row.do("rotate-keys") == row.do("keys") == 0
    assert "(roof3): not yet installed" in capsys.readouterr().out
    assert row.keyrings[row.all[1]].credential.serial == row.folder.keys.credential(row.all[3]).serial > 1


def test_probes_that_run_together_move_each_other_by_less_than_half_a_clear_answer():
    world = harrowmere(400, seed=2, feeders=3)
    buses, names = world.buses, world.devices.name.tolist()
    on_path = np.zeros((len(names), len(buses)))
    for row, bus in enumerate(world.devices.bus.tolist()):
        while bus >= 0:
            on_path[row, bus], bus = 1, buses.parent[bus]
    moved_pu = (on_path * buses.x_ohm / buses.kv**2 / 1000) @ on_path.T * world.devices.kva * KVAR_SHARE / 2
    np.fill_diagonal(moved_pu, 0)
    turns, waves = Turns(probe_reaches(world, range(400)), names[1:]), []
    while wave := [*iter(turns.begin_next, None)]:
        waves.append(rows := [*map(names.index, wave)])
        assert moved_pu[np.ix_(rows, rows)].sum(axis=1).max() <= 0.0005
        for name in wave:
            turns.end(name)
    assert sorted(row for wave in waves for row in wave) == [*range(1, 400)] and len(waves) < 400 / 3


def test_without_the_wires_probes_go_one_at_a_time():
    def probe(name):
        running.append(name)
        assert running == [name]
        return {"status": running.pop()}

    running = []
    assert dict(in_turns(Turns({}, ["a", "b"]), probe, 96)) == {"a": {"status": "a"}, "b": {"status": "b"}}
