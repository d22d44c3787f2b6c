# Another description was answered "installed"

**How it showed.** A repeat with another efficiency, and a zone that does not exist, got 200.

**Cause.** Only the required numbers were compared.

**Fix.** The efficiency and the zone are too.

**Test.** `test_only_the_same_description_is_a_repeat` in `tests/cluster/test_installations.py`.
