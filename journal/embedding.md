# Another chain's engine

## The problem

We had said that CometBFT could be swapped behind two interfaces. Both were internal, so nobody else could implement them. With no chain, nothing could tell a relay that an item was included.

## What to make public

| option | why not, or why |
| --- | --- |
| move `chain.App` and `chain.Verifier` out | They bring the head, the settlement, notices, the roster and the light client with them, and we could never change those again. |
| let the adopter say "these items are included" | A relay drops whole segments, and calls an item expired only on a census. Both come from the ledger, which the adopter would have to write again. |
| **the engine sees a block as bytes, and signs a hash** | `Propose`, `Vet`, `Finalize` and `Verify`. The builder still derives and checks every field. |

`Vet` is the only way to the hash, so an engine can't sign what it has not checked and stored.

## What we kept from the adopter

A sequencer that loses its disk would begin again at height 1, and fork. Relays remember the newest block, so the engine is not started until the builder has heard them out and taken that up. The same loop lets any other builder follow with no code at all.

`Finalize` doesn't return when the disk fails. By then the builder believes the block, and a sequencer that tried another at that height would have forked against itself.

## What we left out

**The roster can't change.** A change of builders is the engine's business, and ours is bound up with CometBFT's light client. Half of it, relays only, would have needed the adopter's engine in `tidewater roster` and in the prover's process as well.
Genesis names the engine, so those commands refuse the network by name, and don't fail later on a signature.

The example's module path is not under ours. Go would otherwise let it import `internal/`, and it would show nothing.

## The browser's key

The page signs with a published ML-DSA library, and sends the item, the key and the signature to `tidewater prove --serve`. A relay could have offered that, but it would then prove for strangers, which is the cost that this network exists to keep off it.
