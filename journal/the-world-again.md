# The world around the controllers, once more

Grid, radio, audit, record and start-up were half of `simulate noon`. This entry has what made them quicker.
