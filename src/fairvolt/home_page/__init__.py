"""The page on which a member sees what control has done at their home, and opts out."""
