# CI runs the tests as a newcomer gets them

`make test` installs only the extra `test`. CI ran `make lint` first, which installs all extras, so it never saw that `make test` failed in a fresh clone. One test failed there at 0.3.0. A move of the tests' helpers then broke three files more, since sorted imports put `pymodbus` before the helper that skips.

| option | cost | why not |
|---|---|---|
| Collect the tests without extras | 20 s | CI did that. It misses an import inside a test |
| Run the suite twice | up to twice its 25 minutes | too slow |
| Mark the tests that need an extra | none | The marks would go stale as the skips did |
| **Run all in a fresh clone, and then with all extras whatever did not pass there** | a second collection, and a second wait for the slowest test | chosen |

The first pass writes down what passed (`--once`), and the second leaves that out. Listing the skips instead would lose any test that exists only with an extra. Lint, the wheel and its installation now run beside the first pass, which gives back some of the time. The whole was not timed on 32 cores.

A test that fails because a known extra is absent now skips. That can hide nothing, since the second pass runs it with the extra. A command that a test starts is out of that hook's sight, and the first pass catches those.

The clone gets a link to the reference tables if they are there, since the independent check would otherwise run on other scenarios than before. So CI does not try the suite without them.
