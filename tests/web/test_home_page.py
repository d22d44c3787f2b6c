"""A member's page, as a member uses it."""

import csv
import json
import re
import time
import urllib.error
import urllib.request
from contextlib import closing

import numpy as np
import pytest
from rigs.processes import real_cluster
from rigs.processes.box_mesh import BoxMesh
from rigs.processes.pages import cut_off, text
from rigs.processes.real_cluster import until
from rigs.runs.ordered_zones import NAMES, sunny

from fairvolt.agent.account import FILE_NAME, Account
from fairvolt.agent.doings import doings
from fairvolt.agent.inverter import Reading
from fairvolt.agent.set_points import SetPoint
from fairvolt.cli import main
from fairvolt.cluster.prepare import prepare
from fairvolt.control.settings import SETTINGS
from fairvolt.errors import InputError
from fairvolt.home_page.opt_outs import opting_in, opting_out
from fairvolt.home_page.tokens import HomeTokens
from fairvolt.home_page.words import described
from fairvolt.record.accounts import write_accounts
from fairvolt.signals import Why
from fairvolt.units import BATTERY, SOLAR

HOME = "<b>12</b> Elm & Oak"
RUNNING = {"state": "enrolled", "why": "following", "kva": 5, "v_pu": 1.041, "q_kvar": 0, "scale": 1, "soc": None}


def device(kind):
    own = np.zeros(1, SETTINGS)[0]
    own["kind"], own["kva"], own["kw"], own["kwh"], own["band_pu"] = kind, 5, 5, 10, (0.95, 1.05)
    return own


def counted(account, seconds, rates):
    began_s = account._counted_s
    for second in range(1, seconds + 1):
        account.count(began_s + second, rates)


def page_of(folder, state=RUNNING, is_battery=False):
    with closing(Account(folder)) as account:
        return described(state, account.described() | {"is_battery": is_battery})


def test_an_hour_of_curtailment_is_told_in_kwh_after_a_restart(tmp_path):
    rates = doings(device(SOLAR), Reading(0, 1.04, 3, -2, 4.5, None), SetPoint(-1.5, -2, 1, True), Why.FOLLOWING, 1, 0)
    with closing(Account(tmp_path)) as account:
        counted(account, 3600, rates)
    page = page_of(tmp_path, RUNNING | {"cmd_kw": -2, "curtailed_kw": 1.5, "cmd_kvar": -2})
    assert [amount for _, amount in page["months"][0]["rows"]] == ["3.00 kWh", "1.50 kWh", "60 minutes"]
    assert [each.split(",")[0] for each in page["days"][0]["sentences"]] == [
        "For 60 minutes",
        "About 1.50 kWh of solar was curtailed",
    ]
    assert "helping to lower" in page["now"][0] and "1.5 kW" in page["now"][1] and "4.1% above" in page["now"][2]


def test_a_roof_that_takes_no_limit_has_lost_nothing():
    rates = doings(device(SOLAR), Reading(0, 1.06, 4.5, -2, 4.5, None), SetPoint(-2, -2, 1, True), Why.LEADING, 1, 0)
    assert rates["curtailed_kwh"] == 0 and rates["out_of_band_h"]


def test_a_batterys_cycles_leave_out_its_owners_program(tmp_path):
    reading = Reading(0, 0.96, 4, 2, 0, 0.5, job_kw=1.5)
    with closing(Account(tmp_path)) as account:
        counted(account, 7200, doings(device(BATTERY), reading, SetPoint(2.5, 2, 1, True), Why.FOLLOWING, 1, 0))
        counted(account, 3600, doings(device(BATTERY), reading._replace(p_kw=1.5), None, Why.OPTED_OUT, 1, 0))
    page = page_of(tmp_path, is_battery=True)
    assert [amount for _, amount in page["months"][0]["rows"]] == ["5.00 kWh", "0.25", "3.0 hours"]
    assert "It was opted out for 60 minutes." in page["days"][0]["sentences"]


def test_an_account_stays_small_and_outlasts_a_wrong_clock_and_damage(tmp_path, monkeypatch):
    noon_s, localtime, strftime = time.mktime((2031, 1, 20, 12, 0, 0, 0, 0, -1)), time.localtime, time.strftime
    monkeypatch.setattr(time, "localtime", lambda: localtime(now_s))
    monkeypatch.setattr(time, "strftime", lambda form, at=None: strftime(form, at or localtime(now_s)))
    with closing(Account(tmp_path)) as account:
        for day in (*range(-400, -3), 9000, -20_000, -3, -2, -1, 0):
            now_s = noon_s + 86_400 * day
            counted(account, 2, {"generated_kwh": 1800, "curtailed_kwh": float("nan")})
        told = account.described()
    assert told["months"] == {"2031-01": {"generated_kwh": 20}, "2030-12": {"generated_kwh": 31}}
    assert len(told["days"]) == 7 and (tmp_path / FILE_NAME).stat().st_size < 5000
    (tmp_path / FILE_NAME).write_text("{")
    assert page_of(tmp_path)["months"] == [] and len([*tmp_path.glob("damaged-*")]) == 1


def test_a_member_reads_nothing_of_the_staff():
    order = {"order": "opt_out", "left_s": 7200, "name": "crew-7", "author": "ann", "reason": "unpaid bill"}
    page = described(RUNNING | {"why": "opted_out", "orders": [order], "problem": "10.0.0.7"}, {})
    assert page["now"][-1] == "Your utility has opted it out for another 2.0 hours." and not page["has_opted_out"]
    assert not re.search("crew|ann|bill|10.0", json.dumps(page))


def as_listed(fields, state="in force"):
    return {"order": "opt_out", "member": fields["member"], "name": fields["id"], "id": fields["id"], "state": state}


def test_a_member_can_repeat_a_press_but_not_fill_a_zone_with_orders():
    orders = [as_listed({"member": "a", "id": "crew"})]
    assert opting_in("a", orders) is None
    for _ in range(20):
        fields = opting_out("a", 86_400, orders)
        assert opting_out("a", 86_400, [*orders, as_listed(fields)]) == fields
        with pytest.raises(InputError, match="already"):
            opting_out("a", None, [*orders, as_listed(fields)])
        assert opting_in("a", [*orders, as_listed(fields)])["ends"] == [fields["id"]]
        orders.append(as_listed(fields, "resumed"))
    assert len({order["name"] for order in orders}) == 21
    for crowded in (orders, [as_listed({"member": f"m{at}", "id": f"{at}"}) for at in range(300)]):
        with pytest.raises(InputError, match="call your utility"):
            opting_out("a", None, crowded)


def test_a_new_token_voids_the_former_owners(tmp_path):
    tokens = HomeTokens(tmp_path)
    first = tokens.issue({"Lee": ["a", "b"], "Kim": ["c"]})
    second = HomeTokens(tmp_path).issue({"Ray": ["b"]})
    assert [tokens.home_of(each) for each in (first["Lee"], "", second["Ray"])] == [None, None, ("Ray", ("b",))]
    assert tokens.home_of(first["Kim"]) and first["Kim"] not in (tmp_path / "home-tokens.json").read_text()
    tokens.revoke(["Kim"])
    assert tokens.home_of(first["Kim"]) is None
    with pytest.raises(InputError, match="no home of that name"):
        tokens.revoke(["Kim"])


def says(capsys, folder, *words):
    code = main([*map(str, words), "--cluster", str(folder)])
    return code, "".join(capsys.readouterr())


def served(capsys, start, folder, log, *options):
    assert says(capsys, folder, "token", "homes", "--may", "opt-out,resume")[0] == 0
    start(log, "home-page", "--cluster", folder, "--key", folder / "tokens/homes", "--port", 0, *options)
    return until(lambda: re.search(r"http://\S+", log.read_text()))[0]


def pressed(page, words):
    page.click(f"button:text-is('{words}')")
    until(lambda: not text(page, "#outcome").startswith("Sending"))
    return text(page, "#outcome")


def code_of_a_press(link, device):
    address, _, token = link.partition("#token=")
    body, headers = json.dumps({"device": device, "length": "day"}).encode(), {"Authorization": f"Bearer {token}"}
    with pytest.raises(urllib.error.HTTPError) as refusal:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            urllib.request.Request(f"{address}press", body, headers)
        )
    with refusal.value:
        return refusal.value.code


def test_a_member_opts_out_through_the_mesh_and_back_in(visit, tmp_path, capsys):
    with BoxMesh(tmp_path, boxes=4, loss=0, channel="none") as mesh, real_cluster.started() as start:
        mesh.switch_on(*range(4))
        until(lambda: all("version" in state for state in mesh.truth().values()))
        url, own = served(capsys, start, mesh.office, tmp_path / "page"), mesh.names[3]
        link = says(capsys, mesh.office, "home-token", HOME, own, "--url", url)[1].split(",")[-1].strip()
        page = visit(link, drawn=False)
        until(lambda: "not switched on" in text(page, "main") and "Time that these figures cover" in text(page, "main"))
        assert text(page, "h1") == HOME
        assert pressed(page, "Opt out for a day").startswith("Done")
        orders = {name: [each["order"] for each in state.get("orders", ())] for name, state in mesh.truth().items()}
        assert orders == {name: ["opt_out"] * (name == own) for name in mesh.names}
        until(lambda: "You have opted it out for another 24 hours" in text(page, ".now"))
        page.set_viewport_size({"width": 390, "height": 768})
        assert not cut_off(page)
        assert "already" in pressed(page, "Opt out for a week")
        assert pressed(page, "Opt back in").startswith("Done")
        until(lambda: not mesh.truth()[own].get("orders") and "opted" not in text(page, ".now"))
        assert code_of_a_press(link, mesh.names[2]) == 400 and code_of_a_press(link + "x", own) == 401
        assert says(capsys, mesh.office, "home-token", HOME, "--revoke")[0] == 0
        until(lambda: "no longer valid" in text(page, "#outcome") and own not in text(page, "main"))


def test_on_hosts_the_month_is_the_audits_and_staffs_opt_out_stays(visit, tmp_path, capsys):
    folder, own = prepare(sunny(600), tmp_path / "cluster", "corridor", hosts=3).path, NAMES[7]
    columns = {"sun_kwh": 412.5, "curtailed_kwh": 2.5, "tripped_kwh": 0.0, "battery_kwh": 27.0, "battery_cycles": 1.5}
    (month := tmp_path / "record/accounts/2031-07").mkdir(parents=True)
    write_accounts(month, [(np.array([own], object), {name: np.array([each]) for name, each in columns.items()})])
    (table := tmp_path / "homes.csv").write_text(f"\ufeffHome;Device\r\n=Lee; {own}\r\nKim;{NAMES[8]}\r\n")
    with real_cluster.started() as start:
        start(tmp_path / "log", "grid", folder, "--out", tmp_path / "out")
        for index in range(3):
            start(tmp_path / "log", "host", folder, "--index", index)
        url = served(capsys, start, folder, tmp_path / "page", "--record", tmp_path / "record")
        links = dict(csv.reader(says(capsys, folder, "home-token", "--csv", table, "--url", url)[1].splitlines()))
        assert says(capsys, folder, "opt-out", own, "--timeout", 120)[0] == 0
        assert "there is no device 'nobody'" in says(capsys, folder, "home-token", "Ray", "nobody")[1]
        page = visit(links["'=Lee"], drawn=False)
        until(lambda: "Your utility has opted it out" in text(page, "main") and "July 2031" in text(page, "main"))
        assert re.search(r"410 kWh.*2\.50 kWh|27 kWh.*1\.50", text(page, "table"), re.DOTALL)
        assert pressed(page, "Opt out until further notice").startswith("Done")
        assert pressed(page, "Opt back in").startswith("Done")
        until(lambda: "You have" not in text(page, ".now"))
        assert "Your utility has opted it out" in text(page, ".now")
