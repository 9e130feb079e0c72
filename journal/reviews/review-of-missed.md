# An independent test of `missed`

It read the fix of [bug 1880](../bugs/bug-1880-an-order-paid-twice-behind-a-balancer.md), and tried to have an order paid twice.

## Found

- **[Bug 2010](../bugs/bug-2010-a-backdated-block-includes-a-missed-item.md), fixed.** After an outage, one hostile proposer could include an item that had `missed`. With the fix, an order is paid 12 min 14 s after three days without machines, in virtual time. It was 11 min 49 s.
- **A denial's tag did not cover `Missed`.** No link encoded the field, so nobody could forge it, but it was in the type that links carry. It is now in `chain.Reply`, which only clients get.
  A relay concludes it from a quorum's tagged denials. A follower goes by batches that it has verified, and hashes what its upstream calls pending.

## Played

Real processes on four cores: 8 relays, 4 builders and 3 followers. One follower's stream was up to 6 s late, and another followed that one. Every 10 s a follower, relay or builder was wiped, or a relay or builder was paused for 7 s.
Most orders had a payer that began 3 to 7 s before the first item's expiry. All had four more, with no records:

- one that trusted HAProxy, which chose at random among the followers and two builders;
- the same, with a clock that was 25 s slow, 25 s fast or 60 s fast;
- one that asked builders, and one that asked relays. Each had a balancer among them, and a mock that said `missed` of everything.

In mid-run all clocks stepped ahead, which the chain takes for an outage. Seven nodes were asked for fates throughout, and every answer was checked against a follower that kept all batches.

| | step | orders | included once | answers of `missed` | wrong answers |
| --- | --- | --- | --- | --- | --- |
| before the fix of bug 2010 | 200 s | 320 | 320 | 9,696 | 0 |
| after it | 1 h | 304 | 304 | 0 | 0 |
| after it | 200 s | 208 | 208 | 6,484 | 0 |

A payer whose clock was 60 s off, or that met the step, could stop with `undecided`.

## Changed tests

| | verdict |
| --- | --- |
| The model in `client/order_test.go` | Stricter: its liar says `missed` too, and its honest nodes say it sooner than real ones. Its dates never fall, so it could not show bug 2010. The balancer's test fails if the wallet ignores `missed`. |
| `sumUp`'s test | Stricter: the old checks, and one more. |
| `deploy/nginx_test.go` | Stricter: two marks became assertions. The limit for one client is scaled in the file's own ratio. The new mark is bug 1860's. |
| `TestADevnetLeavesTheNetworkInItsFolderAlone` | Looser with cause, since a like devnet now resumes. It has the same checks for three other cases. |
| `test/operator_test.go` | As strict: each name must still be served by one role. |
| `test/leave_test.go`, the roster's plays, the examples' mocks, `test/page_test.go` | As strict: only their setting up has changed. |
| The fix of bug 1920 | Sound, by reading, and its test is stricter. The gap that its page admits remains. |

## Not tried

A hostile proposer or a builder that lies on its links, on real processes. Clocks that are all set back after a `missed`, which the manual excludes. Pruning: the runs were shorter than nodes keep batches.
