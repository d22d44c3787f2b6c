"""What a thief can still do. Each has its row in docs/known-issues.md."""

from contextlib import ExitStack, closing

from credentials import keyring_of
from keys.test_links import Street
from known_faults import assert_mended, still_broken
from real_cluster import until

from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.broadcast import Cargo
from fairvolt.wire.endpoint import Endpoint


@still_broken("all boxes share the key of their frames")
def test_a_box_sends_no_frame_in_anothers_name(monkeypatch):
    with Street(monkeypatch) as street:
        third, second = street.boxes[2], street.boxes.pop(1)
        third._number, third._start = 1, second._start
        assert_mended((0, Cargo.FRAME, 1) not in (taken := street.run(2)), taken)


@still_broken("two peers are enough, though they may have missed the same revocation")
def test_three_machines_of_six_do_not_vouch_for_each_other():
    addresses, keyrings = loopback_addresses(6, 0).hosts, [*map(keyring_of, range(3))]
    with ExitStack() as held:
        ends = [held.enter_context(closing(Endpoint(n, addresses[n], keyrings[n]))) for n in range(3)]
        for number, end in enumerate(ends):
            for peer in {*range(6)} - {number}:
                end.add_peer(peer, addresses[peer], {})
        assert not keyrings[0].has_caught_up

        def have_met():
            for end in ends:
                end.greet_silent()
                end.receive(0)
            return keyrings[0].consulted == {1, 2}

        until(have_met)
    assert_mended(not keyrings[0].has_caught_up, keyrings[0].consulted)
