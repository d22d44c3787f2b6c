"""A zone's only device has moved to host 3, which has yet to fetch from host 0, its drained one."""

from types import SimpleNamespace

import numpy as np
from known_faults import assert_mended, still_broken

from fairvolt.control.facts.catching_up import CatchingUp
from fairvolt.control.facts.host_letters import no_news_letter
from fairvolt.control.orders.doubts import Grounds


@still_broken("no round asks a drained host, though it may have the only copy of a small zone's order")
def test_hosts_that_never_had_a_zone_do_not_clear_the_mark_of_its_only_device():
    facts, backlog = SimpleNamespace(unlike_holders=lambda *_: []), SimpleNamespace(add=lambda *_: None, binds=False)
    peers, own = CatchingUp(facts, backlog, 0), np.zeros(1, [("id", "u4"), ("zone", "u4")])
    view = own, np.ones(1, bool), SimpleNamespace(hosts=np.array([3]), count=4, spare={0})
    peers.ask(3, 0, [0])
    peers.step([(3, no_news_letter(host, [(0, asked.version, 0)])) for host, asked in peers.step([], *view)], *view)
    assert_mended(not peers.has_caught_up(3, 0, 0, Grounds.MARK), 1)
