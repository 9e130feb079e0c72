# Bug 95: when a large cut heals, a storm of dials holds up every builder

**Found by** developers, while they mended the first 89.

**How it showed.** In the simulator at full size, half of the relays were cut off. For 5 to 8 s after the heal the builder that we watched gained almost no items,
not even new ones from its own side. The code before this round did the same, so bug 31's fix did not bring it.

**Causes.**

- A relay with no builder had up to 21 dials in flight, and all succeed at the heal. One that was slow no longer counted, so the later the builders were, the more of them it dialled: all 40 at worst.
  A builder had 1,440 handshakes in the first second, which is two of its cores, and up to 800 a second for six more.
- A builder whose peers' beats waited behind those took all other builders for dead, and so itself for every relay's home. Each needy relay then evicted the last.
- A cut loses vouchers too, so a fifth of the relays left their builders as it began, and looked for two others at the heal.

**Fix.** `peers/far.go`. A relay's dials beyond its two nearest builders are rationed, so that all relays' together fit the builders' places.
A builder that hears most of the others late counts them as alive. A relay that finds that it was cut off goes back to the builder that it left.
After a cut of 35 s that builder now had 238 handshakes in the first second and 17 in the next, and gained items in each second but the one of a block.

`scenarios/slow/a-storm-of-dials.toml`, with its cut of 7 s, passed in one simulated run, with a worst wait of 4.2 ticks.

**Tests.** `peers/far_test.go`, with one relay's table at full size, and `TestABuilderThatHearsAllOthersLateIsNotEveryRelaysHome`.

**Cost.** With over 16 relays to a builder, a relay crosses a long run of unreachable builders more slowly: at full size three in 1.4 s, and one when it has tried them all, so it may take a minute to find the only one that is back.
It used never to try half of them again. A builder that is really cut off from most others is their relays' home only once those links have ended.
A hostile builder is forgiven if the four that its relay tries next are all unreachable.

**A second storm** needs no cut. A builder that is short of time keeps its feeds' links and declines their proofs, and each such relay looked for another, with several dials at once. When all are short, that never ends.
Now a relay that a builder declines dials one at a time, and waits longer for each sign that the others are short too. `TestRelaysKeepTheirBuildersWhenAllAreShortOfTime` simulates 96 relays, and seven builders on one core for 9 s:

| | new links | p99 wait, in ticks |
| --- | --- | --- |
| before | 1,349 | 12.5 |
| a link that was declined doubles the lane's wait, as a refusal does | 1,135 | 10.1 |
| the ration in every network, and ten times tighter | 825 | 7.4 |
| one at a time, but only once two builders have declined | 921 | 7.5 |
| from the first, always with a wait between dials | 449 | 2.9 |
| **kept:** the same, with no wait while only one has declined and the last dial has ended | 617 | 3.1 |

It costs a relay up to 2 ticks for each builder that has declined, before it tries the next. A builder that censors in secret must subscribe, so it gains nothing.
`builders-on-thin-lines` is within half a tick of its bound, and any change moves it. Its worst waits with seeds 1 to 6 were 5.72, 5.94, 5.77, 5.66, 5.39 and 5.73 ticks, and are now 5.77, **6.12**, 5.59, 5.66, 5.40 and 5.73.
With the fifth row's rule, seed 1 had 6.03 and seed 2 passed.

**Attacked.** Someone who did not write it simulated 256 relays and 10 builders, where the ration applies: three builders cut off beside two censored relays; and all builders down, one back, and a tenth of the relays restarted.
Both passed. The test of forgiveness fails without it. No test failed without the bound on the rate of links, so one was added: 54 far links in 20 s without it, and 22 with.

Another had four of 13 builders decline every relay, beside a relay whose peers all censor it, in four placings. Nothing was late, with the slower dials or without.
Where places are few, builders that decline do keep such a relay out, for another reason: [bug 118](bug-118-builders-that-decline.md). Its second cause may add to this storm, since a relay that two builders decline hangs up on each new one.

**What was left.** Builders that are short of time are also late with their vouchers, and a relay can't tell that from censorship. So it leaves, and the same test is expected to fail for the links that remain.
At full size, after a long cut with hostile relays, a builder that declined nobody still had 100 to 300 handshakes a second: see [bug 15](bug-15-a-backlog-is-no-flood.md). Any rule that keeps a relay with a builder whose vouchers are late also keeps it with a censor, and [bug 81](bug-81-censored-all-round.md) has no time to give.

**Left to try.** Counting the builders that a relay has left as signs of a shortage too, from the third on.

**Fixed** by [the budget for repair](../repair-budget.md), which replaced the rules for a shortage above. No relay leaves a builder for lateness, and a builder bounds the sum of its strangers' handshakes. The test above now passes, with under one new link for each relay, and has lost its mark.
