# Bug 90: a builder can vote twice once every copy of its first vote is lost (open)

**How it shows.** A builder that comes back on an old or empty disk can sign a second vote in one step, if every node that had its first has lost its disk too. No fork has been seen to follow, but whoever kept the first vote holds two that conflict. `conformance/outside/run every-copy-of-a-vote-is-lost` shows it.

**Cause.** A builder learns what it signed from its own disk and the other builders' testimony, and here all of those are gone.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** saving votes at relays, as for [bug 55](bug-55-a-builder-in-doubt-waits.md).
