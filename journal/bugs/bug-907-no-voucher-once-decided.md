# Bug 907: no builder vouches again for a segment that a batch has taken (open)

**Found by** `tidewater search --family traitors --seed 56`, in the simulator. It costs only time.

**How it shows.** A request ended `unconfirmed`, and a tick after the item's deadline its story did not say `replicated`. Three builders of four had synced it within 0.7 s.

**Cause.** The relay was changing its links to builders, and all but one of the segment's vouchers were lost with those. It asked again at 13.63 s. A batch had taken the segment at 13.60 s.
A builder vouches only for a live segment (`issuer.find`), so none answered. The story then has to wait until the batch is witnessed.

**Test.** `TestLostVouchersComeAgainThoughTheItemsBatchIsDecided` is expected to fail. With no batch, the vouchers do come again.

**No fix was built.** The commit can't stand in for vouchers, since a batch that is not witnessed can be replaced. Builders could go on vouching until it is witnessed. Both they and the relay would then have to keep track of segments that have left the pool.
