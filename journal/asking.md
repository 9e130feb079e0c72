# Asking

**Problem.** A relay can't tell load that has moved to it from load that has come to everyone, so it [made clients wait](waiting.md) until the mesh had heard of a rise.
At full size that held the busiest relay's first clients for 2.6 ticks, under the rating. And after an overload each gate kept margins for chance, which a crest spent at 4,000 relays at once:
waves were accepted at 128%, and a constant that was measured in the model, `ownMargins`, stood for what nobody had added up.

## The rule now

Half of the spare is pooled at the builders, in equal parts. A relay whose items wait for credit asks its builders for that many, and has the answer in a round trip. Load within its lease sends nothing.

Between an overload and the next calm a gate has no margins. Its lease is 110% of its demand, or of an equal share, and chance is borrowed for. So the window's leeway, which is 3 ticks of the rating, is split three ways, and each part is counted:

    the debt of rows that have come  +  what leases can add before a crest shows  +  the spare

The second is worked out from the ledger at each tick. It is about 2 ticks at the target, where we had fitted 2.5.
It is still no proof. It takes a crest to show in 3 ticks, and under a rating of some 600 items/s the spare's floor of 300 items is more than the sum leaves.

No feed gets more than is left for the rest, so greedy ones can't take it all. A builder can't shut a relay, whose lease and half of the spare don't depend on it. Nor can it open one: the gate takes no loan while a level holds, and after one at most doubles its lease.

## The race

From the model of gates alone, one seed each, on the same arrivals. Accepted is the least and most in 10 s.

| accepted or refused, % | 4,000 relays: waiting | **asking** | 16 shards: waiting | **asking** |
| --- | --- | --- | --- | --- |
| waves of 3, with 4 ticks at 1.25 | 105-122 | 104-119 | 101-122 | 100-119 |
| waves of 3, with 4 ticks at 1.1 | 109-**128** | 104-122 | 105-123 | 101-119 |
| waves of 3, with 5 ticks at 1 | 104-123 | 101-117 | 100-121 | 99-116 |
| waves of 3, with 5 ticks at 0.5 | 93-107 | 92-106 | 96-109 | 95-107 |
| waves of 10, with 5 ticks at 1 | 94-113 | 94-114 | 92-111 | 94-112 |
| waves of 10, with 5 ticks at 0.5 | 94-108 | 93-109 | 95-111 | 95-111 |
| refused after those waves, at most | 0.011 | 0 | 0.010 | 0 |
| 80% of the rating moves to a tenth of the relays | 0.08 | 0 | 0 | 0 |
| MB/s of bodies at ten times the rating | 10.4 | 9.6 | 0.75 | 0.71 |

In the simulator, in the first 15 s of `sharded.toml` on 128 machines, the slowest acknowledgement takes 239 ms and the worst wait is 3.3 ticks, where it was 5.2. Nothing is refused, and a builder's loop takes 0.10 core.

Waves at the target's size keep promise 5 in the simulator, in both shapes (`rated-waves`, `sharded-waves`). In one mesh 1% of the clients wait over a tick, and the run fails promise 3 after each large block, which is not traced.

**It did nothing for the random search.** Of the same 2,500 scenarios with an overload or a flood, 14 failed before and 14 after, in a first version. Those are small networks, where the floor of the spare rules.

## Options that lost

Each is for waves of 3 with 4 ticks at 1.1, in one mesh, unless it says otherwise.

- **Loans only in a calm:** 127%. Crests spend margins, not the spare.
- **Borrowing the depth, and keeping the margin of rate:** 124%, against 119 without it, on the same spare.
- **The builders have all of the spare.** One of four that lent nothing had 0.1% refused after an overload (`no-loans-after-an-overload`).
- **Loans on top of the calm's spare** took bodies to 11.2 MB/s at ten times the rating. With proofs, that is over the 13.
- **A limit on the loan, and not on the segment.** A lobby that emptied made a segment of 126 items, which honest nodes deferred.
- **No margins under a level either.** Nothing can be borrowed then, and waves with deep troughs fell to 89.7%.
- **Deleting the rules that we meant to replace.** One went, which took the margin of rate from a relay that had spent its depth. Without the six ticks before a rise counts, waves
  came to 124.5%. Without the limit on doubling, two seeds with delays went from 127% and a pass to 140 and 139%.

## Small ratings are not short of news

Most of the search's failures on the 125% are overloads at 10 to 50 items/s that a hostile relay prolongs. We had blamed shut gates, which send few segments to tell of demand. So we gave the model's ledgers all of it, for nothing.

| of 300 long overloads, over 125% | 10 items/s | 20 | 40 | refusals after 12,000 short ones |
| --- | --- | --- | --- | --- |
| now | 180 | 117 | 34 | 6 |
| demand travels without items | 128 | 87 | 29 | |
| no margins and loans here too; with a spare of 16 items | 155; 155 | 98; 100 | 26; 23 | |
| an overload goes on at 3 deviations for 6 ticks | 175 | 109 | 26 | 9 |
| four rows can show an overload, and not three | 166 | 82 | 25 | 6 |

A lone relay, which knows everything, fails too: in three rows, 1.5 times a rating of 20 is under three deviations. What is missing is a rule that needs no verdict, such as one queue for the whole network.
The rival in [credit.md](credit.md#what-we-thought-couldnt-be-had-together) was that, and still failed 27% of these at 10 items/s. We have no proof that it can't be done.
We left the fourth row out, since it can be over six ticks old by the time of a refusal.

## Hostile builders

| scenario | refused | what was missing |
| --- | --- | --- |
| `two-builders-deny-credit` | 7.1% | Both of a relay's builders may lie. Its peers may now outvote them, if its own shard is calm too. |
| `rumours-of-no-credit` | 4.3% | Any sample of unsigned words is mostly false somewhere. A shard within its equal part needs only one word of a calm, since all could have that much. |
| `a-builder-throttles-a-busy-shard` | 2.7% | One builder against one was a tie, and the relay obeyed its own. It now goes to the calm: there are 25% to spend on that mistake, and 0.1% on the other. |
| `no-word-from-anybody` | 0.88% | A relay waited 5 ticks to doubt its builder, and went back after 16. It now doubts at once if its fold and its line were quick, and for as long as another builder has its segments. |

The search then found relays that heard only from liars, in a cut or after a pause (`traitors` 9020124 and four more). So a shard within its part also lifts a level that has too few voices.

All four now refuse nothing after their first 10 s. A relay in a busy shard whose two builders both lie can still be shut.

## Other causes, from the search

- A shard that lost its builders kept the demand of that moment as its part, though they had vouched only for older rows: 133 and 190% accepted (`harsh` 3037671, `traitors` 3030205).
- A builder that had heard nothing took the news that a heal brought for a rise, and multiplied demand by up to 8 (`traitors` 7000416). Only a recent overload now allows that.
- A submission that came within milliseconds of the end of a pause was taken for one that had sat through it: about a quarter of the first 38 failures of the second search. Nothing that a relay was given told them apart, so clients now say when they sent it. That mended 13 seeds of 14.
- That change made `seed-3000803-paused-relay-leaves` late by 25 ms. A lobby emptied into more than one segment could hold, and the tick that this cost was not to be had under a delay. With no builder near, the excess now waits unaccepted.
- A relay refused in the moment between the end of its last link and a new one (`traitors` 1034 and 6000016, `harsh` 3014675). It now has the grace that builders had.

## Not solved

- Of the 102 seeds that the first search failed on admission, 41 still fail, where 45 did. [The second search](past-runs.md#random-scenarios) has the present counts.
- Small ratings, as above. And a hostile trickle takes an overload's first 5 s away, so that its first burst is judged (`basic` 3000931).
- A delay of 2 s in an overload has each side take the other for dead: 192% on two relays (`basic` 3049862).
- An overload that moves to four other shards every 5 s is accepted at about 80% in the model, as it was before. Nothing is lent while a level holds.
- In the model of one mesh, a few relays say `over_rating` just after a hot spot's six ticks, as they did before.
- **Promise 3 under a delay of 400 ms on every link,** which is not the gate's. After a cut that outlasts the links, a dial takes two round trips, and a beat, an offer, a pull and its answer two more: 3.2 s at best, of the 3 allowed
  (`seed-5300571-late-after-a-cut`; it fails with no overload too). And vouchers come late, so relays leave honest builders (`harsh` 8007018).
