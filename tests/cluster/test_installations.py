"""Installing devices: their settings, their names, and the ledger that holds them."""

import errno
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from rigs.drills.hosts import village
from rigs.grids.member_feeders import feeder
from rigs.processes.credentials import access_to_host_0, keyring_of
from rigs.processes.newcomer import plan_join
from rigs.processes.real_cluster import until

from fairvolt import saving
from fairvolt.cluster.grid_process import install
from fairvolt.cluster.grid_process.install import Company, InstallApi
from fairvolt.cluster.grid_process.names import NAME, Verdict, digest
from fairvolt.commissioning.commission import commission
from fairvolt.control.registry.join import joined
from fairvolt.control.registry.placement import Placement
from fairvolt.control.settings import NOBODY
from fairvolt.errors import InputError
from fairvolt.host.api_client import call
from fairvolt.host.api_messages import INSTALL_PATH
from fairvolt.host.grid_copy import GridCopy
from fairvolt.scenario.join import Join, read_joins, with_device
from fairvolt.wire.addresses import LOOPBACK, grid_number
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.ledger import Ledger, Superseded, read_ledger, write_ledger

WORLD = village(24)
BUS = str(WORLD.buses.name[WORLD.devices.bus[5]])
ROOF = {"device": "barn", "bus": BUS, "kind": "solar", "kva": 3, "kw": 2.5, "ramp_kw_s": 2}
CELLAR = ROOF | {"kind": "battery", "kwh": 4, "soc": 0.5, "soc_min": 0.2, "soc_max": 0.9, "efficiency": 0.8}


def installed(world, description):
    """The new controller as its host sets it up, and the world with the device."""
    hosts, fleet = np.zeros(len(world.devices), int), commission(world)
    join = Join.decode(plan_join(world, hosts, 1000, description).encode())
    return joined(fleet, Placement.of(fleet, hosts, 1), join)[0].take([-1]), with_device(world, join)


def test_an_installed_device_is_told_its_own_hardware_and_not_its_neighbors():
    quirks = {"lag_s": 0.1, "poll_s": 0.1, "dead_s": 0, "soc_target": 0.3, "kvar_inject": 0.1, "kvar_absorb": 0.2}
    devices = replace(WORLD.devices, **{name: np.full(24, value, float) for name, value in quirks.items()})
    slow = replace(WORLD, devices=devices, inverters=replace(WORLD.inverters, lag_s=2.2, poll_s=1, dead_s=0.5))
    (own,) = installed(slow, CELLAR)[0].settings
    assert own[["lag_s", "poll_s", "dead_s"]].item() == pytest.approx((2.2, 1, 0.5))
    assert np.isnan(own["soc_target"]) and np.isinf(own["most_kvar"]).all()


@pytest.mark.parametrize("description", [ROOF, CELLAR], ids=["solar", "battery"])
def test_at_any_bus_it_knows_its_own_place_on_the_wires_and_has_no_ward(description):
    assert (commission(WORLD).settings["ward"] != NOBODY).any()
    for bus in WORLD.buses.name[1::3].tolist():
        fleet, wider = installed(WORLD, description | {"bus": bus})
        (own,), in_the_table = fleet.settings, commission(wider).settings[-1]
        for name in ("swing_pu", "margin_pu", "allowance_pu", "lead_pu", "kind", "kva", "enrolled"):
            np.testing.assert_array_equal(own[name], in_the_table[name])
        assert (own["ward"] == NOBODY).all() and not own["ward_margin_pu"].any()


def test_its_reading_counts_for_no_regulator_that_it_is_not_behind():
    world = feeder()
    upstream = next(name for name in world.buses.name.tolist() if name.startswith("p1."))
    downstream = str(world.buses.name[world.devices.bus[world.devices.kind == 0][-1]])
    for bus in (upstream, downstream):
        fleet, wider = installed(world, ROOF | {"bus": bus})
        (lanes,), truth = fleet.regulating["lanes"], commission(wider).regulating["lanes"][-1]
        behind = [(each["inside"] & each["has_regulator"]).any() for each in (lanes, truth)]
        assert behind == [bus == downstream] * 2


@pytest.fixture
def site(tmp_path):
    with ExitStack() as held:

        def start(name="joins.jsonl", company=None):
            given = WORLD, np.zeros(24, int), range(24, 10**6), tmp_path / name, (), company
            return held.enter_context(closing(InstallApi((LOOPBACK, 0), keyring_of(0), *given)))

        yield start


def post(api, description):
    return call((LOOPBACK, api.port), access_to_host_0(), INSTALL_PATH, description, 60)[0]


def insist(api, description):
    return until(lambda: (code := post(api, description)) != 503 and code)


def test_only_the_same_description_is_a_repeat(site):
    api = site()
    assert insist(api, CELLAR) == insist(api, CELLAR | {"zone": WORLD.zones[0]}) == 200
    without_efficiency = {name: value for name, value in CELLAR.items() if name != "efficiency"}
    for other in (CELLAR | {"efficiency": 0.5}, CELLAR | {"zone": "nowhere"}, without_efficiency):
        assert post(api, other) == 409


@pytest.mark.parametrize("failing", ["the file", "the folder"])
def test_a_failed_sync_acknowledges_nothing_and_gives_no_id_twice(site, monkeypatch, failing):
    api, sync = site(), saving.sync

    def failed_sync(*paths):
        if paths[0].is_dir() == (failing == "the folder"):
            raise OSError(errno.EIO, "Input/output error")
        sync(*paths)

    with monkeypatch.context() as patch:
        patch.setattr(saving, "sync", failed_sync)
        patch.setattr(install, "_PATIENCE_S", 0.05)
        assert [post(api, ROOF), post(api, ROOF), api.poll()] == [503, 503, []]
    assert insist(api, ROOF | {"device": "shed"}) == insist(api, ROOF) == 200
    assert [(join.id, join.name) for join in site().poll()] == [(24, "barn"), (25, "shed")]


def test_two_grid_processes_never_give_out_one_name(site):
    apis, wire, stopping = [], [], threading.Event()

    def carry():
        while not stopping.wait(0.002):
            for api in apis:
                api.tend(time.monotonic())
            while wire:
                apis[wire[0].receiver].names.hear(wire.pop(0))

    for number in (0, 1):

        def send(to, kind, tick, rows, sender=number):
            wire.append(Datagram(kind, sender, to, 0, tick, len(rows), 0, rows.tobytes()))

        apis.append(site(f"{number}.jsonl", Company(grids=[1 - number], send=send)))
    assert post(apis[0], ROOF) == 503  # the other is silent
    with ThreadPoolExecutor(3) as pool:
        pool.submit(carry)
        try:
            for name in "abcdefgh":
                assert sorted(pool.map(insist, apis, [ROOF | {"device": name}] * 2)) == [200, 409]
        finally:
            stopping.set()


class Hosts:
    """What five hosts keep for one grid process. It hears those that are `up`, in that order."""

    def __init__(self, folder):
        self.folder, self.up, self.verdicts, self.words = folder, [], [], []
        self.copies = [self.start(host) for host in range(5)]

    def start(self, host):
        def send(to, kind, tick, rows):
            self.words.append(Datagram(kind, host, to, 0, tick, len(rows), 0, rows.tobytes()))

        return GridCopy(self.folder / str(host), [0], list, send, lambda: None)

    def send(self, to, kind, tick, rows):
        if kind == Kind.NAME:
            self.verdicts += rows["verdict"].tolist()
            return
        try:
            self.copies[to].hear(Datagram(kind, grid_number(0), to, 0, tick, len(rows), 0, rows.tobytes()), 0)
        except Superseded:
            self.copies[to].close()
            self.copies[to] = self.start(to)

    def call_free(self, api, name):
        """One round of their words, and then another grid process's question."""
        for host in self.up:
            self.copies[host].tend(time.monotonic())
            while self.words:
                api.backing.hear(self.words.pop(0))
        api.tend(0)
        question = np.array([(1, digest(name), Verdict.ASKED)], NAME)
        api.names.hear(Datagram(Kind.NAME, 9, 8, 0, 0, 1, 0, question.tobytes()))
        return self.verdicts[-1] == Verdict.FREE

    def close(self):
        for copy in self.copies:
            copy.close()


@pytest.mark.parametrize("holder", ["a late host", "a late host, after another start", "an old disk"])
def test_a_name_that_was_called_free_does_not_come_back(site, tmp_path, holder):
    for host in range(5):
        (tmp_path / str(host)).mkdir()
    line = plan_join(WORLD, np.zeros(24, int), 24, ROOF).encode()
    write_ledger(tmp_path / ("old" if holder == "an old disk" else "4/joins-0.jsonl"), [line])
    with closing(Hosts(tmp_path)) as hosts:
        api, hosts.up = site(company=(company := Company(range(5), [9], hosts.send))), [0, 1, 2, 3]
        until(lambda: hosts.call_free(api, "barn"))
        hosts.up = [4, 3, 2, 1, 0]
        if holder != "a late host":
            api.close()
            hosts.close()
            hosts.copies = list(map(hosts.start, range(5)))
            api = site("old" if holder == "an old disk" else "joins.jsonl", company)
        if holder == "an old disk":
            assert call((LOOPBACK, api.port), access_to_host_0(), f"{INSTALL_PATH}/barn", None, 60)[0] == 503
            with pytest.raises(Superseded):
                until(lambda: hosts.call_free(api, "barn"))
            api = site("old", company)
        until(lambda: hosts.call_free(api, "barn") and all(map(api.backing.has_all_of, range(5))))
        assert api.poll() == []


@pytest.mark.parametrize(("given_up", "code"), [((), 503), ([1], 200)])
def test_an_installed_device_is_found_without_a_majority_once_the_rest_are_given_up(site, tmp_path, given_up, code):
    write_ledger(tmp_path / "joins.jsonl", [plan_join(WORLD, np.zeros(24, int), 24, ROOF).encode()])
    api = site(company=Company([0, 1]))
    api.backing.given_up = set(given_up)
    assert call((LOOPBACK, api.port), access_to_host_0(), f"{INSTALL_PATH}/barn", None, 60)[0] == code


LINES = [b"%d" % number * (90 * number) for number in range(1, 8)]


@given(st.data())
def test_a_damaged_ledger_is_set_aside_and_never_half_believed(tmp_path_factory, data):
    write_ledger(path := tmp_path_factory.mktemp("ledger") / "joins.jsonl", LINES)
    content = bytearray(path.read_bytes())
    at = data.draw(st.integers(0, content.rindex(b"{") - 1))
    content[at] ^= 1
    path.write_bytes(damaged := content[: data.draw(st.sampled_from([at, None]))])
    with closing(Ledger(path)) as ledger:
        assert ledger.lines == []
    assert (path.parent / "damaged-1-joins.jsonl").read_bytes() == damaged


@given(st.randoms(use_true_random=False))
def test_pieces_make_the_same_ledger_however_they_are_joined_repeated_or_mixed(tmp_path_factory, pick):
    folder = tmp_path_factory.mktemp("ledgers")
    write_ledger(folder / "ours", LINES)
    write_ledger(folder / "other", [b"another beginning", *LINES])
    with ExitStack() as held:
        ours, other, copy = (held.enter_context(closing(Ledger(folder / name))) for name in ("ours", "other", "copy"))
        pieces = np.concatenate([ours.pieces(0, 7), ours.pieces(2, 5), other.pieces(1, 8)])
        for some in np.array_split(pieces[pick.sample(range(len(pieces)), len(pieces))], pick.randint(1, 9)):
            copy.take(some)
    with closing(Ledger(folder / "copy")) as again:
        assert again.lines == LINES


def test_a_records_list_is_read_through_what_failed_appends_left_in_it():
    first, lost, kept = (
        plan_join(WORLD, np.zeros(24, int), id_, ROOF | {"device": name}).for_record()
        for id_, name in ((24, '{"format":'), (25, "lost"), (25, "kept"))
    )
    content = first[:40] + first + b"\n" + lost + b"\n" + kept + b"\n" + first[:70]
    assert [join.name for join in read_joins(content)] == ['{"format":', "kept"]


def test_no_flipped_bit_of_a_seal_passes_for_a_later_format(tmp_path, monkeypatch):
    write_ledger(path := tmp_path / "epochs-0.jsonl", [b"100"])
    sound = path.read_bytes()
    for at, bit in itertools.product(range(len(sound)), range(8)):
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 1 << bit]) + sound[at + 1 :])
        assert read_ledger(path) in ([], [b"100"])
    with monkeypatch.context() as patch:
        patch.setattr("fairvolt.wire.ledger.FORMAT", 4)
        write_ledger(path, [b"100"])
    with pytest.raises(InputError, match="has format 4"):
        read_ledger(path)


def test_an_installation_that_is_not_stored_yet_is_no_reason_to_refuse_another(site, monkeypatch):
    verdicts = []
    api = site(company=Company(send=lambda *sent: verdicts.extend(sent[-1]["verdict"])))
    question = Datagram(Kind.NAME, 9, 8, 0, 0, 1, 0, np.array([(1, digest("barn"), Verdict.ASKED)], NAME).tobytes())
    with monkeypatch.context() as patch:
        patch.setattr(saving, "sync", mock.Mock(side_effect=OSError(errno.ENOSPC, "No space left on device")))
        patch.setattr(install, "_PATIENCE_S", 0.05)
        assert [post(api, ROOF), post(api, ROOF | {"kva": 4})] == [503, 503]
        api.names.hear(question)
    assert insist(api, ROOF | {"kva": 4}) == 409
    api.names.hear(question)
    assert verdicts == [Verdict.UNSURE, Verdict.TAKEN]
