# Review of the fixes for vouchers, twins and thin lines

An independent test of bugs 520, 770, 710, 118, 909, 940 and 932, and of their costs, 941 and 942, at ca23acf9. The control is d87160f. Each run had three relays and four builders as real processes, and was made once unless a count is given. The cores were nearly full in the runs with twins and thin lines.

## What broke

**One paused builder keeps a relay from all the others after its line has recovered, and the fix of bug 770 makes that longer** (promises 11 and 14). The uplink is 120 kbit/s until the second appeal is under way. Then that appeal's builder is paused, and the line becomes fast.
The pause must come after the call's handshake. It did in 2 of 11 runs. The relay then said `replicated` again only after 29 and 23 s, and **9 and 3 `logged` items expired** that had 20 to 27 s to live when the line recovered.
The control has the same fault, up to its 16 s: in its two such runs it took 13 and 10.5 s, and lost 0 and 5 items, which had under 11 s to live. Where the pause missed, or there was none, the new code took 3 to 7 s and lost none.

The cause, by the log and by reading: `Peer.due` dials nobody while `appealHasLine`, and `Choked` can't end until a proof arrives, of which none is sent. So the relay waits out the call, which is now 32 s, and later 64 or 120.

## What held

| case | result |
| --- | --- |
| One relay takes 750 items a second, while a builder is paused and killed, and then another restarts. | With new, old and mixed nodes alike, all 150 requests were `replicated` and all 45,000 items included. Medians were 0.3 to 0.5 s, and the longest 1.4 s. |
| No chain. Twins have 1,280 items `replicated` on the two sides of a cut, and die as it heals. | Every builder sealed each item once, within 3.7 s. So too with three later restarts. Each of the control's builders lacked 600 or 640. |
| The same with one old builder. | The new ones sealed all, and no builder reported a ban. The old one still lacked 640. |
| An uplink of 120 kbit/s for 60 s. | The second appeal got through, and nothing expired. The control lost 3 of 18, and so did a new relay among old builders. |
| A thin line that is cut, mostly between appeals, and then heals (six runs). | `replicated` within a second of the healing, and no loss. |

## Only read

The fixes of bugs 909, 940 and 932, and whatever in 520 and 118 needs hostile nodes. No fault was seen in them. Twins with a chain were not played, and no Go test or scenario was run.

## Tests and documents

| change | verdict |
| --- | --- |
| `a-gateway-returns-among-hostile-builders` and `seed-56016-a-gateway-returns` | **Weaker:** they passed, and are now expected to fail, as bug 941. |
| `TestABuilderThatIsASecondBehindForWantOfCoresKeepsAShortagesTerms` | **Weaker:** it allowed about 40 late pairs, and now excuses 300, where 119 were measured. |
| `builders-fall-behind-under-attack` | **Weaker:** it also excuses 400 late pairs, where 166 were measured. Bug 73's violations are now marked as 942's. |
| `a-line-too-thin-for-one-proof` | Stricter, having lost its mark. By bug 770's page, the change to the simulator alone makes it pass, so it does not guard the product's fix. |
| `TestWithNoChainATwinsReplicatedItemReachesEveryBuilder`, `TestABuilderInTheExitQueueCountsForAnItemThatExpiresBeforeItLeaves` | Stricter. |
| `TestABuilderThatMayLeaveBeforeAnItemExpiresCountsOnlyTowardsAQuorum` | As strict, for the new rule: both cases remain, at its boundary. |
| The helpers in `burst_test.go` and both `appeal_test.go` | As strict. |

Of the new tests that were read, only `TestClosingDropsWhatIsUnsentOnlyIfItCutsAWriteShort` uses real sockets, and it waits on no clock. None should fail by chance. The new tests of bugs 932 and 940 were not read.
No promise became weaker, but the known issues gain bugs 941 and 942.
