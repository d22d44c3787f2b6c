"""While a real host hands its controllers an order, they spend no time on reading orders from the radio."""

import numpy as np
import pytest
from rigs.drills.hosts import Slam, village

from fairvolt.commissioning.commission import commission
from fairvolt.control.facts.backlog import Backlog
from fairvolt.control.facts.fact import Fact, FactKind
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.facts.letters import first_letters
from fairvolt.control.frames import Delivery, Mail
from fairvolt.control.settings import NOBODY

ORDER, SWITCH = Fact(FactKind.ORDER, 1, 1, (0,), bytes(150)), Fact(FactKind.SWITCH, 1, 1, (0,), b"1")


def test_of_a_crowd_that_holds_an_order_only_one_puts_it_together_again():
    facts = Facts(commission(village(12)), overhears=False)
    facts.is_short_of_time, read = True, facts._read
    for device in range(11):
        facts.catch_up(device, ORDER)
    readers = []
    facts._read = lambda row, mail: (readers.append(row), read(row, mail))
    mail = [(row, Mail(0, int(NOBODY), body)) for row in range(1, 12) for body in first_letters([ORDER])[0]]
    facts.step(Delivery.nothing(12, Slam.frame_type())._replace(mail=mail), [], np.ones(12, bool))
    assert {*readers} == {1, 11} and ORDER in facts.held_by(11).values()


def rows_that_read(facts, fact):
    read = set()
    facts._read = lambda row, _: (read.add(row), facts._holder(row))
    mail = [(row, Mail(11, int(NOBODY), body)) for row in range(4) for body in first_letters([fact])[0]]
    facts.step(Delivery.nothing(12, Slam.frame_type())._replace(mail=mail), [], np.ones(12, bool))
    return read


@pytest.mark.parametrize("is_real", [False, True])
def test_only_orders_go_unread_and_only_until_the_backlog_is_empty(is_real):
    facts = Facts(fleet := commission(village(12)), overhears=False)
    facts.is_short_of_time, backlog = is_real, Backlog(facts)
    backlog.add(fleet.settings["id"][:2].tolist(), [SWITCH._replace(subject=2)])
    assert rows_that_read(facts, ORDER) == ({2, 3} if is_real else {0, 1, 2, 3})
    assert rows_that_read(facts, SWITCH) == {0, 1, 2, 3}
    backlog.step(room=100)
    assert rows_that_read(facts, ORDER) == {0, 1, 2, 3}
