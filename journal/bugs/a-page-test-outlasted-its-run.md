# The requests of a page's test outlasted its run

**Found** once by a developer, and traced by a tester: `test_a_live_run_with_requests_and_a_new_device_shows_what_the_audit_will` fails when five or more clusters and their browsers share two cores. Each time, `enroll` exits with 3, because the run of 60 s has ended.

**Causes.** The run keeps real time on such cores, and two things do not.

- The test started Python three times between 32 and 57 s.
- The grid process plans an installation in a process with a niceness of 10, so that its ticks come first. On those cores that took over 12 s.

**Fix.** The same commands now run in the test's own process, where the three changes take about 3 s. The run, its times and its assertions are unchanged. The planner is right to yield, so the test still needs the quiet cores that its mark `real_time` gets it.

**Measured.** Two at once on two cores, it passed 8 of 8 times. In the six that were timed, planning took about 1.1 s, and the installation was answered by 41 s. Beside a study that filled both cores, it still failed 2 of 4 times.
