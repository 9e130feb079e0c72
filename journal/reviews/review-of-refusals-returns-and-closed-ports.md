# An independent test of refusals, halts, returns and closed ports

No confirmed item was passed over, and no answer was wrong. It found bugs [1920](../bugs/bug-1920-resets-as-a-wait-ends.md) and [1921](../bugs/bug-1921-submit-is-silent-about-a-halt.md), both closed, and one limit that was not written down.

## Changed tests

| change | verdict |
| --- | --- |
| `short-lives-come-while-builders-lag` became two scenarios | **Looser, partly without cause.** Promise 3 asks for refusals in that shortage, so the 15% had to go. But both passed with bug 960's rule switched off, and a relay could refuse everything in the shortage. Now one caps expiries at 400 (292 with the rule, 601 without), and the other asks for 5,000 accepted (5,662). No scenario has that rule bring expiries to none. |
| `no-vouchers` also says `shedding` | Stricter. It withholds as before, and that word can only make a relay refuse. |
| Bug 240's caps of 6% and 4% in two new scenarios | New excuses, with cause. They had 2.96% and 2.86%, where they had 42% and 29% before the change. |
| `TestABuilderThatHasLongHeardNoQuorumVouchesForNothingAtOnce` is gone | With cause: its rule is gone. The new test is of the invariant that replaces it, from both sides. See below for what is lost. |
| `TestRelaysWhoseBeatsAreAllOld…` | As strict. Only its rewrite moved. |
| The lab listener's `File()` | No verdict is looser. Only clients' bytes at a starting node go uncounted, in `relay_upload_bytes_per_s`, which no bound uses. |
| `followers.py` reads the roster first | **Looser without cause:** that answer was not judged, at any follower. It must now be 200, at a damaged one by the second try. |
| Its second try is only at a damaged follower (470f81a0) | Stricter. |
| The wait in the deposit test (96b60314) | As strict. Two lives of one builder asking at once were not its subject. |

## What was played

Each is one run, with 4 builders and the `free` prover, on four shared cores. Every answer was recorded, and compared with the batches.

| on real processes | result |
| --- | --- |
| All relays' ports closed; a builder paused; all builders wiped, then restored, then wiped while all relays restart | All 29,140 accepted items were included, and every builder served every batch. After the last of those, two more batches took 13.5 s, and some fates were `unknown` or refused meanwhile. |
| The same ports, batches of 12,000 items, all builders wiped, one of them on 16 Mbit/s with a queue of 4 s | All rebuilt, with none missing. |
| The same ports, and 280 s of random kills, pauses, one-way cuts, and old and empty disks | Every check held for 44,934 items. 585 expired: lives were from 8 s, and many faults halted the chain. |
| A client reads a batch of 9.6 MB at 200 KB/s, and another with pauses of 10 s | Both got it whole. |
| 12 relays, of which 6 to 12 come back at once, some on old disks | All were ready in about 5.5 s or less. Bug 1920. |
| Eight wallets at a relay that is cut off with a builder, both ways or one, in a halt or not | The seven that needed to leave did, in 10 to 18 s. The relay said `contact` when it was asked, 8 or 9 s after a cut. Bug 1921. |
| A halt of 337 s by a cut in two, with kills, an old disk, and an empty one at the heal | Every check held. Items expired, as they may in a halt. |
| One builder on 3 Mbit/s; then all on 4 Mbit/s | With one, only it shed, and no relay refused. With all, relays refused three quarters of the items from 12 s on, and none from 4 s after the lines were back. Every accepted item was included. |

| simulated | result |
| --- | --- |
| Two builders of 7 or 8 play `no-vouchers`; one of 4 does, beside one on a thin line | Nothing was refused. |
| A builder returns to 8,148 old segments, and another begins to censor while its 80 feeds stay away | Worst pair 3.38 ticks, and 3.54 without the settling (two nearby commits). Relays that feed two builders anyway don't leave one that settles. |

## By reading

- **[The argument about spent allowances](../spent-allowances.md) is sound, and narrow.** It takes 14 lives on old disks in one cut, and has a margin of a sixth over what blocks hold. It does not show that the listed cases, with two to four lives or none, can't be closed.
- **`replicated` is surer where a relay's count is right,** since that no longer needs a survey. In bug 520's open cases it is a little less so: a builder that had been cut off for 310 s used to stop vouching at once, and now goes on.
- **One lying builder can make a cut pass for a halt.** Of four builders, a relay is cut off with one, and another votes with the rest but pledges an old height. The relay says `builders`, and its wallets stay until their items expire. Nothing is confirmed falsely, and the relay sees just what it would with two builders dead.
- **A peer's word of a shortage outweighs other peers' with the same home.** So in a small network a lying builder and two hostile peers can make two thirds. The relay is shut only until it hears a prompt builder, or has its vouchers.

**Not tried:** the last two, for want of such attacks; twins; lines that lose packets; the Python and browser wallets; real machines.
