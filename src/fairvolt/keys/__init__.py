"""Each machine's and each person's own credentials. docs/security.md says what they guard against."""
