"""The office's calls through one box, and what a box on their way can and cannot do to them."""

import base64
import json
import shutil

import pytest
from rigs.processes.credentials import plain_call, token_of
from rigs.processes.real_cluster import until

from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.host import mesh_access
from fairvolt.host.api_client import call, fetch
from fairvolt.host.api_messages import ORDERS_PATH
from fairvolt.host.api_server import Reply
from fairvolt.host.mesh_access import Call
from fairvolt.host.mesh_texts import Box, deflated, general, json_bytes, particular
from fairvolt.keys.signer import Signer
from fairvolt.operator.zones import fleet_standing
from fairvolt.wire.relay.haul import Haul, Piece
from fairvolt.wire.relay.packets import Packet, Way, pieces_of
from fairvolt.wire.relay.relay import name_of

CUT = {"id": "a", "kind": "capacity", "scale": 0.5}


def ask(row, place, message=None, token=None, timeout_s=60):
    return call(row.folder.machines()[place].address, row.access(token), "/v1/requests", message, timeout_s)


def test_each_box_gives_its_own_answer_and_equal_answers_travel_once(row, capsys):
    row.answer = lambda box, path, message: Reply(200, {"device": f"roof{box.number}", "id": box.number, "said": path})
    outcomes = row.access().ask([Call(box, "/v1/x", None) for box in row.folder.machines()], 60)
    assert [outcomes[box] for box in row.folder.machines()] == [
        (200, {"device": f"roof{number}", "id": number, "said": "/v1/x"}) for number in range(4)
    ]
    hauls = [Haul.decode(packet.body) for packet in map(Packet.decode, row.aired) if packet.way == Way.UP]
    assert len({piece for haul in hauls for piece in haul.pieces}) == 1


@pytest.mark.parametrize("text", ["roof1", "@", "$", "~", "~@", "#00", "", "ab" * 40, "AB" * 40, "/v1/devices/roof1"])
def test_no_text_is_taken_for_a_mark(text):
    value, box, blobs = {"a": [text, {text: text}], "id": 1, "host": True, "n": 1}, Box(1, "roof1"), {}
    assert json_bytes(particular(json.loads(json_bytes(general(value, box, blobs))), box, blobs)) == json_bytes(value)


def test_a_relay_cannot_answer_for_another_box(row, impatient):
    def forge(sender, data):
        if sender != 1 or (packet := Packet.decode(data)).way != Way.UP:
            return data
        receipts = [each._replace(text=name_of(lie)) for each in Haul.decode(packet.body).receipts]
        forged.extend(receipts)
        return packet._replace(body=Haul([Piece(name_of(lie), *pieces_of(lie, 300))], receipts).take()).encode()

    lie, forged, row.alter = deflated(json_bytes([200, {"status": "acknowledged"}, None])), [], forge
    until(lambda: ask(row, 3, CUT, timeout_s=0)[0] == 0 and forged)
    assert ask(row, 3, CUT, timeout_s=1)[0] == 0
    row.alter = lambda sender, packet: packet
    assert ask(row, 3, CUT)[1]["version"] == 3


def test_a_box_that_hears_too_few_peers_takes_a_persons_pause_at_the_first_question(row):
    """The next may come much later, since the office waits for dead boxes."""
    assert row.do("token", "ann", "--may", "pause") == 0
    access, box = row.access("tokens/ann"), row.folder.machines()[1]
    pause = Signer.of(access.token()).signed(Order(0, 1, OrderKind.PAUSE, 0, 1).fact())
    row.keyrings[row.all[1]].linked.update({0, 2, 3})
    assert ask(row, 1, CUT)[0] == 503
    assert call(box.address, access, ORDERS_PATH, {"zone": 0, "signed": [pause.encode().hex()]}, 60)[0] == 200
    assert row.asked == [(1, ORDERS_PATH)]


def test_each_box_judges_the_asker_itself(row):
    assert row.do("token", "ann", "--may", "retire") == 0
    assert ask(row, 3, CUT, "read-token")[0] == ask(row, 3, CUT, "tokens/ann")[0] == 403
    assert ask(row, 3, {"kind": "retire"}, "tokens/ann")[0] == 200
    assert row.asked == [(3, "/v1/requests")]


def test_an_old_question_changes_nothing_and_an_altered_one_goes_nowhere(row, monkeypatch):
    access, box = row.access(), row.folder.machines()[2]
    text = access._question([Call(box, "/v1/release", {"id": "a"})], False).signed_by(access.token())
    for wrong in (text[:5] + b"x" + text[6:], text[:-70] + text[-69:], b"Q", b""):
        message = {"question": base64.b64encode(wrong).decode()}
        assert plain_call(row.all[0].address, token_of(row.folder), "/v1/mesh", message)[0] == 400
    question = mesh_access.Question
    monkeypatch.setattr(mesh_access, "Question", lambda at_s, *rest: question(at_s - 700, *rest))
    assert "from the office's" in ask(row, 2, CUT)[1]["reason"]
    assert not row.asked and ask(row, 2)[0] == 200


def test_keys_rotate_unseen_and_a_folder_without_secrets_learns_the_new_badges(row, tmp_path):
    desk = shutil.copytree(row.folder.path, tmp_path / "desk", ignore=shutil.ignore_patterns("agents", "operator-key"))
    assert row.do("rotate-keys") == 0
    aired = b"".join(row.aired)
    for box in row.all:
        own = row.keyrings[box].credential
        assert own.serial > 1
        secrets = own.link.private_key, own.frame_key.key, own.text()[-200:].encode()
        assert not any(each in aired for each in secrets)
    shutil.copy(row.folder.path / "token", desk)
    row.answer = lambda box, path, message: Reply(200, {"state": "unmeasured", "host": box.number})
    assert row.do("status", "roof3", "--timeout", 60, folder=desk) == 0
    assert (desk / "box-badges").read_text().startswith("3 ")


def test_figures_are_added_up_and_a_silent_box_stays_counted(row, monkeypatch):
    def figures(box):
        return {"zone": 0, "devices": 1, "measured": 1, "kvar": -box.number / 4, "voltage_min_pu": 1 + box.number / 100}

    def page():
        return fetch(row.all[0].address, row.access().direct, "/v1/mesh/metrics", None, 30)[1].decode()

    row.figures = figures
    (zone,) = fleet_standing(row.folder, 1).zones
    assert (zone["state"], zone["measured"], zone["kvar"], zone["v_min_pu"]) == ("ok", 4, -1.5, 1)
    monkeypatch.setattr("fairvolt.agent.mesh_summary.QUIET_HOPS", 10)
    row.stop(row.all[3])
    looks = []
    row.figures = lambda box: looks.append(box.number) or figures(box) | {"spell_seconds": 15}
    until(lambda: {*looks} >= {0, 1, 2})
    row.figures = figures
    until(lambda: 'fairvolt_zone_recent_spell_seconds{zone="F01"} 15.0' in page())
    until(
        lambda: all(f'_{name}{{zone="F01"}} {count}.0' in page() for name, count in (("measured", 3), ("devices", 4)))
    )
    standing = until(lambda: (found := fleet_standing(row.folder, 1)).zones[0]["measured"] == 3 and found)
    assert (standing.zones[0]["state"], len(standing.silent)) == ("unseen", 1)


def test_no_relay_can_hide_a_long_spell_behind_it(row):
    def hide(sender, data):
        if (packet := Packet.decode(data)).way == Way.UP and sender == 1:
            haul = Haul.decode(packet.body)
            haul.subtotals = [each._replace(peaks={}) for each in haul.subtotals]
            return packet._replace(body=haul.take()).encode()
        return data

    row.figures = lambda box: {"zone": 0, "devices": 1, "measured": 1, "spell_seconds": 15 * (box.number == 3)}
    row.alter = hide
    standing = fleet_standing(row.folder, 1)
    assert standing.zones[0]["state"] == "unseen" and "falsified" in standing.silent[0]
    row.alter = lambda sender, data: data
    until(lambda: fleet_standing(row.folder, 1).zones[0]["state"] == "OUT OF BAND")


def test_figures_through_an_entry_box_of_0_4_are_not_called_good(row, monkeypatch):
    def as_0_4(described=row.desks[0].summary.described):
        return {name: value for name, value in described().items() if name != "key"}

    monkeypatch.setattr(row.desks[0].summary, "described", as_0_4)
    standing = fleet_standing(row.folder, 1)
    assert standing.zones[0]["state"] == "unseen" and "0.4.0" in standing.silent[0]


def test_a_reader_without_the_boxes_files_fetches_their_badges_for_the_summary(row):
    shutil.rmtree(row.folder.path / "agents")
    assert fleet_standing(row.folder, 1, may_wait=False).fleet["state"] == "unseen"
    assert fleet_standing(row.folder, 1).fleet["state"] == "ok"
    assert fleet_standing(row.folder, 1, may_wait=False).fleet["state"] == "ok"


def test_a_second_entry_box_stands_in_and_a_wrong_one_is_named(row, capsys):
    row.answer = lambda box, path, message: Reply(200, {"state": "unmeasured", "host": box.number})
    row.stop(row.all[0])
    assert row.do("status", "roof1", "--timeout", 0) == 3 and "the entry box" in capsys.readouterr().out
    far = "roof3@{}:{}".format(*row.all[3].address)
    assert row.do("status", "roof1", "--through", "roof0", "--through", far, "--timeout", 60) == 0
    assert row.do("status", "roof1", "--through", "roof9") == 2 and "no box 'roof9'" in capsys.readouterr().err
    assert row.do("status", "roof1", "--through", "none", "--timeout", 0) == 3


@pytest.mark.parametrize("good_one_first", [True, False])
def test_the_summary_needs_no_entry_box_whose_figures_another_has_brought(row, good_one_first):
    entry_boxes = ("--through", "roof0"), ("--through", "roof3")  # the office cannot reach the second
    first, second = entry_boxes if good_one_first else entry_boxes[::-1]
    assert row.do("status", "--summary", *first, *second) == 0


def test_but_it_names_one_that_no_other_has_reached(row, capsys):
    assert row.do("status", "--summary", "--through", "roof3") == 3
    assert "the entry box" in capsys.readouterr().err
