# A member's page is a client, and its tokens are its own

This feature [was taken out](features-taken-out.md) before it was released.

**Problem.** A member could not see what control did at their home, and could opt out only by calling the office. Boxes kept no account at all.

## Whose token

| option | verdict |
|---|---|
| A personal key for each home, scoped to its devices | The list of revocations has room for 140 between two rotations, and homes are sold all the time. Each rotation would void 5,000 links that were sent by post. Any key may also read the whole fleet. Not built |
| A token derived from a secret and the home's name | It needs no file, but cannot be ended for one home. Not built |
| **Random tokens, whose digests the page's server has** | The server holds one personal key, for `opt-out` and `resume`. A thief of that can opt devices out, and is revoked as any person is |

The price is a file that no quorum keeps. Losing it costs new links, and nothing of control's.

## Whose account

| option | verdict |
|---|---|
| The server polls each box and adds up | 5,000 boxes would fill the mesh, and its figures would have a hole for each hour that it was down. Not built |
| In the box's durable record | Three disks would be written every 15 minutes for a figure that control never reads. Not built |
| **A file on the box, with sums by day** | 70 days take under 20 kB. The answer has two months and seven days, and is asked for only while a page is open |

A log of spells would say more than a day's sums, but broken cloud has hundreds a day.
Days are dropped in the order in which they were counted. By date, a clock that was years ahead for a moment would have dropped them all.
Curtailment is the less of what was commanded and what the output lacks, since a box that may write no limit still has a controller that asks for one.

## Opt-outs

The gateway's desk already gives an order whose name follows from what the zone holds, so a second press or a second server gives the same order.
A zone holds 400 orders, and an export limit is refused from 380 on. So members could have blocked the utility's limits, and the page stops at 300.
Ended orders wait for a sweep, which this key may not make. One member who pressed all day would have grown every disk of the zone, so a device has at most 20.

**A slip.** The desk asked whether the key allowed `opt_out`, which the scope spells `opt-out`. Only the test in a browser showed that.
