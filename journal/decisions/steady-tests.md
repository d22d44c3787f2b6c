# Steady tests of real processes

**Problem.** Two submissions were refused for a test that failed now and then, each after a green run of CI. A slow machine may delay a verdict, but must never change it.

| test | cause | entry |
|---|---|---|
| a handover with a lost disk | The product: the audit called a waiting host late. | [a-waiting-host-called-late.md](../bugs/a-waiting-host-called-late.md) |
| a grid process's data | The product: it looked between two calls. | [settled-before-the-record-was-read.md](../bugs/settled-before-the-record-was-read.md) |
| agents that restart | The test: it waited for a passing state. | [a-test-waited-for-a-passing-state.md](../bugs/a-test-waited-for-a-passing-state.md) |

## What a failed wait says

`until` said only "it never happened", and the agents' logs were thrown away, so the third failure had stayed untraced.

| option | verdict |
|---|---|
| Have each condition return what it saw | Hundreds of calls would change |
| Show the locals of the failed frame | A condition's state is gone by then |
| **Watch the last look with a profiling hook** | Taken. It shows what each function that the condition called gave back |

A failed test also shows the end of each log in its folder. The first failure under the new report named its own cause.

## Ports

A port is reserved by TIME_WAIT, which lasts a minute. A test that killed a process after that could lose its port to another worker. No failure was traced to this; it is from reading.

| option | verdict |
|---|---|
| A network namespace for each worker | It needs root |
| A fixed range for each worker | 785 ports each, and one test alone takes 242. A quick run of tests would use them up |
| **A share that each worker takes first** | Taken, through `FAIRVOLT_TEST_PORTS`, since `prepare` picks ports in a process of its own |

## Short timeouts

Several tests gave a command a second, and required one particular reason in its answer. On a slow machine the reason is first that a host is silent.
`held_up` repeats such a command until it gives the reason, and requires exit code 3 every time. `settled` repeats only on exit code 3. Neither repeats a wrong answer.

## Measured

Each of the three tests above passed 60 runs of 60, six or eight at a time on five cores that other work also used.
One round of all tests of real processes, with 28 workers on 16 cores, then found [one more](../bugs/a-slow-operator-called-disobedience.md) among 1,710.
