"""The IEEE 2030.5 client. Only `server` speaks the protocol."""
