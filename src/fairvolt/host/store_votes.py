"""What a host says of its store to a writer that counts a quorum, with `store.acknowledgment`."""

from collections.abc import Collection
from typing import TYPE_CHECKING, Any

from fairvolt.control.facts.fact import Fact

if TYPE_CHECKING:
    from fairvolt.control.node import Node


def votes(node: "Node", hosts: Collection[int], facts: Collection[Fact] | None) -> dict[str, Any]:
    """For each of those hosts, whether it has synced all these facts, which is false of None. A box has no store."""
    if not node.keeping.stores:
        return {}
    stores = {host: node.keeping.stores[host] for host in hosts}
    said = [
        {
            "host": host,
            "boot": store.replica.boot,
            "saved": facts is not None and all(map(store.has_synced, facts)),
            "counts": store.replica.counts,
        }
        for host, store in stores.items()
    ]
    return {"stores": said, "cell": [*node.placement.cell_hosts]}
