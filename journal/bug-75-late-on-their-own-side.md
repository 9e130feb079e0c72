# Bug 75: items are late on their own side of a partition (open)

**How it shows.** In a network of some hundreds of relays, a few items that were accepted just before a partition take up to 7.7 ticks to reach builders on their own side. `scenarios/open/late-on-their-own-side-of-a-cut.toml` shows it.

**Cause.** Not traced. In one case the relay offered the item on a new link, and its body left 0.7 s later.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** trace it.
