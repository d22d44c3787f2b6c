"""Key tasks in any order from three copies of the folder, with machines down and rotations cut short."""

import random
import shutil
from contextlib import suppress

import pytest
from keys.test_revocations_grow import counting, run_only
from rigs.processes.keyed_machines import Machines

from fairvolt.keys.authority import Authority
from fairvolt.operator import keeping_keys
from fairvolt.operator.keeping_keys import KeyKeeper, TooFewAnswer
from fairvolt.wire.folder import ClusterFolder

MACHINES, TASKS = 7, 8


@pytest.mark.parametrize("seed", range(3))
def test_just_those_machines_are_void_that_were_revoked_and_not_reissued(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(keeping_keys, "_ROUND_S", 0.005)
    chance, stolen, story = random.Random(seed), set(), []
    with Machines(tmp_path, hosts=MACHINES - 1) as machines:
        folders = [shutil.copytree(machines.folder.path, tmp_path / name) for name in "abc"]
        for _ in range(TASKS):
            folder, place = chance.choice(folders), chance.choice((3, 4))
            task = chance.choice(["revoke", "reissue", "rotate-keys", "rotate-keys", "cut short"])
            name, up = machines.all[place].name, chance.sample(range(MACHINES), chance.choice((4, 6, 7)))
            run_only(machines, *(up := range(MACHINES) if task == "reissue" else up))
            story.append((task, folder.name, name, sorted(up)))
            if task == "revoke":
                if len({*up} - {3, 4}) >= 3:
                    assert machines.do(task, name, folder=folder) == 0, story
                    stolen.add(name)
            elif task == "reissue":
                assert machines.do(task, name, "--send", folder=folder) == 0, story
                stolen.discard(name)
            elif task == "rotate-keys":
                assert machines.do(task, "--timeout", 0, folder=folder) in (0, 3), story
            else:
                with monkeypatch.context() as cut, suppress(ZeroDivisionError, TooFewAnswer):
                    cut.setattr(KeyKeeper, "_write_credentials", lambda *_: 1 / 0)
                    KeyKeeper(ClusterFolder(folder), Authority(machines.folder.operator_key())).rotate()
        run_only(machines, *range(MACHINES))
        for signed in [each for keyring in machines.keyrings.values() for each in keyring.credential.lists]:
            machines.keyrings[machines.all[0]].take_revocations(signed)
        assert {each.name for each in machines.all}.difference(counting(machines)) == stolen, str(story)
