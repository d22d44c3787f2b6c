"""An order that a program of the operator's own posts to a host, on real processes."""

from rigs.audits.rolling_runs import endless
from rigs.processes.real_cluster import PATIENCE_S, started, until

from fairvolt.audit.check import check
from fairvolt.cluster.grid_process.undone_orders import recorded_orders
from fairvolt.cluster.prepare import prepare
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.orders.signatures import signed
from fairvolt.host.api_messages import ORDERS_PATH
from fairvolt.operator.client import Client
from fairvolt.operator.spreading import reply_of
from fairvolt.record.read import Record


def test_it_and_its_end_reach_the_record(tmp_path):
    folder, log = prepare(town := endless(), tmp_path / "cluster", "corridor", hosts=1), tmp_path / "grid.log"
    client, key = Client(folder), bytes.fromhex((folder.path / "operator-key").read_text())

    def post(**fields):
        return reply_of(client, ORDERS_PATH, {"zone": 0, **fields}, 0)

    def give(order):
        text, known = signed(order.fact(), key).encode().hex(), len(recorded())
        until(lambda: any(each["saved"] for each in post(signed=[text]).get("devices", ())))
        until(lambda: len(recorded()) > known)

    def recorded():
        return recorded_orders(Record(tmp_path / "out").scenario, town.zones)

    with started() as start:
        host = start(tmp_path / "host.log", "host", folder.path, "--index", 0)
        grid = start(log, "grid", folder.path, "--out", tmp_path / "out", "--wait-s", PATIENCE_S)
        until(lambda: (post().get("clock_s") or 0) > 2)
        give(pause := Order(zone=0, id=7, kind=OrderKind.PAUSE, terms=0, given_s=2))
        give(pause.end(ended_s := int(post()["clock_s"])))
        for process in (host, grid):
            process.terminate()
        assert [process.wait(PATIENCE_S) for process in (host, grid)] == [0, 0]
    firsts = [(event.fields["order"], event.at_s) for event in recorded() if not event.fields["held_by"]]
    assert firsts == [("pause", 2), ("resume", ended_s)] and len(recorded()) == 4
    assert not check(tmp_path / "out", 1)["promises"]["durability"]["counts"]
