"""Corridor consensus, with its parts."""

from fairvolt.control.rules.corridor.rule import RULE

__all__ = ["RULE"]
