# Three tests raced the run that they watched

**How it showed.** All 1,804 tests that use processes, threads or sockets were run at a load of about 100 on 32 cores. Three failed.

**Two must fit an `enroll` into a run of 30 or 60 s.** The first installation starts the planner, which has a low priority so that no tick waits for it. On those cores its start took over 10 s, and the run or the command's timeout ended first. Starting it at full priority would spend the ticks' time on an operator's work. Both tests now have the mark `real_time`, so they get quiet cores. Their assertions are the same.

**One paused a zone in full sun,** and waited for the word "paused" in its row. Such a zone leaves the band, and after 10 s the row rightly says so instead. A browser that took longer never saw the word. The test now pauses a zone that stays in band, and asserts the same. It passed 20 of 20 runs on busy cores.
