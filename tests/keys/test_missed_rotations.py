"""A rotation of 0a5b6a60 does not say which machines it has left out as revoked."""

import shutil

import pytest
from keys.test_revocations_grow import counting, run_only

from fairvolt.keys.revocations import Revocations


@pytest.mark.parametrize("is_stolen", [False, True])
def test_a_copy_that_missed_a_rotation_of_the_first_release_takes_no_silence_for_a_revocation(
    machines, tmp_path, monkeypatch, capsys, is_stolen
):
    backup = shutil.copytree(machines.folder.path, tmp_path / "backup")
    assert not (is_stolen and machines.do("revoke", "host-3"))
    with monkeypatch.context() as released:
        released.setattr(Revocations, "fits", False)  # so it keeps no names
        assert machines.do("rotate-keys") == 0
    assert not machines.keyrings[machines.all[0]].revocations.exceptions
    run_only(machines, 0, 1, 2, 4)
    capsys.readouterr()
    assert machines.do("keys", folder=backup) == machines.do("rotate-keys", folder=backup) == 3
    assert "host-3: no answer" in (said := capsys.readouterr().out) and "a void credential: host-3\n" in said
    assert not (is_stolen and machines.do("revoke", "host-3", folder=backup))
    run_only(machines, *{*range(5)} - {3 if is_stolen else None})
    assert machines.do("rotate-keys", folder=backup) == 0
    assert counting(machines) == [each.name for each in machines.all if not (is_stolen and each.name == "host-3")]
