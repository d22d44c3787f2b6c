"""A restart does not wait for the recorder, which plays the scenario's operator. Its orders must not wait either."""

import threading
from collections.abc import Callable, Mapping
from contextlib import suppress

from fairvolt.errors import InputError
from fairvolt.operator.client import Client
from fairvolt.operator.scripted_orders import give_in_real_time, scripted_orders
from fairvolt.scenario.model import Scenario
from fairvolt.wire.addresses import Address
from fairvolt.wire.folder import ClusterFolder


class StandIn:
    """Gives them from a thread of the grid process until it is closed. The recorder repeats what it leaves undone."""

    def __init__(
        self, scenario: Scenario, folder: ClusterFolder, moved: Mapping[int, Address], now_s: Callable[[], float]
    ) -> None:
        self._closed = threading.Event()

        def give() -> None:
            with suppress(InputError):  # the recorder meets the same, and logs it
                (client := Client(folder)).follow(moved)
                give_in_real_time(orders, folder, client, now_s, self._closed)

        if orders := scripted_orders(scenario):
            threading.Thread(target=give, name="stand-in", daemon=True).start()

    def close(self) -> None:
        self._closed.set()
