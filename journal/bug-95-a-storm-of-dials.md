# Bug 95: when a large cut heals, a storm of dials holds up every builder

**How it showed.** In the simulator at full size, half of the relays were cut off for 7 s. For over 5 s after the heal the builder that we watched gained almost no items,
not even new ones from its own side. The code before this round did the same, and no segment needs to be deferred for it. With 1,600 relays the stall was 1 s.

**Cause.** A relay with no builder keeps eight dials in flight, and all succeed at the heal. A builder then has over 600 handshakes a second, and its peers' beats wait behind them.
It took all other builders for dead, and so itself for every relay's home. Each needy relay then evicted the last before that had proven anything, and dialled again.

**Fix, in part.** A builder that hears most of the others late counts them as alive. In one run the stall fell to under 4 s.

**Test.** `TestABuilderThatHearsAllOthersLateIsNotEveryRelaysHome`.

**Cost.** A builder that is really cut off from most others is their relays' home only once those links have ended.

**Still open.** The handshakes themselves. `scenarios/slow/a-storm-of-dials.toml` shows the stall; we stopped each run of it before its audit. It needs 4,000 relays and minutes, so CI has no test of it.
Fewer dials to builders in flight, or handshakes that yield to messages, are untried.
