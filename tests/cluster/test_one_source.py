"""A host that a handover has added, and whose only source is silent."""

from types import SimpleNamespace

import numpy as np

from fairvolt.host.holdings import Holdings
from fairvolt.wire.moves import Moves
from fairvolt.wire.taken_up import TakenUp


def is_blank_with_nothing_fetched(hosts_before):
    ids = np.arange(12)
    changeover = SimpleNamespace(taken_up=TakenUp(placement=1))
    holdings = Holdings(SimpleNamespace(moves=lambda: None), hosts_before, None, changeover)
    holdings._moves = moves = Moves(ids, ids % hosts_before, ids % (hosts_before + 2))
    changeover.lacking = moves.sources(hosts_before)
    return holdings.is_blank()


def test_a_new_host_that_lacks_its_only_source_vouches_for_no_orders():
    assert is_blank_with_nothing_fetched(2) and is_blank_with_nothing_fetched(3)
    assert is_blank_with_nothing_fetched(1)
