"""New tables take part of a zone away from its orders."""

import pytest
from known_faults import assert_mended, still_broken
from orders.test_new_tables import FIRST_ZONE, TABLES, Running, with_tail_in

from fairvolt.cluster.zone_changes import ask_to_leave
from fairvolt.errors import InputError


@still_broken("only a pause or an opt-out keeps a part of a zone from leaving it")
@pytest.mark.parametrize(("kind", "terms"), [("reserve", {"soc": 0.8}), ("band", {"band_pu": [0.96, 1.04]})])
def test_prepare_does_not_part_a_zone_from_its_reserve_or_its_band(kind, terms):
    running = Running(TABLES)
    assert running.give(kind, id="storm", for_s=3600, **terms)["status"] == "acknowledged"
    try:
        answer = ask_to_leave(running.client(), FIRST_ZONE, with_tail_in(2))
    except InputError:
        return
    assert_mended(False, answer)
