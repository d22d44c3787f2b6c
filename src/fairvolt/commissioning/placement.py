"""Which host runs each controller. It is still the first release's placement, which old records depend on."""

from fairvolt.record.first_placement import STRIPE, place

__all__ = ["STRIPE", "place"]
