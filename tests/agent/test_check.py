"""`fairvolt agent --check`, on each make."""

import socketserver
import struct
import threading
from contextlib import closing, contextmanager

import pytest
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, WORLD
from rigs.boxes.inverter_bench import MAKES, Quirks, bench, eventually

from fairvolt.agent.registers import InverterError, Registers
from fairvolt.cli import main
from fairvolt.launch.pilot.register_map import BASE, RegisterMap
from fairvolt.wire.addresses import LOOPBACK, address_text, loopback_addresses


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


def test_a_wrong_length_of_the_first_model_is_not_taken_for_sleep(capsys):
    def shorten(running):
        registers = running.servers[0].map
        registers.words[registers.points[1, "L"][0]] -= 1

    printed = checked(capsys, SOLAR_ROW, Quirks(), prepare=shorten)[1]
    assert ("wrong length" in printed, "sleep" in printed) == (True, False)


@contextmanager
def gateway(words, spoil=lambda answer: answer):
    """It serves these registers, and drops the connection at a read of any other."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            while request := self.request.recv(12):
                transaction, _, _, unit, function, address, count = struct.unpack(">HHHBBHH", request)
                if len(shown := words[address - BASE :][:count]) < count:
                    return
                head = transaction, 0, 3 + 2 * count, unit, function, 2 * count
                self.request.sendall(spoil(struct.pack(f">HHHBBB{count}H", *head, *shown)))

    with socketserver.ThreadingTCPServer((LOOPBACK, 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            with closing(Registers(server.server_address, 1, 0.5, bool)) as registers:
                yield registers
        finally:
            server.shutdown()


@pytest.fixture
def brief_timeouts(monkeypatch):
    monkeypatch.setattr("fairvolt.agent.registers._LAST_TIMEOUT_S", 0)


def test_a_map_with_no_end_mark_and_no_answer_behind_it_is_whole(brief_timeouts):
    with gateway(RegisterMap([1, 701, 704], (), 2).words[:-2]) as registers:
        registers.discover()
        assert [model.model_id for model in registers.model_list] == [1, 701, 704]


@pytest.mark.parametrize(("place", "name"), [(0, "another transaction id"), (6, "another unit id"), (4, "not whole")])
def test_an_answer_that_does_not_fit_its_request_is_not_called_none(brief_timeouts, place, name):
    def spoil(answer):
        return answer[:place] + b"\x07" + answer[place + 1 :]

    with gateway(RegisterMap([1], (), 2).words, spoil) as registers, pytest.raises(InverterError, match=name):
        registers.discover()
