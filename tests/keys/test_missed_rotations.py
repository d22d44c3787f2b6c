"""The lists of 0a5b6a60 do not say which machines a rotation has left out as revoked, nor which were reissued."""

import shutil
from contextlib import contextmanager
from dataclasses import replace

import pytest
from keys.test_revocations_grow import counting, run_only
from known_faults import assert_mended, still_broken

from fairvolt.keys.authority import Authority
from fairvolt.keys.badge import person
from fairvolt.keys.revocations import MOST_EXCEPTIONS, NAMES_KEPT, Revocations
from fairvolt.operator.keeping_keys import KeyKeeper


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


@contextmanager
def as_the_first_release():
    """Its lists have neither reissues nor mere names."""
    keep = KeyKeeper._keep

    def keep_less(keeper, new):
        plain = Revocations(new.version, new.least_of_machines, new.least_of_people)
        unusual = {each: own for each, own in new.exceptions.items() if each != NAMES_KEPT and own != plain.least(each)}
        keep(keeper, replace(plain, exceptions=unusual))

    with pytest.MonkeyPatch.context() as released:
        released.setattr(KeyKeeper, "_keep", keep_less)
        released.setattr(Revocations, "handing_out", lambda self, _: self)
        yield


@pytest.mark.parametrize("rotates", ["never", "before the copy", "after the reissue"])
@pytest.mark.parametrize("is_replaced", [True, False])
def test_a_copy_spares_a_silent_machine_that_the_first_release_may_have_reissued(
    machines, tmp_path, capsys, rotates, is_replaced
):
    with as_the_first_release():
        assert machines.do("revoke", "host-3") == 0
        assert not (rotates == "before the copy" and machines.do("rotate-keys"))
        backup = shutil.copytree(machines.folder.path, tmp_path / "backup")
        assert not (is_replaced and machines.do("reissue", "host-3", "--send"))
        assert not (rotates == "after the reissue" and machines.do("rotate-keys"))
    third, before = shutil.copytree(backup, tmp_path / "third"), counting(machines)
    assert ("host-3" in before) == is_replaced
    run_only(machines, 0, 1, 2, 4)
    assert machines.do("revoke", "reader", folder=backup) == 0
    capsys.readouterr()
    assert machines.do("rotate-keys", folder=backup) == 3 and counting(machines) == before
    assert "a void credential: host-3\n" in capsys.readouterr().out
    if is_replaced:
        run_only(machines, *range(5))
    else:
        assert machines.do("revoke", "host-3") == 0
    assert machines.do("rotate-keys", folder=backup) == 0 and counting(machines) == before
    run_only(machines, 0, 1, 2, 4)
    assert machines.do("rotate-keys", folder=third) == 3 * is_replaced and counting(machines) == before


@pytest.mark.parametrize("is_replaced", [False, pytest.param(True, marks=still_broken("only a rotation makes room"))])
def test_a_list_with_no_room_to_revoke_it_again_can_still_be_rotated(machines, tmp_path, is_replaced):
    with as_the_first_release():
        assert machines.do("revoke", "host-3") == machines.do("rotate-keys") == 0
        keeper = KeyKeeper(machines.folder, Authority(machines.folder.operator_key()))
        keeper.revoke([person(f"guest{number}") for number in range(MOST_EXCEPTIONS)])
        other = shutil.copytree(machines.folder.path, tmp_path / "other")
        assert not (is_replaced and machines.do("reissue", "host-3", "--send", folder=other))
    run_only(machines, 0, 1, 2, 4)
    assert machines.do("revoke", "host-3") == 2
    assert machines.do("rotate-keys") == 0
    names = {*counting(machines)}
    assert len(names - {"host-3"}) == 4
    assert_mended(("host-3" in names) == is_replaced, names)
