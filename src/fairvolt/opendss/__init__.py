"""Imports feeders from OpenDSS and checks results against it."""
