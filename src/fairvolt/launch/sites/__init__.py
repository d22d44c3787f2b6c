"""`fairvolt sites`: where the first boxes do the most."""
