"""An operator who still has 0.2.0's command, beside an upgraded fleet."""

from dataclasses import replace

from known_faults import assert_mended, still_broken

from fairvolt.keys.revocations import NAMES_KEPT, Revocations


@still_broken("0.2.0 drops mere names but keeps NAMES_KEPT, so its copy passes for a rival rotation")
def test_a_rotations_list_that_the_first_release_has_signed_again_voids_no_more():
    rotated = Revocations(9, 7, 7, {1: 7, NAMES_KEPT: 1})
    signed_again = replace(rotated, version=10, exceptions={NAMES_KEPT: 1})
    assert_mended((least := signed_again.merged(rotated).least(1)) == signed_again.serial_to_issue(1), least)
