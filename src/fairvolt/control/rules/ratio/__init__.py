"""Ratio consensus, with the parts that `average` borrows."""

from fairvolt.control.rules.ratio.rule import RULE

__all__ = ["RULE"]
