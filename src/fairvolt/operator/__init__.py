"""The operator's side of the API: the client, the scenario's scripted requests, and their log."""
