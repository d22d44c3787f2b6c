"""Agree: keeps the zone's plan and time, merges what is heard, and reads the common ratio from them."""
