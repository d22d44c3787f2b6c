"""What the manual says of the API, the commands, their files and their exit codes, tried as a user would."""
