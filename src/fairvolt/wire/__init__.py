"""Authenticated UDP datagrams between hosts and grid processes."""
