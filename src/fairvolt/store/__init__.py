"""A small map that every member of a cell keeps whole, and that outlasts a bad disk. docs/store.md has the protocol.

It is pure: whoever runs a `Replica` carries its letters and its writes.
"""
