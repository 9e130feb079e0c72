# Bug 100: the chain waits while 45% of the relays are away (open)

**How it shows.** While 45% of the relays or more are away, no new batch is served, and builders that start do not vote, though every builder is up: the fix of bug 1 waits for the relays that could know of a later batch. `conformance/outside/run stale-relay-first` shows it, with a halt of 24 s.

**Cause.** Witnesses and a starting builder's survey each need over 55% of all relays, so that they meet. It is the price of [bug 1](bug-01-witnesses.md)'s fix.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** nothing that keeps that fix's argument is known.
