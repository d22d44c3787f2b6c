"""Drills that aim one kind of fault at one kind of request, step by step, and are judged by the answers alone."""
