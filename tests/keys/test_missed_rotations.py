"""A rotation of 0a5b6a60 does not say which machines it has left out as revoked."""

import shutil

import pytest
from keys.test_revocations_grow import counting, run_only
from known_faults import assert_mended, still_broken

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


def test_the_next_rotation_voids_no_replacement_from_before_it_even_if_cut_short():
    in_its_file, rotated = Revocations(5, exceptions={3: 5}), Revocations(8, 7, 7)
    assert rotated.handing_out(9).merged(in_its_file).least(3) == 7


@still_broken("a reissue by 0a5b6a60 is on no list until a rotation has met that machine")
def test_a_copy_spares_a_silent_machine_that_the_first_release_reissued(machines, tmp_path, monkeypatch):
    backup = shutil.copytree(machines.folder.path, tmp_path / "backup")
    with monkeypatch.context() as released:
        released.setattr(Revocations, "with_reissued", lambda self, _: self)
        assert machines.do("revoke", "host-3") == machines.do("reissue", "host-3", "--send") == 0
    run_only(machines, 0, 1, 2, 4)
    assert machines.do("rotate-keys", folder=backup) in (0, 3)
    assert_mended("host-3" in (names := counting(machines)), names)
