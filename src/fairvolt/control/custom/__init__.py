"""Rules as users name them: with options, or of their own making."""
