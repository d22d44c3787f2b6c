"""`fairvolt year`: what a year gains and costs under each alternative."""
