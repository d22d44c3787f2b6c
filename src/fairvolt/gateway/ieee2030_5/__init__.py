"""The IEEE 2030.5 client. Only `server` and `resources` speak the protocol."""
