"""One machine's controllers, with their disk, sockets and operator API."""
