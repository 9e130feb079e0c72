# Spare seats

**The problem.** Seats are fixed, so a network that means to grow must begin with many spare ones. An outside test found that those did harm.
With 8 relays among 4,000 seats in 16 shards, five or six had no builder and were never ready. With 4 relays among 4,000 seats in one mesh, a bundle of 500 got `no_credit` for ever.

**Causes.** Builders' places went by seat, vacant or not. And what a quiet relay may save for bundles is bounded by what a hostile tenth could send at once, which counted the vacant seats too.

**The cure.** A relay with no place takes a vacant seat's. The hostile tenth is of the seated relays. Both tests now pass on real processes: all 8 relays are ready, and the bundle is taken at once.
The first trial looked only at a relay's first builder. Going down its whole list places as many relays as there is room for.

**What it changes.** The relays that have a place are the ones that witness. So in a network that has vacant seats and too few builders for all of its seats, more relays now witness.

**Not built.**

- A relay's equal share of the rating, and a shard's part, still go by seats. So thousands of spare seats slow a relay whose load leaps, and a new genesis does not have them by default.
- In one mesh of over 300 seated relays, a quiet relay still says `no_credit` to a bundle that only a busier one could take.
