# A link to a folder led writes out of a folder from somebody else

**How it showed.** With `day` a link, `import` wrote into the folder that it pointed at; with a forged list it replaced a file there. A link named
like a row made `compare` replace the record that it pointed at. Saved state and `requests.jsonl` were written through links too.

**Cause.** Only the last part of a name was checked for being a link.

**Fix.** `files.refuse_links` checks each step of the names that fairvolt chooses. The folder that the user names may still be a link.

**Test.** `tests/record/test_foreign_folders.py`.
