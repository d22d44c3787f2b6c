"""A map moves when an installer switches its meter's model between floats and integers."""

import pytest
from rigs.boxes.driver_box import BATTERY_ROW, after, client_of
from rigs.boxes.inverter_bench import Quirks

from fairvolt.agent.registers import InverterError
from fairvolt.launch.pilot.register_map import RegisterMap

FLOATS = Quirks(legacy=True, floats=True)


def switch_to_integers(server):
    """Each point keeps its value."""
    old = server.map
    server.quirks = server.quirks._replace(floats=False)
    new = RegisterMap(server._models(), ())
    for key in old.points.keys() & new.points.keys():
        (source, point), (target, _) = old.points[key], new.points[key]
        new.words[target : target + point.len] = old.words[source : source + point.len]
    new.words += [0] * (len(old.words) - len(new.words))
    vars(old).update(vars(new))


def test_the_driver_follows_it_and_writes_to_no_old_address(box):
    box = box(BATTERY_ROW, FLOATS)
    box.assume_probed()
    box.drive(2, -1, box.gives(2, -1))
    switch_to_integers(box.server)
    box.drive(2, -1, after(2))
    box.drive(-1, 1, box.gives(-1, 1))
    assert (box.server.setting_writes, box.server.get(124, "InOutWRte_RvrtTms")) == (0, 2)


@pytest.mark.parametrize("way", ["store", "undo"])
def test_the_first_write_on_a_new_connection_checks_its_address(box, way):
    box = box(BATTERY_ROW, FLOATS)
    with client_of(box) as registers:
        registers.fetch([(124, "StorCtl_Mod")])
        registers.close()
        switch_to_integers(box.server)
        with pytest.raises(InverterError):
            getattr(registers, way)({(124, "StorCtl_Mod"): 0})
    assert box.server.writes == 0
