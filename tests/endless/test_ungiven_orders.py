"""Grid process 0 gives the orders of a scenario to the zones of all."""

from known_faults import assert_mended, still_broken
from rolling_runs import RollingRun, endless

from fairvolt.audit.check import check
from fairvolt.cluster.grid_process.record import note_restart
from fairvolt.operator.scripted_orders import VirtualOrders


def two_towns(folder):
    buses, devices = (
        ["bus,parent,feeder,kv,r_ohm,x_ohm,x_m,y_m,load_kw,load_kvar"],
        ["device,bus,kind,kva,kw,ramp_kw_s"],
    )
    for town, y_m in (("A", 0), ("B", 90_000)):
        buses += [f"{town}0,,,0.4,0,0,0,{y_m},0,0"]
        buses += [f"{town}{n},{town}{n - 1},{town},0.4,0.008,0.012,{30 * n},{y_m},1,0" for n in range(1, 13)]
        devices += [f"{town}{n}s,{town}{n},solar,6.72,6,3" for n in range(1, 13)]
    folder.mkdir()
    for name, lines in (("buses.csv", buses), ("devices.csv", devices), ("scenario.toml", ["source_pu = 1.03"])):
        (folder / name).write_text("\n".join(lines) + "\n")
    return folder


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
