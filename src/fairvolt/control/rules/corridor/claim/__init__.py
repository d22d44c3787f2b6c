"""Claim: decides which needs go into the plan, and for which knots."""
