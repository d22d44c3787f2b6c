"""`fairvolt agent --check`, on each make."""

import pytest
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, WORLD
from rigs.boxes.inverter_bench import MAKES, Quirks, bench, eventually

from fairvolt.cli import main
from fairvolt.wire.addresses import address_text, loopback_addresses


def checked(capsys, row, quirks, *options, prepare=lambda bench: None):
    (address,) = loopback_addresses(1, 0).hosts
    with bench(WORLD, [row], [quirks], [address]) as running:
        prepare(running)
        code = main(["agent", "--check", address_text(address), *options])
        assert running.servers[0].writes == 0
    return code, capsys.readouterr().out


@pytest.mark.parametrize(
    ("make", "row", "code", "phrases"),
    [
        ("Fronius", SOLAR_ROW, 0, ["models: 1, 111,", "1.000 pu, 4.00 kW", "VArMaxPct of model 123", "5.6 kVA, 5 kW"]),
        ("Fronius GEN24", BATTERY_ROW, 0, ["It is a hybrid", "0.00 kW, 0.00 kvar, 60% charge", "As solar:"]),
        ("FIMER", BATTERY_ROW, 0, ["OutWRte of model 124", "It could be engaged."]),
        ("FranklinWH", BATTERY_ROW, 0, ["Only the probe"]),
        ("SMA", SOLAR_ROW, 1, ["- it has no control of its vars\n", "with a revert timer", "`OutPFSet_Ena`"]),
        ("SolarEdge", SOLAR_ROW, 1, ["nameplate: not shown", "- it has no control of its curtailment\n"]),
        ("OutBack", SOLAR_ROW, 1, ["could outlive its controller"]),
        ("Kostal", BATTERY_ROW, 1, ["60% charge", "no control of its battery power"]),
    ],
)
def test_each_make_is_told_what_it_has_and_lacks(capsys, make, row, code, phrases):
    got, printed = checked(capsys, row, MAKES[make])
    assert (got, [phrase for phrase in [*phrases, "It can be watched"] if phrase not in printed]) == (code, [])
    assert ("It cannot be engaged" in printed, "another client" in printed) == (bool(code), False)


def test_the_nominal_voltage_is_guessed_and_a_wrong_one_is_named(capsys):
    def rewire(running):
        running.servers[0].der.volts = 208

    assert "208 V, a guess" in checked(capsys, SOLAR_ROW, Quirks(legacy=True), prepare=rewire)[1]
    code, printed = checked(capsys, SOLAR_ROW, Quirks(legacy=True), "--nominal-v", "240", prepare=rewire)
    assert (code, "0.867 pu" in printed) == (1, True)


def test_a_sleeping_inverter_and_a_battery_barred_from_the_grid_say_so(capsys):
    def night(running):
        running.sun = 0
        eventually(lambda: running.servers[0].der.sun_w == 0)

    assert "sleep at night" in checked(capsys, SOLAR_ROW, MAKES["SMA"], prepare=night)[1]
    assert "may not charge from the grid" in checked(capsys, BATTERY_ROW, Quirks(legacy=True, no_grid_charging=True))[1]


def test_an_address_without_an_inverter_is_named(capsys):
    address = address_text(loopback_addresses(1, 0).hosts[0])
    assert main(["agent", "--check", address]) == 3
    assert f"found no inverter at {address}, unit 1" in capsys.readouterr().err
