# An old `release` was carried out twice

A release claimed to have seen every version, so that it would never be refused. A box on an empty disk that was still fetching its pages of ids took an old one for new, and undid a later `engage`.

It now waits for that search. A `seen_version` in it is honored like any other, and the command sends one. Only a release that has none, and whose id could be on
a page that nobody gives back, is still carried out: to refuse it would leave an inverter driven against its operator's wish.

Test: `test_an_old_release_waits_for_the_page_with_its_id`.
