# `replace` of `neighbors` did nothing, and NumPy's numbers crashed a run

**How it showed.** A test of the operator's tools swept `neighbors` as the manual sweeps `loss`, and got the same messages each time. A seed from `np.arange` gave a `TypeError`.

**Cause.** Links, and the rows of member regulators, were worked out only as a scenario was loaded. Numbers went to JSON and TOML as they came.

**Fix.** The API works them out again, unless the links differ from those that the scenario draws as it was loaded, which shows that they were listed. At first I drew them from the changed scenario, and a test of the fix passed that with two changes at once. It turns NumPy's numbers into Python's.

**Tests.** `test_a_setting_that_shapes_the_links_acts_as_it_does_in_the_file`, `test_a_sweep_may_give_numpys_numbers`.
