# One seam between the mempool and finality

## The problem

Finality and item status had grown to 19,200 lines, more than the mempool, and into it. `Mesh` owned the light client and the witnesses' tally, and handed both to whoever asked.
`Relay` had 101 fields at dc2b026, in 18 embedded structs. Limits on the length of a file had been met by spreading one struct over 26 files.
A story's state was set in many places, each behind its own condition, so nobody could list the possible changes.

## The choice

| step | what it gained |
| --- | --- |
| `mempool`, `finality` and `machine` are folders | A path says which side a package is on. |
| `boundary` | Neither side imports the other. Every call across is in one package. |
| `ingress`, `outbox`, `custody`, `readiness`, `status` | `Relay` has no logic but the order of its parts, and whether it is ready. |
| One table of transitions | Eleven events. A test tries every order of five events and checkpoints on one story. |
| `boundary.NoChain`, and a `judge` in `status` | With no chain the light client doesn't run, and `status` tests for that once where it did so in six places. |
| `follower.Asker` and the desk | `Follower` went from 61 fields to 39. They share its list of peers, so they stay in its package. |

Each move was checked against its parent commit: 51 simulated reports (12 seeds of four families, and three scenarios) were equal to the byte.

## What was rejected

- **Five events in place of interfaces.** The mempool asks questions in mid-step, such as which notice settles a segment. With events it would keep a second copy of the notices, and a reorg would have to mend both.
  The price is that the boundary is not tiny: it has about 60 methods, of which about 25 are a relay's parts talking to `status`.
- **Moving `engine` and `deposit` under `finality`.** They do I/O, and a folder that is all pure is easier to test for. The architecture test counts them to finality's side where they are.
- **Moving the builder under `mempool`.** Nearly all of it belongs there, and eleven lines mention finality. But its files were all being changed. The test instead lets one file of each machine reach into finality.
- **Renaming story, notice and pledge.** The API and the protocol show those words. The glossary gives the field's word beside each.

## Wrong guesses

- `NoChain` was expected to change nothing, and 2 of the 51 reports differed. In both, a hostile relay sends random messages in a network with no chain. The idle light client had answered its pulls with empty notices.
  `NoChain` takes them for an offence. That became a commit of its own.
- Three structs were expected to be over 40 fields. The count also found `Builder` (42), `witness.Tally` (46), `credit.Ledger` (42), and two small structs that embedded a whole peer.
  `Tally` and `Ledger` only had their groups of fields named. Their methods still reach into those.

## What is left

- `wire.Beat` is still one struct, with both sides' fields.
- `Tally.Witnessed` is the one source of what is final, but two places hold it back: `story.final` at a relay, until the ending is on disk, and `node`'s curtain at a builder, until its stored batches are linked to the witnessed one.
- `node` still calls the follower and the tally directly, to save and restore them.
