"""An order that a program of the operator's own posts to a host, on real processes."""

from known_faults import assert_mended, still_broken
from rigs.audits.rolling_runs import endless
from rigs.processes.real_cluster import PATIENCE_S, logged, started, until

from fairvolt.cluster.grid_process.undone_orders import recorded_orders
from fairvolt.cluster.prepare import prepare
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.orders.signatures import signed
from fairvolt.host.api_messages import ORDERS_PATH
from fairvolt.operator.client import Client
from fairvolt.operator.spreading import reply_of
from fairvolt.record.read import Record


@still_broken("a grid process asks its hosts for orders only as it starts")
def test_it_reaches_the_record(tmp_path):
    folder, log = prepare(town := endless(), tmp_path / "cluster", "corridor", hosts=1), tmp_path / "grid.log"
    client, key = Client(folder), bytes.fromhex((folder.path / "operator-key").read_text())

    def post(**fields):
        return reply_of(client, ORDERS_PATH, {"zone": 0, **fields}, 0)

    with started() as start:
        host = start(tmp_path / "host.log", "host", folder.path, "--index", 0)
        grid = start(log, "grid", folder.path, "--out", tmp_path / "out", "--wait-s", PATIENCE_S)
        until(lambda: (post().get("clock_s") or 0) > 2)
        pause = Order(zone=0, id=7, kind=OrderKind.PAUSE, terms=0, given_s=2)
        text = signed(pause.fact(), key).encode().hex()
        until(lambda: any(each["in_force"] for each in post(signed=[text]).get("devices", ())))
        seconds = len(logged(log, "progress"))
        until(lambda: len(logged(log, "progress")) >= seconds + 3)
        for process in (host, grid):
            process.terminate()
        assert [process.wait(PATIENCE_S) for process in (host, grid)] == [0, 0]
    orders = [event.fields["order"] for event in recorded_orders(Record(tmp_path / "out").scenario, town.zones)]
    assert orders in ([], ["pause"])
    assert_mended(orders, orders)
