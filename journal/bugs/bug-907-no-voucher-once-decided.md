# Bug 907: no builder vouches again for a segment that a batch has taken

**Found by** `tidewater search --family traitors --seed 56`, in the simulator. It costs only time.

**How it shows.** A request ended `unconfirmed`, and a tick after the item's deadline its story did not say `replicated`. Three builders of four had synced it within 0.7 s.

**Cause.** The relay was changing its links to builders, and all but one of the segment's vouchers were lost with those. It asked again at 13.63 s. A batch had taken the segment at 13.60 s.
A builder vouches only for a live segment (`issuer.find`), so none answered. The story then has to wait until the batch is witnessed.

**Fix.** Until the batch is witnessed, the relay goes on asking, and a builder repeats the voucher that it would have given while the segment was live: see `courier/decided.go`.
That makes `replicated` no less sure. The builder's replica stays on its disk until then, and the first voucher could have come just as late. The commit still stands in for nothing.

**Cost.** A builder keeps the digests of the segments in batches that are not witnessed: 13 MB at most, which is 16 s among 4,000 relays. It forgets those at a restart.

**Tests.** `TestLostVouchersComeAgainThoughTheItemsBatchIsDecided` fails without it. `TestADecidedBatchMakesNoBuilderVouchForWhatItHasNotSynced` has the other side.
