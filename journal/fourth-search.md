# The failures that the second search left

**Problem.** Of 90,000 random scenarios, [186 failed](results/search-2.txt), and 136 of those still did. We traced them class by class.
At 9714be6, 65 of the 186 fail. All of this is simulated. [docs/testing.md](past-runs.md#random-scenarios) has the counts, and those on fresh seeds.

## Causes

Each has a scenario in [scenarios/regressions](../scenarios/regressions), under its seed, unless it names a test.

| seed | what was missing | change |
| --- | --- | --- |
| 9020510: items never covered | A steady delay of 400 ms looked like a queue. Every builder shed six times, which left it 90 µs a tick for patches, for 24 s. | Only a wait that grows, or lasts a tick, is a queue. A halving that drops no feed is passed over. |
| the same: `TestABuilderThatIsShortOfTimeDoesNotWaitOnOneOtherForEver` | A builder that was short of time blamed nobody for a late patch, and so asked the same builder for ever. | It asks them in turn. |
| 9500491: a story was `lost` | A relay that learnt late that its disk was old doubted the stories that it had begun since. | It doubts only those that it inherited. |
| 9504971: builders never ready | After all had restarted, two liars of seven were the only ones sure of the time, and taught it to the rest. | Builders' denials count only when they are a third. |
| 9000452: not ready | A cut left a builder with one other, which lied about the time. | The same. |
| 9024722: not ready | Echoes from before a clock was learnt denied the new time. | They say nothing. |
| 9012567: refused as `not_ready` | A delay's last messages hold up a link after it has ended, and a node was alone after 1.2 s. | It is alone when its links are dead, after 3 s. |
| 9009804: p99 wait of 14 ticks | A starved relay read what had sat through its pause too slowly to see a bunch. | The client's word is enough, for 2 s. |
| 9022087: 127% accepted | A relay that could prove 123% of the rating told of no demand beyond that. | What the prover has no room for is demand. |
| 9508862: over 125% | 135% did not look like the greater overload before it. And a relay with full segments was doubted for not using its room. | A fall beyond chance begins a new run. No origin is charged for more room than a segment has. |
| 9006463: late refusals | Liars kept a level while honest builders had lifted it, but did not yet tell of a calm. | In a shard within its part, any word that no level holds lifts it. |
| 9015631: refused at the rating | A shard with no builder took twice its part for twice the rating. | That rule goes by the whole rating. |

## Two mistakes in the tests

- **The model of the chain** gave all nine trips of a block the delay that held at the first, so a delay of 2 s that had ended cost 18 s more. That was all five times that the chain stood still (9012033).
  Each trip now takes the faults of its own moment, so one that begins during a block slows it too. An only builder, which sends nothing, is no longer delayed at all.
- **The `traitors` draw** asked for 0.1% refused even where its hostile relays injected enough to make an overload, in which the excess must be refused.
  It now asks that outside overloads, by `max_refused_within_rating`. Within them, promise 5 judges. That was 22 seeds.

## What we tried and took back

- **Remembering a debt beyond what troughs forgive** mended `basic` 9010571. In the model of gates, at 64 relays, it took the deepest waves from 90.3 to 88.4%.
- **Beginning a new run whenever demand fell to 60% of the last.** At small ratings chance does that. Of 200 long overloads at 40 items/s, 55 passed 125%, where 25 had. With the present rule it is 24.
- **Three seconds of grace in an overload too.** A relay that hears nobody and those that don't hear it then each take the rating: 158% in `basic` 9018425. Under a level it is alone after 1.2 s, as before.

## What still fails

We have shown none of these to be impossible.

- **Over 125% at ratings under 100.** [The cause](asking.md#small-ratings-are-not-short-of-news) stands, and nothing here touched it. A node that knew every submission at once could keep the promise, so the price is that of late news.
- **Over 125% at 200,** when most relays return, or stop hearing each other, in the middle of an overload.
- **A relay whose links all censor it** finds out by its first late item. To link to a second builder after each idle spell would not do: its own could be honest until that link had lapsed.
- **Backfill has no time for a second try** when links are delayed by 400 ms, or the first builder asked is hostile. Asking two at once might mend that, but doubles the patches under attack, and we did not measure it at full size.
- **A shard with no builder** keeps to the part that it had. If its load then rises, it refuses, though the network is within its rating (`members` 9006929). It can't tell that from a rise in every shard.
- **Refusals outlast a shortage** by a second or two, while the window opens (`harsh` 9017770).
- **An item that survives only in a flooder's segment** is deferred with it (`harsh` 9004390). Its client sent it to two relays, and the honest one lost its disk. No node can tell it from the flood.
- **A builder on a line that can't carry all its feeds** sheds too late for its own pairs, and takes the feeds back too soon: [`builders-on-thin-lines`](../scenarios/regressions/builders-on-thin-lines.toml). It failed before these changes too. The search draws no shortage at builders, so we found it by hand.

## Wrong guesses

- *The late items under a delay of 400 ms are the delay's.* In over half, builders had shed for no reason.
- *A builder that doubts its clock has hostile peers.* In half of those seeds it had none, and was misled by its own echoes.
