"""A neighbor of an earlier release may keep a spent order, so its digest never agrees."""

from types import SimpleNamespace

import numpy as np
import pytest

from fairvolt.control.facts.neighbor_poll import NeighborPoll

ZONE = 1


def poll_of(device, digest):
    facts = SimpleNamespace(
        zones_of=lambda _: {ZONE},
        holding=lambda _: SimpleNamespace(digest_of_orders=lambda _: digest()),
        compare_with=lambda *_: None,
    )
    return NeighborPoll(facts, device, 0, has_frames=True)


def after_two_minutes(own_digest, neighbors_digests):
    """A neighbor whose digest is None is silent."""
    tick, heard, links = 0, [], np.arange(1, len(neighbors_digests) + 1)
    own = poll_of(0, lambda: own_digest(tick))
    others = [poll_of(at + 1, lambda each=each: each) for at, each in enumerate(neighbors_digests) if each is not None]
    assert not own.has_all_on_offer(ZONE)
    for tick in range(1200):
        asked = [(0, mail) for mail in own.step(tick, 0, heard, links)]
        heard = [(0, mail) for other in others for mail in other.step(tick, 0, asked, np.array([0]))]
        if own.has_all_on_offer(ZONE):
            break
    return own.has_caught_up(ZONE), own.has_all_on_offer(ZONE)


@pytest.mark.parametrize("digests", [[7, 7, 8], [8, 8, 8], [8, 8, None], [8]])
def test_neighbors_that_differ_for_good_hold_no_stored_limit_in_place(digests):
    assert after_two_minutes(lambda _: 7, digests) == (False, True)


def test_but_they_do_while_orders_still_arrive():
    assert after_two_minutes(lambda tick: 100 + tick // 200, [8, 8, 8]) == (False, False)


def test_and_so_do_as_many_silent_ones():
    assert after_two_minutes(lambda _: 7, [8, None]) == (False, False)
