# Any item's fate, at any node

**The problem.** Only the relay that accepted an item could say that it had expired. A client behind a balancer could not pick that relay, and an item that reached no relay never had an ending.

| option | | |
| --- | --- | --- |
| a relay goes by its notices | it has only its shard's tags, for 130 s | arithmetic |
| builders send evidence, as for a relay's own searches | 100 KB for each batch named, and the builder reads 60 MB to make it | arithmetic |
| a census's opening | the same 100 KB, and a wrong expiry picks the wrong census, so an included item would be `never` | arithmetic |
| the relay passes the call to one builder's API | that builder may lie | |
| **the builders' tagged denials, with a fate for each item** | about 50 bytes an item with 40 builders, and evidence only on request | chosen |

These searches share the code that passes searches on and gathers denials. They have their own line on each link and their own queue, so clients can't hold up a relay that has just restarted.

## A wrong expiry

An ID is a hash, so an item that no node has seen could have any expiry. No answer from an ID alone can rule such an item out.
So `never` speaks of the pair, every search covers all that is kept, and an item that is found is told with its own expiry. A client may send the item's bytes in place of both.
We thought of calling `never` final only for those. That would make every exchange keep and send 300 bytes where it has 40, to guard against its own mistake.

## The network

`experiments/fates -simulate` asks honest relays about one item at a time, 1,000 times a second in all, for 25 s. There are 40 builders, and round trips of 20 to 200 ms.
Only 30 items a second are sent, since simulated builders have no index. No ending changed in any run.

| simulated | p50 | p99 | 503 after 1.9 s |
| --- | --- | --- | --- |
| 500 relays, healthy | 0.35 s | 0.72 s | none |
| 12 builders pause for 13 s | 0.43 | 1.54 | 0.41% |
| the same, and a late search goes three other ways | 0.43 | 1.37 | 0.02% |
| 12 builders and a tenth of the relays turn hostile | 0.47 | 1.93 | 1.5% |
| the same, and a relay passes a search to its best builder (dropped) | 0.47 | 1.93 | 1.4% |
| the same, and three other ways too | 0.47 | 1.48 | 0.17% |
| 4,000 relays, hostile likewise, three other ways | 0.37 | 1.48 | 0.16% |

In the last run the questions added 0.05 core to a builder, and under 0.02 MB/s to the worst relay. It failed the bound on `unconfirmed`, with 5 of 378 requests. So did its control with hardly any questions, with 2 of 378.

A final fate takes a quorum, since fewer may have left. The gatherer can't check tags, so it waits a whole tick for more than a quorum.
With one builder silent, that wait and a second try passed 2 s. It now waits for no builder that is already behind, and only until its next tick once a quorum agree with it.

## One relay

A builder begins 32 searches in a tick. On loopback, a client that made one call after another used those up at once, so its p50 was 1 ms and its p99 470 ms.
Spreading a relay's searches over the tick made those 21 and 25 ms. Calls of 1,000 items still wait up to a tick, for the builders' budget of 6,000 items a second.

A first design put whole calls in a search. A flood of large calls then kept a small one waiting past its 2 s, nine times in ten. Each search now takes a few questions from every call in turn, and shrinks when it is late.

## Wrong guesses

- `undecided` seemed the safe story for an item that only builders hold. But a relay on a wiped disk can't tell its own items from others', and the audit rightly took that for giving one up. It is `covered`, with no segment.
- Adding a field to a message turned a test of a hostile relay red. That relay's attack had shown its signs in only 9 seeds of 20, before the change and after. It now lasts longer, and shows them in 19.
