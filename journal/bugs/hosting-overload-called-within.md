# Hosting called an overload within every limit

**How it showed.** A loading of 166% under "no line or transformer passes 100%".

**Cause.** Equipment that is overloaded with no solar may carry 1.1 times as much, and the output did not know.

**Fix.** The heading counts such equipment, and the terms name it. With no answer, no folder of scenarios is named either, and a breach has four
decimals.

**Test.** The last two in `tests/launch/test_hosting_words.py`.
