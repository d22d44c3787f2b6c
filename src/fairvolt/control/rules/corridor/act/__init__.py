"""Act: turns the common ratio into this lane's own, and that into kW and kvar."""
