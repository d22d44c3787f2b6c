# A returning grid process cut a timed pause short

**Found by** a tester. One of two grid processes was frozen for 40 s while `pause --for 50s` kept trying. The pause was acknowledged, and had 8 s left.

**Cause.** The grid process sent one more tick's measurements before it skipped to the others' beat. Its hosts then had a clock again, and gave the waiting command that old time, by which it dated the order.

**Fix.** It shows no host a tick that it is about to leave behind. It checks before each host's datagram, since a freeze may come in mid-step.

**Not chosen.** Signing the order again when the clock leaps: that helps only while the command still runs, and the record has the first date by then.

**Left open.** A grid process that restarts while it is cut off from the others skips only when it hears them, and orders that were given meanwhile lose that time. One that is under 5 s behind does not skip, so an order can lose up to that.
Hosts cannot simply count down across the leap, as boxes do: an order from before the outage is dated by the right clock and must lose that time, a restart would forget the extension, and the audit times orders by ticks. The clock itself has to be right from the start.

**Tests.** `tests/orders/test_skipped_time.py`.
