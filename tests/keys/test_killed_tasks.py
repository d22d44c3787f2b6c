"""A key task that is cut short at any write or call is mended by repeating it."""

import os
import shutil
import threading
from contextlib import contextmanager, suppress
from itertools import count

import pytest
from rigs.processes.credentials import share_one_key
from rigs.processes.keyed_machines import Machines

from fairvolt.operator import keeping_keys


class Killed(BaseException):
    pass


@contextmanager
def killed_at(step):
    """Gives a list that is empty if the task had fewer steps."""
    steps, kills = count(), []

    def mortal(function):
        def wrapped(*arguments, **options):
            if threading.current_thread() is own_thread and next(steps) >= step:
                kills.append(step)
                raise Killed
            return function(*arguments, **options)

        return wrapped

    own_thread = threading.current_thread()
    with pytest.MonkeyPatch.context() as patch, suppress(Killed):
        for owner, name in ((os, "replace"), (keeping_keys, "ask_keys")):
            patch.setattr(owner, name, mortal(getattr(owner, name)))
        yield kills


@pytest.mark.parametrize(
    "task", ["revoke host-3 ann", "rotate-keys", "rotate-keys in a backup", "reissue host-2 --send", "token bo"]
)
def test_a_repeat_finishes_the_task_and_keeps_every_key_and_revocation(tmp_path, monkeypatch, task):
    monkeypatch.setattr(keeping_keys, "_ROUND_S", 0.005)
    words = task.removesuffix(" in a backup").split()
    for step in count():
        (path := tmp_path / str(step)).mkdir()
        with Machines(path) as machines:
            assert machines.do("token", "ann") == machines.do("token", "cy") == 0
            backup = shutil.copytree(machines.folder.path, path / "backup")
            assert machines.do("revoke", "host-2", "cy") == 0
            if "backup" in task:
                assert machines.do("rotate-keys") == 0
                shutil.copy(machines.folder.keys.token_path("ann"), backup / "tokens")
                shutil.rmtree(machines.folder.path)
                backup.rename(machines.folder.path)
            with killed_at(step) as kills:
                machines.do(*words)
            assert machines.do(*words) == machines.do("keys") == 0, step
            revoked = {"host-2"} ^ {*words}
            voids = machines.keyrings[machines.all[0]].revocations.voids
            for machine in machines.all:
                for credential in (machines.folder.keys.credential(machine), machines.keyrings[machine].saved):
                    assert voids(credential.link.badge) == (machine.name in revoked), (step, machine)
            for name in machines.folder.keys.token_names():
                takers = machines.taking(machines.folder.keys.token_path(name).read_text().strip())
                assert ("host-0" in takers) != (name == "cy" or (name == "ann" and name in words)), (step, name)
        if not kills:
            assert step >= 2
            break


def test_a_split_that_was_cut_short_can_be_repeated(machines):
    folder = machines.theirs = machines.folder
    for step in count():
        shutil.rmtree(folder.path / "credentials")
        for name in ("authority.pem", "operator-key", "operator-key.pub", "read-token"):
            (folder.path / name).unlink()
        share_one_key(folder)
        with killed_at(step) as kills:
            machines.do("split-key")
        assert step or not (folder.path / "operator-key").exists(), "it must be synced before it has its name"
        assert machines.do("split-key") == 0 and not (folder.path / "key").exists()
        for machine in machines.all:
            machines.start(machine)
        assert machines.codes(machines.access(), {}) == {200} and machines.do("keys") == 0
        if not kills:
            break
