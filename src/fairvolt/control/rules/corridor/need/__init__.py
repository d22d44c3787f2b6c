"""Need: turns a lane's strain into the push that it needs from its zone."""
