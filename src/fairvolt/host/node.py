"""Until its last importers have moved to `hosted_node` and `scripted_node`."""

from typing import TYPE_CHECKING

from fairvolt.control.registry.placement import Placement
from fairvolt.host.scripted_node import ScriptedNode

__all__ = ["Node", "Placement"]

if TYPE_CHECKING:
    from fairvolt.host.hosted_node import HostedNode as Node
else:

    class Node(ScriptedNode):
        _registry = property(lambda self: self.core._registry)
