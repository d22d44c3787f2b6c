"""An operator's orders to a zone, which spread as facts. docs/orders.md says what they promise."""
