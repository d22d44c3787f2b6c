"""The project's speed and size targets."""
