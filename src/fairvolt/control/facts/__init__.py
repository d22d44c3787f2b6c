"""The one way to tell a zone something that lasts. docs/facts.md has the protocol."""
