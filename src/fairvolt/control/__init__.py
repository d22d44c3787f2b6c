"""The controllers. Pure: no sockets, clocks, threads or files."""
