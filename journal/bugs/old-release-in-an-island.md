# An old release was obeyed again in an island

A box on a new disk drove again, and was cut off before it had fetched the page with an old release's id. After 10 s it gave the page up, and a repeat of that
release, with no `seen_version`, stopped it a second time.

A search ends once every host has denied having the page, and an agent has no hosts to ask. Its witnesses now deny by radio, and silence ends nothing.
Earlier releases drop that answer as malformed. The price: such a release waits, if the page is lost and a neighbor is down. One with `seen_version` does not.

Test: `test_silence_does_not_end_the_search_for_an_old_releases_id`.
