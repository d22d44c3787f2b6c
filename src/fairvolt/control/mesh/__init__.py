"""When a controller sends, and how its frames go on the air."""
