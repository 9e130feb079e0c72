# Bug 639: after an unknown fate, `submit` left no way to learn `never` (closed)

**Found** by an independent test of the clients, on real processes. It had printed only the ID, of which `fate` says `unseen` for ever.

**Cause.** `never` needs the expiry, and a wallet could wait only with a relay's receipt.

**Fix.** `submit` prints each expiry before it sends anything. With `--wait` it goes on to the fate. If that stays unknown it prints the item's bytes, which `fate` now takes. Go's `Wait` takes a receipt that has only the submission.

**Tests.** `TestAnUnknownFateCanBeFoundOut` and `TestWaitFindsOutWhatSubmitCouldNot` failed without the fix. The first case now ends in `never`.

**Cost.** One more line of output for each item. With only a silent relay, `submit --wait` runs until `--timeout`.
