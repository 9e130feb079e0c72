# Thirty seeds that failed at 4ff7dae

[Of 10,000 new seeds](results/search-at-4ff7dae.txt), 30 failed by more than bug 240. Every figure here is simulated.
Each seed draws the same scenario at 594437d. There 27 fail too: all but 270110250, 270112379 and 270129227.

| seeds | cause |
| --- | --- |
| 12 | Every builder's clock and most relays' jump alike: [bug 13](bugs/bug-13-all-clocks-ahead.md), beyond the fault model. |
| 15 | Other listed bugs: 15, 76, 84, 86, 646, 700, 840 and 906. |
| 3 | New bugs: [1060](bugs/bug-1060-a-pull-before-the-keys.md), which is fixed, [1061](bugs/bug-1061-refused-as-a-relay-turns-ready.md) and [1062](bugs/bug-1062-no-voucher-after-a-missed-batch.md). |

No audit was shown to be wrong, and no check was changed.

## Clocks that jump alike

These have all of the false dates and rejected valid items, and all of the expiries but one seed's. In each, the clocks of all builders and of at least 80% of the relays jump by the same amount, for 3.9 to 8 s.
Running nodes [follow such a jump](bugs/bug-14-all-machines-sleep.md) after 3 s, since it looks like the end of a sleep. They follow it back when the clocks are mended. A builder that is set back is not ready while it catches up.

| seed | jump | chain | the worst that shows |
| --- | --- | --- | --- |
| `basic` 270109698 | +2 s | no | false dates, rejected valid items |
| `basic` 270109811 | +1 h | no | rejected valid items, live items told as `undecided` |
| `basic` 270112649 | +20 s | no | the same |
| `harsh` 270119865 | +20 s | no | those, false dates, and items that were not covered by the run's end |
| `harsh` 270121970 | +1 h | no | false dates, rejected valid items, live items told as `undecided` |
| `basic` 270110775 | -20 s | no | an expired item is accepted |
| `basic` 270109898 | -20 s | yes | late items, which expire |
| `basic` 270113374 | +1 h | yes | the chain stands for 15 s, and items expire |
| `harsh` 270119409 | -20 s | yes | the same |
| `basic` 270112310, 270112914, 270113691 | -2 s, -20 s, +2 s | yes, no, yes | a builder is not ready for about a second |

| control | result |
| --- | --- |
| Only the relays' clocks jump | All 12 pass. |
| Only the builders' clocks jump | All 12 pass. |
| The relays' and one of two builders', in the three seeds that have a chain and two builders | All 3 pass. |
| The jump lasts 2 s | 11 pass. 270113374 still has refusals, as bug 14's page says of a jump of an hour. |

The controls count no miss of bug 240. In 270119865 most of the uncovered items were accepted under the false time, and wait for it to come. With load until 45 s, 63 such pairs become 3, of two items that a builder lacked when it was wiped.

At 594437d the audit did not tell a late item that expires from one that does not, so those seeds show there as late items or halts.
`scenarios/open/seed-270113374-all-clocks-jump.toml` is now an expected failure of bug 13, whose README row had named neither expiries nor rejections.
The search still draws such jumps, and excuses none.

## The others

| seed | bug | why |
| --- | --- | --- |
| `basic` 270112446 | [76](bugs/bug-76-late-as-a-cut-heals.md) | A cut outlasts its links, and heals at 5.37 s while every message takes 400 ms. The links are back at 7.4 s, the builder pulls the oldest rows at 8.19 s, and has them at 8.99 s. Two items expire. It passes without the cut, or without the delay. |
| `harsh` 270119883 | [15](bugs/bug-15-a-backlog-is-no-flood.md) | After a cut, a hostile relay's backlog of 640 KB segments fills lines of 12 Mbit/s. An old honest segment comes behind those, 52 ms late. It passes without the thin lines, or without that relay. |
| `basic` 270112379 | [906](bugs/bug-906-prompt-builders-shed.md) | All nodes are delayed by 2 s, so a builder sheds, and still does 5 s after the delay. It alone has a rolled-back relay's segment, and leaves the wants for that unserved for 3.3 s. It passes in a build whose shedding does not cut the time for patches. |
| `basic` 270110457, 270110868, 270112042, 270112600; `harsh` 270119402, 270120226, 270121263 | [84](bugs/bug-84-over-the-rating.md) | From 125 to 152% is accepted, at ratings of 10 to 200. `--known-bug 84` accounts for each, within its trigger and caps. |
| `harsh` 270119478, 270121135 | [646](bugs/bug-646-logged-takes-over-a-tick.md) | The p99 of `logged` is 602 and 556 ms, beside a flood and in an overload. `--known-bug 646` accounts for both. |
| `basic` 270110250 | [700](bugs/bug-700-a-busy-relay-needs-a-quorum.md) | One builder of two is paused, and the relay takes more than its allowance. `--known-bug 700` accounts for it. |
| `members` 270129227 | [840](bugs/bug-840-a-new-relay-waits-for-witnesses.md) | A relay with a new key waits to hear that its seat is witnessed. Two builders of four stop 0.6 s after its start, and it is ready a second after a quorum is back. |
| `members` 270130285 | [86](bugs/bug-86-refused-within-the-rating.md) | The only builder is down, so no shard reaches one. The busiest relay says `over_rating` 18 times, at the rated load. It passes without that outage. |
| `basic` 270111695 | [1060](bugs/bug-1060-a-pull-before-the-keys.md) | A starting builder dropped the relays' pulls for their secrets. |
| `members` 270129839 | [1061](bugs/bug-1061-refused-as-a-relay-turns-ready.md) | Two items came just as a relay turned ready. |
| `basic` 270113279 | [1062](bugs/bug-1062-no-voucher-after-a-missed-batch.md) | A builder had missed a batch. |

The seeds of bugs 84, 646 and 700 were matched by their triggers and caps, and not followed message by message. None of the three seeds that pass at 594437d was bisected.
