"""Where a box or an answer still goes wrong for lack of knowledge."""

import shutil

from known_faults import StillBroken, still_broken
from orders.test_order_facts import KEY, NOW_S
from rigs.processes.keyed_machines import prepare_streets

from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.host.order_checks import why_not_taken, why_too_far_ahead
from fairvolt.keys.signer import Signer
from fairvolt.operator.client import Client
from fairvolt.wire.folder import ClusterFolder


@still_broken("a box cannot trust its own clock, and has no namesake to compare")
def test_a_box_that_has_missed_a_timed_pause_takes_no_namesake_that_would_cut_it_short():
    late = [Signer(KEY).signed(Order(0, 7, OrderKind.PAUSE, 0, NOW_S + 5 * 3600, 10).fact())]
    if not (why_not_taken(late, [], NOW_S) or why_too_far_ahead(late, [], NOW_S, is_zones_clock=False)):
        raise StillBroken


def test_a_folder_without_the_boxes_files_does_not_take_a_silent_box_to_be_in_reach(tmp_path):
    prepare_streets(tmp_path / "cluster", [2, 2])
    shutil.rmtree(tmp_path / "cluster/agents")
    near, *silent = (folder := ClusterFolder(tmp_path / "cluster")).placement()
    assert Client(folder).roster.unreached(silent, [near], refusing=()) == silent[1:]
