# Attestations

## The problem

A commit does not show that a batch is final: builders that forget it before it is witnessed commit another, and a hostile builder can serve the first ([bug 912](bugs/bug-912-verify-calls-a-replaced-batch-final.md)).
Nodes know what is witnessed by pledges, but those are MACs. So once `verify` told the truth, nothing was `Final` offline but the checkpoint's own batch.

## The choices

Only the chosen designs were built. The others were rejected by reading.

| question | options | |
| --- | --- | --- |
| Where is the word? | In a later block's head | It comes a block late, never in a halt, and changes what every verifier reads. |
| | In signed pledges | 3.3 KB in each, between all builders, whether or not anybody asks. |
| | **Signed when a client asks** | Chosen. It costs nothing otherwise. |
| Who signs? | The builders of the batch's height | Once they have left they can sign anything, and honest ones have destroyed their keys. |
| | **The present builders** | Chosen. They are the same until the roster changes. After that, an old batch is `Final` offline, which it never was before. |
| How many? | Over a third | One is honest only if none has left unknown to the verifier. Relays want a quorum for the same reason. |
| | **A quorum** | Chosen. |
| How does a client ask? | A query parameter | Older nodes answer 400, and a fate's `evidence` path would have to change under older verifiers. |
| | **`Prefer: attestation`** | Chosen. The file comes without one if need be, so a program that reads batches goes on in a halt. |
| What is signed? | Each batch's head | Each call between builders is a handshake, and they may make four a tick. A reader of the history would use up what votes and catching up need. |
| | **The top of a run of up to 64 heads** | Chosen. The file has the heads down to its own, 15 KB at most. A builder gathers once a tick, which serves a reader 128 old batches a second. |

## The exit status

The flags alone say what `verify` is asked. With `--checkpoint` the question is whether the batch is final, so `Signed` exits with 3. With none, nothing was ever final, and `Signed` still exits with 0.
`--signed-only` asks the old question with a checkpoint, for files that were saved before there were attestations.

## What it does not do

- **In a halt** with a third of the builders down, a node has only the 32 attestations in its memory. A checkpoint and `--heads-from` still give `Final`.
- **A saved attestation** has a bare quorum, so it falls to `Signed` when one of its signers leaves. Any node then gives a new one.
- **After a fork, or a `--renew` that replaced final batches,** the discarded branch has true attestations. Only `--heads-from` tells it. Both are beyond the fault model.
- A relay asks only the builders that it has links with. If those are hostile, it serves evidence with no attestation.

## Measured

Real processes on four shared cores, with 4 relays, 4 builders and 1 s blocks. It was not measured with 40 builders, or across a network.

| a download with an attestation | seconds |
| --- | --- |
| the latest batch, 12 times | 0.008 at the median, and 0.19 at most |
| a batch whose attestation is kept | 0.002 |
| with two builders paused: the first request, and the next | 3.0 and 0.002, both with no attestation |
