"""Several control rules on one scenario."""
