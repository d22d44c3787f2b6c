"""Carries an office's question from one box to the others, and their answers back. It does no I/O, and keeps nothing.

journal/decisions/through-any-box.md
"""
