# Spent and waiting orders held up those that bind

**Found by** outside testing: `cells/day-of-limits-keeps-restarted-host-down`, and in `overload`, `limit-waits-behind-spent-orders`, `resume-waits-after-a-restart`, `spent-orders-make-each-limit-stall-hosts` and `frequent-limits-pile-up`.

**How it showed.** A limit or a resume came up to 50 s late, each limit stopped all commands for 4 s, and a restart took 45 s.

**Cause.** Each controller was handed each fact by itself, and went through all that it held for each limit.

**Fix.** Controllers share what they hold. See `decisions/shared-holdings.md`.

**Test.** `orders/test_spent_orders.py`.
