# The set commitment

## The problem

A proof's public input has to name everything that it covers, and a peer has to be able to recompute it. A list of 200,000 IDs
is 6.4 MB a link and tick, against a bound of 32 KB that may not grow with what is pending. The commitment also sets how much the
circuit hashes in each fold, and how much a relay hashes outside it.

The starting design commits to *segments*, in a grid: a row for each tick, a column for each origin, and a binary Merkle tree over
each row. We kept the grid, and before measuring anything replaced each row's tree by one BLAKE3 over the row's bitmap and digests.
The reasoning was:

1. Most cells of a changing row change at once, so in the circuit a flat row should cost about what a tree does.
2. Outside the circuit it should cost a tenth, since BLAKE3 uses SIMD on one long input and not on many short ones.
3. It needs no tree for each peer.
4. Its weaknesses should be expiry that is scattered over many rows, and a 100 KB opening for one item.

The race below was built to check that. The first two were wrong, the third is no advantage, and the fourth is right.

## The race

`go run ./experiments/commitment` has four designs each do one relay's tick, in a network of 4,000 relays at 20,000 items/s (Zipf 0.5):
decode eight offers, recompute the peers' roots, commit to the union less what has left, and encode eight offers. A wrong root fails the run.

- **flat rows**: what ships, on the shipped `set`, `mesh.Sender` and `wire`, with hashes counted by package `proof`.
- **Merkle rows**: the same grid and encoding, with a binary tree for each row.
- **item trie**: one Merkle trie keyed by item ID, with a salted 6-byte short ID for each new item.
- **hash list**: the sorted IDs, sent whole, under one BLAKE3.

The designs are real code; the network around them is a model. Who holds which segment when follows from the real overlay and phases,
round trips of 20 to 200 ms and a 65 ms fold, so the eight peers are out of step as they would be. The rivals get the benefit of every doubt.
The trees skip nodes with one child, and their circuit takes any subtree whole from whichever input makes that cheapest. The trie sends nothing
about removals. The collector is off while a design is timed. No design pays for bodies or for the pulls that ask for them.

Figures are means over 20 ticks at one relay. Bytes and hashes are exact. CPU is one thread's time on a shared 32-core VM, and moved by up to
a half between runs. Raw results: [commitment.json](results/commitment.json).

### Healthy

*Total* is CPU plus the circuit's hashes at that prover's price: 75 ns for `rated`, 1.7 µs for `laptop`. The price of the inputs is the same for all, and is left out.

| items leave by | pending, at most | design | KB a link and tick | CPU, ms | hashes in the circuit | total, `rated`, ms | total, `laptop`, ms |
| --- | --: | --- | --: | --: | --: | --: | --: |
| a block every 10 s (the target) | 273,000 | flat rows | 14.9 | 2.6 | 10,000 | 3.4 | 20 |
| | | Merkle rows | 14.9 | 9.2 | 5,000 | 9.6 | 18 |
| | | item trie | 60.0 | 372 | 25,000 | 374 | 414 |
| | | hash list | 5,568 | 55.6 | 928,000 | 125 | 1,633 |
| expiry, 8 to 12 s | 197,000 | flat rows | 17.9 | 4.8 | 32,000 | 7.2 | 60 |
| | | Merkle rows | 17.9 | 13.5 | 18,000 | 14.8 | 44 |
| | | item trie | 60.2 | 471 | 72,000 | 477 | 594 |
| | | hash list | 6,317 | 61.8 | 1,048,000 | 140 | 1,844 |
| expiry, 48 to 52 s | 996,000 | flat rows | 17.8 | 4.1 | 33,000 | 6.5 | 60 |
| | | Merkle rows | 17.8 | 13.0 | 19,000 | 14.3 | 44 |
| | | item trie | 59.8 | 627 | 95,000 | 634 | 789 |
| | | hash list | 31,874 | 251 | 5,291,000 | 648 | 9,246 |
| expiry, 20 to 60 s | 992,000 | flat rows | 21.8 | 15.1 | 209,000 | 30.7 | 370 |
| | | Merkle rows | 21.8 | 22.3 | 36,000 | 25.0 | 84 |
| | | item trie | 60.0 | 576 | 96,000 | 584 | 739 |
| | | hash list | 31,740 | 221 | 5,269,000 | 617 | 9,179 |
| expiry, 4 to 120 s | 1,846,000 | flat rows | 28.1 | 25.0 | 565,000 | 67.3 | 985 |
| | | Merkle rows | 28.1 | 22.0 | 47,000 | 25.5 | 101 |
| | | item trie | 59.7 | 569 | 105,000 | 577 | 748 |
| | | hash list | 59,066 | 325 | 9,805,000 | 1,061 | 16,995 |

### With faults

Each cell is KB a link and tick / CPU ms / thousands of hashes. The dead are not replaced, and their clients move to the living. An equivocating origin
makes two versions of every segment, and each peer holds one by the toss of a coin; the grids' bytes include the digests that they fetch.

| pending | fault | flat rows | Merkle rows | item trie | hash list |
| --- | --- | --- | --- | --- | --- |
| 200,000 (8 to 12 s) | a third dead | 13.6 / 5.6 / 33 | 13.6 / 12.0 / 13 | 60.2 / 477 / 78 | 6,310 / 60.9 / 1,048 |
| | a tenth equivocate | 19.2 / 6.0 / 42 | 19.2 / 16.1 / 19 | 66.2 / 480 / 79 | 6,947 / 63.2 / 1,153 |
| | first tick of an empty relay, eight new links | 266 / 23 / 31 | 266 / 78 / 14 | 1,168 / 2,244 / 69 | 6,227 / 236 / 931 |
| 1,000,000 (20 to 60 s) | a third dead | 17.0 / 11.5 / 163 | 17.0 / 17.1 / 26 | 60.1 / 546 / 104 | 33,022 / 214 / 5,483 |
| | a tenth equivocate | 23.2 / 14.9 / 218 | 23.2 / 21.7 / 37 | 66.0 / 603 / 105 | 34,895 / 231 / 5,793 |
| | first tick of an empty relay, eight new links | 1,298 / 160 / 207 | 1,298 / 216 / 24 | 5,947 / 9,846 / 94 | 31,718 / 1,002 / 4,739 |

## What it shows

**The grid wins, whichever way its rows are hashed.** It alone is under 32 KB, and it sends 18 KB at 200,000 pending and at 1,000,000.
The trie needs 60 KB, which is six bytes for each new item and can't be cut. It also spends most of a tick on following eight
peers' tries, since 10,000 random keys touch a different part of each. The list is out by a factor of 200 to 1,000. Faults change none of this:
a tenth of the origins equivocating adds 7% to the grid's bytes, and the dead make its rows shorter.

**A flat row costs the circuit about twice what a tree does**, not the same. A row that is arriving does change nearly everywhere,
but nearly all of it comes from one peer. A tree takes those subtrees as they are, and works only near the few cells that the peer lacks.
A flat row is hashed whole to be built, and whole again for each input that gives it even one cell.

**Outside the circuit it saves a factor of three**, not ten. The bare hash of a 3,400-cell row is 19 times faster (68 µs against 1,270), but a tree
rehashes only what has changed, and decoding and checking prints cost both the same. Nor does a tree need state for each peer: an immutable one
is derived from the relay's own.

**Scattered expiry is the flat row's bad case**, as guessed. With no chain and lives of 20 to 60 s, 80 rows lose a few cells each tick, and each
is opened and rebuilt whole: 209,000 hashes against a tree's 36,000. With lives of 4 to 120 s it is 565,000, or 42 ms of a `rated` fold. There
both grids' offers also reach 28.5 KB, since every such row sends its new root. Pulls come on top of that, so it is close to the bound.

## The choice

Flat rows stay, for the `rated` prover. On the target's traffic they take 3.4 ms a tick against 9.6, out of 125, and there is no tree to specify or
to get wrong. That is a narrow win, and it rests on hashes being cheap. Merkle rows are ahead once a hash in the circuit costs more than
0.7 to 1.4 µs, depending on the relay, and both published provers are slower than that. On `laptop` the difference is 10 ms a tick at most beside 108 ms
for each input, so it is not what stops that prover. But **a deployment with a real prover should use Merkle rows**, or sweep as below if it keeps these. The link encoding would not change.

The opening of one item is its whole row, about 109 KB against a tree's 384 bytes. It travels only with a proof of 131 KB, to a client that asks.

### Sweeping

The bad case has a cure that needs no tree. The statement's cutoff already hides expired items, so a relay may leave them in their row for a while,
and drop them every eighth tick. If the row's number picks the tick, all relays sweep it together, and the later half get the swept row whole from a peer.

| expiry | flat rows | KB a link and tick | CPU, ms | hashes | pending |
| --- | --- | --: | --: | --: | --: |
| 20 to 60 s | drop at once | 21.8 | 15.1 | 209,000 | 992,000 |
| | sweep | 18.3 | 3.9 | 38,000 | 1,026,000 |
| 4 to 120 s | drop at once | 28.1 | 25.0 | 565,000 | 1,846,000 |
| | sweep | 19.5 | 6.3 | 84,000 | 1,882,000 |

That relay ticks before its peers, and has to sweep for itself. Two that tick after theirs took 13,000 and 15,000 hashes in place of its 38,000.
Sweeping has been raced here and is not in the relay. While the chain runs, rows leave whole, long before they expire.

## Other wrong guesses

- The starting design estimated 60,000 hashes a fold for the grid with Merkle rows, and 235,000 or more for the trie. We counted 18,000 and 72,000,
  with a circuit that reuses subtrees. Under scattered expiry the trie even beats flat rows in the circuit.
- We took 6-byte short IDs not to collide, and gave the trie no fallback. One run at a million pending then died on two edits to one key, which is what a
  collision does; the odds were about one in seventy for each such trial. It now asks for the whole ID. The grid's 4-byte prints have no such
  problem, since a print is compared only within its own cell.
- One relay may not be typical, so four trials were repeated at three others ([results](results/commitment-other-relays.json)). Bytes agreed to 2%.
  With blocks, flat rows took 10,000 to 15,000 hashes and Merkle rows 5,000 to 6,000. The grids' order never changed.
  An earlier run, when the overlay's phases were still random, gave 11,000 to 18,000 against 6,000 to 7,000.
