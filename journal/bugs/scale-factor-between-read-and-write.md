# A scale factor that changes between the read and the write

**How it showed.** The pilot's inverters that rescale put a value in force ten times too large, until the read-back. It is still open: `test_nor_is_it_in_force_until_then`, in `tests/agent/test_held_up.py`.

**Why no write avoids it.** Scale factors are read-only, so a write cannot carry one, and Modbus has no write on a condition. An inverter that rescales just before a write arrives, and one that does not,
have sent the same answers, so both get the same number. That number is wrong for one of them. Model 704 marks these factors as static, so such an inverter departs from it; models 123 and 124 do not say.

What is left is never to write under an enable.

| option | |
|---|---|
| Disable, write, read back, enable | Built, and that test passed. But the inverter is then on its own settings at every poll. On the bench, a roof cut to 2.5 kW reached 4.0 kW within 15 s, where today's driver held 2.49 kW, and the enable was written 100 times in place of none. With answers that take 10 ms, the roof did not come inside its cut in 20 s. Not kept. |
| The same, once an inverter has been seen to rescale | It breaks the cuts of just those inverters all the time, in place of seldom, and the first change is still unguarded. |
| The same, only for a lease's first command | It guards one write of thousands. |
| Count in the coarsest factor that was seen | Every command is then ten times too small under the finer one. |
