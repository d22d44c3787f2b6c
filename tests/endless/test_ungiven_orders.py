"""Grid process 0 gives the orders of a scenario to the zones of all."""

from known_faults import assert_mended, still_broken
from rolling_runs import RollingRun, endless, two_towns

from fairvolt.audit.check import check
from fairvolt.cluster.grid_process.record import note_restart
from fairvolt.operator.scripted_orders import VirtualOrders


@still_broken("the audit takes a scenario's order for given while grid process 0, which gives it, is down")
def test_an_order_that_nobody_could_give_is_not_disobeyed(tmp_path, monkeypatch):
    towns = endless([{"at_s": 3, "kind": "order", "order": "pause", "zone": "B"}], two_towns(tmp_path / "tables"))
    out, step, is_down = tmp_path / "out", VirtualOrders.step, True
    monkeypatch.setattr(VirtualOrders, "step", lambda self, tick: tick >= 200 and step(self, tick))

    def recorded(block):
        return None if is_down and block.first_tick < 200 else block

    run = RollingRun(out, towns, doctor=recorded).run(30, [0])
    note_restart(out, 0, 200)
    is_down = False
    run.run(30, [1]).stop()
    assert_mended(check(out, 1)["promises"]["durability"]["state"] != "broken", "order not obeyed")
