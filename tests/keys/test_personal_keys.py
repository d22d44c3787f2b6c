"""What the API lets a personal key do, and what becomes of its orders once it is revoked."""

import json
import shutil

import pytest
from rigs.processes import real_cluster
from rigs.processes.credentials import plain_call
from rigs.processes.real_cluster import until
from rigs.runs.ordered_zones import NAMES, ZONE, sunny

from fairvolt.cli import main
from fairvolt.cluster.prepare import prepare
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.host.api_verbs import why_out_of_scope
from fairvolt.keys.scope import Scope
from fairvolt.keys.signer import Signer
from fairvolt.keys.store import token_in
from fairvolt.serving import HttpRequest

PUBLIC_FILES = "cluster.json", "placement.json", "addresses.txt", "zones.json", "authority.pem", "operator-key.pub"
CUT, RETIRE = {"kind": "capacity", "device": "near"}, {"kind": "retire", "device": "near"}


@pytest.mark.parametrize(
    ("verbs", "zones", "path", "message", "is_allowed"),
    [
        ("set-capacity", [0], "/v1/requests", CUT, True),
        ("set-capacity", [0], "/v1/requests", CUT | {"device": "far"}, False),
        ("set-capacity", [], "/v1/requests", RETIRE, False),
        ("set-capacity", [], "/v1/requests", {"requests": [CUT, RETIRE]}, False),
        ("set-capacity", [], "/v1/requests", {"requests": [CUT, 7]}, False),
        ("set-capacity retire", [0], "/v1/requests", {"requests": [CUT, RETIRE]}, True),
        ("release", [0], "/v1/engage", {"device": "near"}, False),
        ("release", [0], "/v1/release", {"device": "near"}, True),
        ("release", [0], "/v1/release", {"device": "far", "requests": []}, False),
        ("switch", [], "/v1/switches", {"switch": "tie"}, True),
        ("all", [0], "/v1/switches", {"switch": "tie"}, False),
        ("all", [0], "/v1/installations", {"devices": []}, False),
        ("all", [0], "/v1/handover", {}, False),
        ("pause switch", [], "/v1/handover", {}, False),
        ("all", [], "/v1/handover", {}, True),
        ("pause", [], "/v1/orders", {"kind": "order", "order": "pause"}, True),
        ("pause", [], "/v1/orders", {"kind": "order", "order": "resume", "signed": []}, False),
        ("pause", [0], "/v1/orders", {"kind": "order", "order": "pause", "zone": "near"}, True),
        ("pause", [0], "/v1/orders", {"kind": "order", "order": "pause", "zone": "far"}, False),
        ("pause", [0], "/v1/orders", {"events": [{"order": "pause", "zone": at} for at in ("near", "far")]}, False),
        ("switch", [0], "/v1/orders", {"kind": "told", "zone": "near"}, False),
    ],
)
def test_a_request_needs_its_verb_and_its_zone(verbs, zones, path, message, is_allowed):
    request = HttpRequest(**dict.fromkeys(HttpRequest._fields) | {"path": path, "body": json.dumps(message).encode()})
    assert is_allowed != bool(why_out_of_scope(request, Scope.of(verbs.split(), zones), {"near": 0, "far": 1}.get))


def test_a_key_is_narrowed_only_by_revoking_it_and_keeps_its_scope_through_a_rotation(machines, capsys):
    assert machines.do("token", "ann", "--may", "Pause, opt_out", "--zone", "F01") == 0
    for narrower in (["--may", "pause"], [], ["--read-only"]):
        assert machines.do("token", "ann", *narrower) == 2
    for wrong in (["--may", "dance"], ["--may", ""], ["--zone", "F01"], ["--may", "pause", "--zone", "nowhere"]):
        assert machines.do("token", "bo", *wrong) == 2
    assert machines.do("rotate-keys") == machines.do("keys") == 0
    assert ", for pause, opt-out in F01\n" in capsys.readouterr().out
    assert machines.codes(machines.access("tokens/ann"), CUT) == {403}
    assert machines.codes(machines.access("tokens/ann")) == {200}


def test_a_machine_that_may_lack_a_revocation_takes_no_persons_order_but_a_pause(machines):
    def code_of(*orders):
        texts = [Signer.of(ann).signed(order.fact()).encode().hex() for order in orders]
        return plain_call(host.address, ann.text(), "/v1/orders", {"zone": 0, "signed": texts})[0]

    machines.do("token", "ann", "--may", "pause,resume,reserve")
    ann, host = token_in(machines.folder.path / "tokens/ann", machines.folder.public_key()), machines.all[0]
    pause, reserve = Order(0, 1, OrderKind.PAUSE, 0, 0), Order(0, 2, OrderKind.RESERVE, 5000, 0)
    machines.keyrings[host].linked |= {1, 2, 3}
    assert [code_of(pause), code_of(pause.end(1)), code_of(reserve), code_of(pause, reserve)] == [200, 503, 503, 503]
    machines.keyrings[host].consulted |= {1, 2}
    assert [code_of(pause.end(1)), code_of(reserve)] == [200, 200]


def test_a_dispatchers_pause_outlasts_her_key_and_a_wiped_disk(tmp_path, capsys):
    folder, desk = prepare(sunny(600), tmp_path / "cluster", "corridor", hosts=4), tmp_path / "desk"

    def says(*words, cluster=folder.path):
        capsys.readouterr()
        return main([*map(str, words), "--cluster", str(cluster)]), "".join(capsys.readouterr())

    def as_ann(*words):
        return says(*words, "--token", desk / "ann", cluster=desk)

    def paused():
        states = [json.loads(line) for line in says("status", "--all", "--json")[1].splitlines() if line[0] == "{"]
        return [each["device"] for each in states if [o.get("author") for o in each.get("orders", ())] == ["ann"]]

    assert says("token", "ann", "--may", "pause,resume,set-capacity", "--zone", ZONE)[0] == 0
    desk.mkdir()
    for name in (*PUBLIC_FILES, "tokens/ann"):
        shutil.copy(folder.path / name, desk)
    assert "does not allow `reserve`" in as_ann("reserve", "50%", "--zone", ZONE)[1]
    assert "--reason" in as_ann("pause", "--zone", ZONE, "--reason", "x" * 201)[1]
    assert as_ann("orders", "--timeout", 0)[0] == 3
    with real_cluster.started() as start:
        start(tmp_path / "log", "grid", folder.path, "--out", tmp_path / "out")
        hosts = [start(tmp_path / "log", "host", folder.path, "--index", index) for index in range(4)]
        assert as_ann("set-capacity", NAMES[0], "--scale", 0.5, "--timeout", 120)[0] == 0
        assert as_ann("retire", NAMES[0])[0] == 1
        until(lambda: as_ann("orders") == (0, "No order is in force.\n"))
        code, said = as_ann("pause", "--zone", ZONE, "--id", "crew 7", "--reason", "pole 12 is down", "--timeout", 120)
        assert code == 0 and "audit may not know" not in said
        assert 'pause cccf97b1 (no end) "crew 7" by ann at 20' in says("status", NAMES[0])[1]
        ann = Signer.of(token_in(desk / "ann", folder.public_key()))
        late = {"zone": 0, "signed": [ann.signed(Order(0, 1, OrderKind.PAUSE, 0, 0).fact()).encode().hex()]}

        assert says("revoke", "ann")[0] == 0
        assert "revoked" in as_ann("resume", "crew 7", "--zone", ZONE)[1]
        token = (folder.path / "token").read_text().strip()
        assert plain_call(folder.addresses().hosts[0], token, "/v1/orders", late)[0] == 403
        hosts[0].kill()
        hosts[0].wait()
        shutil.rmtree(folder.data_path("host", 0))
        start(tmp_path / "log", "host", folder.path, "--index", 0)
        until(lambda: paused() == list(NAMES))
        (line,) = says("orders", "--token", folder.path / "read-token", cluster=desk)[1].splitlines()
        assert line.startswith(f'{ZONE}: pause cccf97b1 (no end) "crew 7" by ann (key since revoked) at ')
        assert line.endswith("Z: pole 12 is down")
        assert says("resume", "crew 7", "--zone", ZONE, "--reason", "ann has left", "--timeout", 120)[0] == 0
        until(lambda: says("orders")[1] == "No order is in force.\n")
        ended = json.loads(says("orders", "--history", "--json")[1])
        assert (ended["state"], ended["author"], ended["reason"]) == ("resumed", "ann", "pole 12 is down")
        assert (ended["ended_by"], ended["end_reason"]) == ("operator-key", "ann has left")
