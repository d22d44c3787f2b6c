"""A map of an imported feeder holds whole settings, which a later release may have more of."""

from numpy.lib.recfunctions import drop_fields
from rigs.grids.tied_feeders import tied

from fairvolt.commissioning.commission import commission
from fairvolt.commissioning.map_text import read_map
from fairvolt.control.settings import NOBODY


def test_a_map_with_the_settings_of_0a5b6a60_follows_a_transfer():
    events = {"at_s": 5, "kind": "open", "switch": "s1"}, {"at_s": 6, "kind": "close", "switch": "tie"}
    fleet, transfer = commission(tied(*events)), frozenset({"s1", "tie"})
    wires = read_map(fleet.maps[0].text())
    expected = wires.refitted(fleet, transfer).settings
    wires.settings = drop_fields(wires.settings, ["bare_wards", "bare_margin_pu", "slowest_s", "keeps_vars"])
    found = read_map(wires.text()).refitted(fleet, transfer).settings
    assert (found["zone"] != fleet.settings["zone"]).any() and (found["bare_wards"] == NOBODY).all()
    assert all((found[name] == expected[name]).all() for name in ("zone", "swing_pu", "ward"))
