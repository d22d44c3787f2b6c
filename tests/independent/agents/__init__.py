"""Drills of `fairvolt agent` processes on model inverters, judged by what clients were told and inverters written."""
