# Bug 81: a relay that is censored all round is late (open in part)

**Found by** the review at 2efa78f.

**How it shows.** The first items of a relay whose peers and builder all censor it take over 6 ticks, and up to 10 if the next builders censor too.

**Cause.** Only a missing voucher shows a censor. Vouchers waited for two builders' ticks, the verdict for the relay's, and its dial for the next look at the timeouts. After a stall there was no verdict at all.

**Fix.** A builder passes vouchers on as soon as all are due. A relay with one builder doubts it when its row is 3.7 ticks old, or half a tick after a stall, and dials a second at once. It still leaves at 4.4.

| worst pair, in ticks | before | after |
| --- | --- | --- |
| `traitors` 9022076, 9013737, 9010761 | 7.4, 6.8, 6.2 | 5.4, 5.8, 5.2 |
| `traitors` 9017698, 9000582 | 7.2, 7.2 | 6.1, 7.2 |
| `an-idle-relay-learns-too-late` | 6.7 | 6.2 |
| `a-lane-of-censors` | 11.0 | 9.0 |
| `scenarios/slow/a-longer-lane-of-censors.toml` | 11.9 | 9.8 |
| `a-censored-relay-stalls` | 4.9 past its deadline | in time |

Two more cases were mended later.

- A doubted builder could lose its link before the verdict, or drop it. The verdict looked only at linked builders, so the relay went back to its censor after 8 s. `a-doubted-censor-hangs-up` took 6.5 ticks, and takes 3.6.
- A relay that restarts gets no vouchers for its old segments, and waited for a block to pass them over. Now it links to two builders at once. `a-censored-relay-restarts` missed its two blocks, and is now in time.

**Tests.** Those two, `a-censored-relay-stalls` and `seed-9022076-vouchers-wait-for-two-ticks`, in `scenarios/regressions`.

**Cost.** Up to one more Beat a tick from a builder to each feed. A wrong doubt is one more link for 8 s, and so is a restart with items pending. Those links take only places that are going spare, but cost handshakes when many relays start at once. That has not been run at full size.

**Tried: a third of the builders at once,** for a relay that has left one. With an earlier form of the fix, `a-lane-of-censors` then has no late pair, and three relays have too many links. It does nothing where a third is two builders, as for the idle relay.
We did not keep it. Relays also leave honest builders, in every long cut or halt, and 4,000 of them would then want 56,000 of the builders' 5,120 places.

**What is left.** An item may wait a tick for its segment, the verdict takes 3.7, and a link and an export up to 2.5. So even one censor can cost over 7 ticks, however many builders are dialled then. One that makes its round trip look longer than a tick puts the verdict off to 4.4.
A relay with two hostile builders gains nothing, restarted or not. `a-lane-of-censors`, `an-idle-relay-learns-too-late` and `seed-3000350-idle-and-surrounded` are in `scenarios/open`.

**Two links at a time can't be enough** with 40 builders. Any 13 may censor, so the relay may have to reach 14, which is seven pairs in a row. A handshake takes three round trips, 600 ms on the longest rated ones.
That is 4.2 s of the 3, even if it knew at once. A secret order makes that unlikely, and not impossible. Only the trial above, with its too many links, escapes this.

**Attacked** by someone who did not write it, with pauses of all 64 relays and 7 builders for 3 s, and of the builders for 1.3 s, on two seeds each. No item was late, and the busiest builder had at most one feed more than before the fix. A builder that lies about its round trip was not run.

**Left to try.** Vouch for a segment as it comes, and not when its row is due, which could mend the case of one censor.

**Since then** vouchers come as a segment is synced, and [tries](../repair-budget.md) have replaced doubting and leaving. A first try begins up to a tick sooner, and the home is kept. `a-lane-of-censors` and `an-idle-relay-learns-too-late` pass, and are in `scenarios/regressions`.
`seed-3000350-idle-and-surrounded` still fails, and each further censor that a relay tries costs about 4 ticks.
