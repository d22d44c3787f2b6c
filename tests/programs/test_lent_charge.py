"""What a zone borrows for a sag is gone when the owners' programs want it."""

from known_faults import assert_kept, still_broken
from rigs.runs.zone_runs import play

from fairvolt.scenario.load import load_scenario


@still_broken("a sag must be held with whatever charge there is, and nothing foretells the peak")
def test_a_peak_finds_the_charge_that_its_job_would_have_kept(tmp_path):
    buses = ["bus,parent,kv,r_ohm,x_ohm,load_kw,load_kvar,x_m,y_m,feeder,customer", "pole,,0.24,0,0,0,0,0,0,,0"]
    devices = ["device,bus,kind,kva,kw,ramp_kw_s,kwh,soc,soc_min,soc_max,program"]
    for n in range(5):
        buses.append(f"home{n},pole,0.24,0.4,0.02,0.3,0,{20 * n},20,A,1")
        devices.append(f"battery{n},home{n},battery,5.6,5,2.5,10,0.206,0.2,0.95,self-consumption")
    (tmp_path / "buses.csv").write_text("\n".join(buses))
    (tmp_path / "devices.csv").write_text("\n".join(devices))
    (tmp_path / "scenario.toml").write_text("source_pu = 0.946\nsolar = 0\nload = 1\n")
    events = [{"at_s": 240, "kind": "source", "to": 0.955}, {"at_s": 250, "kind": "load", "to": 10}]
    summary = play(load_scenario(tmp_path), 275, events, every_ticks=10).summary
    assert summary["v_min_pu"] > 0.925
    assert_kept(summary, "harm: pushed out of band", most=750)
