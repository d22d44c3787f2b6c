"""New tables take part of a zone away from its orders."""

import pytest
from orders.test_new_tables import FIRST_ZONE, TABLES, Running, with_tail_in

from fairvolt.cluster.zone_changes import ask_to_leave
from fairvolt.errors import InputError


@pytest.mark.parametrize(("kind", "terms"), [("reserve", {"soc": 0.8}), ("band", {"band_pu": [0.96, 1.04]})])
def test_prepare_does_not_part_a_zone_from_its_reserve_or_its_band(kind, terms):
    running = Running(TABLES)
    assert running.give(kind, id="storm", for_s=3600, **terms)["status"] == "acknowledged"
    with pytest.raises(InputError, match=f"would leave its zone, and with it the {kind}"):
        ask_to_leave(running.client(), FIRST_ZONE, with_tail_in(2))
