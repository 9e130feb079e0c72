# Bug 842: a restarted relay says `unconfirmed` while every builder is empty (open in part)

**Found by** the outside check, on real processes. Four scripts had more such answers than bug 240's share explains.

| script, with seed 189593 | `unconfirmed` | of | the chain stood for |
| --- | --- | --- | --- |
| `only-tags-are-left` | 79 | 644 | 6.5 s |
| `every-copy-of-a-batch-is-lost` | 72 | 675 | 6 s |
| `wiped-witness-first` | 44 | 146 | 23 s |
| `stale-relay-first` | 75 | 437 | 25.5 s |

**How it shows.** Every builder is wiped, and the relays restart. All of those requests were sent between the restart and the first new final batch. Two builders of four had covered each item well before its answer, and each was included.

**Cause.** A relay that has just started must hear from over a third of the builders that no earlier batch has a new item. A builder that lacks its batches can't say so, even [tentatively](bug-575-a-restarted-relay-needs-a-quorum.md).
That is inferred from the rule and the times. After the fix of bug 575, the first script still had 62.

**Fix.** Such a builder now makes a tentative denial of nothing, which says how high the chain is. If over a third know of no batch above the relay's tip, and the relay has every tag up to there, it goes by its own tags.
The story stays `undecided` until a quorum has searched. On real processes, in one run each before and after, `only-tags-are-left` went from 78 such answers to 20, and `stale-relay-first` from 47 to within its bound.

**Cost.** A builder that lacks batches now passes searches on to the others. A relay of the last release takes such a denial as it does any tentative one, even if it lacks tags.

**Test.** `TestBesideEmptyBuildersARestartedRelayGoesByItsOwnTagsIfItHasThemAll` fails without the fix.

**What is left.** A relay that has only its shard's tags, or has lost its disk, still waits. The items that came before the first answer did too, until [each voucher](../one-question.md) said how high the chain is. Such a relay can't tell whether [a lost batch will bar](bug-18-a-lost-batch-bars-other-items.md) the item.

**The mark.** The judge names such a miss only while the relay and every builder have restarted since the last final batch, and every builder's disk was empty.
