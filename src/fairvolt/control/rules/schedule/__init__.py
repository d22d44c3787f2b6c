"""Schedule consensus, with its parts."""

from fairvolt.control.rules.schedule.rule import RULE

__all__ = ["RULE"]
