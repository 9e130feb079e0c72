# A builder's vote

## The problem

The documents allowed a third of the builders to be hostile, and nobody had played one. A review changed one line, so that a proposer named builder 2^30. Honest builders finalized
a batch that nobody could decode, and after the next restart the chain never moved again.

We had said that a voter derives the whole head. It did, but from the proposer's own word for that field, and it wrote a file that it never read back.

## What a voter checks

| option | why not, or why |
| --- | --- |
| bound that field | The next field would be missed in the same way. |
| run `verify` on the file as it was | It hashed each body twice more, and built the set twice. |
| **one function, `Head.Open`, for clients and voters; and a voter lends it the IDs that it has just made** | A body with the same bytes in the same place has the same ID, so a comparison stands in for the hash. Every other check is the same code. |

A test goes through a block's fields by reflection, and fails if nothing plants a wrong value in one. Looking for the same mistake elsewhere found three more. `verify` never compared the head's count of items.
A voter that remembered a head took any requests with it. And CometBFT checks only that a header's proposer is some validator.

CPU time for a block of 200,000 items, in ms, from a profile of `BenchmarkRatedBlock`. Three runs of each, alternately, on a busy machine; the proof's check is apart.

| | derive | encode | open | apply, once final | all |
| --- | --- | --- | --- | --- | --- |
| before | 297, 300, 330 | 40, 37, 47 | | 190, 313, 217 | 527, 650, 593 |
| after | 263, 263, 243 | 43, 37, 20 | 150, 150, 117 | 97, 110, 90 | 553, 560, 470 |

So a vote comes about 0.1 s later, and a block costs about what it did: 0.05 core, at one every 10 s. Applying got cheaper because the ledger drops expired items a map at a time, and keeps the census that it drafted.
Without the borrowed IDs, opening took 203, 170 and 177 ms on this machine, which hashes in hardware.

## What a builder can make another do

Each call was bounded, and their number was not. Each builder now has an equal share of each service, charged after the work, and is answered one call at a time. Replies are streamed, since
13 hostile builders that read slowly could otherwise have held 1.5 GB of them. Votes on the consensus stream come out of a share too: with 40 builders, about 115 a second for each.

The other way round, a reply that drips a byte a second never stalls, and could hold a builder's catching up for ever.

| how to fetch | |
| --- | --- |
| in turn, with no limit but a stall | one hostile builder stops it for good |
| in turn, with a patience that doubles at each failure, and the worst asked last | **Built, and wrong.** Whether a batch is lost turns on the last builder's answer, so each try waited 10, 20, 40 s for the hostile one. 9 of 23 seeds of `forks` were stuck. |
| **hedged: ask the next when one is late, and go on listening** | Six of the 9 were run again: five passed, and one showed the next fault. Each builder that is late makes the next hedge slower, or a thin line would fetch one batch from everybody. |

A recovering builder's questions had the same fault, and now overlap.

## Playing one

The hostile builder is an honest engine, with the lab in the middle of its connections. That needs two seams in a node, and no hostile code. It can sign anything, so it also precommits with no quorum
behind it, which two honest engines with one key would never do. Twins (Bano and others) do need no code at all: addresses are not part of a network's ID, so each side gets a genesis file that leads to another twin.

**Our first runs passed because, twins apart, the hostile builder never got in.** The lab's nodes greet each other in a way that plain nodes refuse, and behind that its consensus streams broke at their first message.
We noticed only because no honest log had a refusal of a wrong block. A seed now fails unless its hostile builders come to vote, a test requires honest builders to see both attacks, and the chain
must make enough batches after each episode for each builder to have had a turn.

Not played: a hostile builder's former keys, which [the light client's tests](light-client.md) cover with a whole past quorum; and cuts between honest builders in each round, as Twins has them.

## Forks

`tidewater forks --hostile`, on real processes, on 12 cores that other work shared. A seed is stuck if the chain doesn't make its new batches within 45 s. No run had a fork at a height that had been heard of,
a batch that `verify` refused, or an item included twice.

| commit | seeds | at once | ended | stuck | |
| --- | --- | --- | --- | --- | --- |
| 89f7178 | from 1001 | 12 | 39 | 3 | Only twins got in. [A builder had no relay](lost-batches.md#the-other-halts). |
| fad91e4 | from 3001 | 14 | 23 | 9 | the doubling patience |
| hedged fetches | from 3001 | 14 | 16 | 1 | Seed 3011: hostile witnesses that answered one question in six held a restart up for 25 s. |
| and overlapping questions | from 4001 | 20 | 59 | 44 | Too many for the machine, whose load was over 500. Several were stuck before any fault, with a block every 5 s. |
| [the same](results/forks-hostile-1.txt) | from 4001 | 11 | 100 | 5 | 49 went on without a lost batch, and 1 replaced one that nobody had heard of. Operators' procedures were needed 39 times. |

That was not yet 100 seeds without a failure. We read the logs of the last run's five. Each chain had resumed and was moving, but took up to 5 s to agree on a block, with honest proposals
refused as too old. That looks like want of CPU, and needs a quiet machine to settle. Seed 3011 was run again only on the overloaded machine, where it was stuck before its first episode.

Two more hundreds each had one real failure.

- [Seed 770072](results/forks-hostile-2.txt): **one hostile builder of four halted the chain for nine minutes.** Builders had crashed together, so vouchers failed, and every relay left builders 0 and 1.
  When those restarted they had no relay to hear out, and needed the word of both others. Two sound rules made it: a relay stays away from a builder that it left, and a builder doesn't vote unheard.
  A hostile third can't stop the chain by themselves, so a halt is a sign that they can't fake, and relays now go back in one. Letting a builder question a relay without a place would be cleaner, and needs a new service.
- [Seed 5061](results/forks-hostile-3.txt), on quiet machines: all three honest disks were lost, and the hostile builder answered some requests for old batches and sat on others.
  Each batch that turns up makes a builder rebuild its ledger, so that all come to name the same loss, and it doesn't vote meanwhile. In 45 s they had gone from height 29 down to 17.
  They now [agree on the first loss that a quorum found](lost-batches.md#a-builder-that-doles-out-the-history), whatever turns up later.

[The next hundred](results/forks-hostile-4.txt) had no failure, with one more check: that no batch which a builder had served was replaced. One seed could not begin. Its twin had no relay, and the other attacker would not
vouch for it, so it never voted. The same happened on the earlier code. Such a twin is now given a relay, and the seed passes.

`hostile-builders.toml` kept promises 1, 2 and 4 in each of four runs on processes. All four failed the audit: their cores were 98% busy or more, partly with other work, and most items were refused as `prover_busy` from the start.
In the two runs in which the hostile votes got through, the chain made [14](results/hostile-builders-1.json) and 20 batches in about 70 s. In one of the earlier two it stood still for the first 20 s.
On quiet machines it [passes](results/hostile-builders-2.json), and CI runs it.
