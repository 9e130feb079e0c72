# Bug 165: when many relays start, their searches wait for each other (open)

**Found by** `tidewater search --family traitors --seed 21000285`.

**How it shows.** All of 256 relays were wiped, and one said 503 of an item for over 10 s. It takes no attacker: `scenarios/open/denials-come-one-a-round-trip.toml` is expected to fail. With round trips of 20 ms it passes. No answer is wrong.

**Cause.** A builder gathers the others' denials for each search, and a link carries one inquiry at a time. So it answers one search a round trip, and each starting relay makes one. Answers took up to 17 ticks.
A relay discards a late answer that is below its tip, and asks another peer every four ticks, which adds to the queue.

**Fix.** None was built.

**Left to try.** Let a link between builders carry many searches at once, or one inquiry for all that wait. Either changes the protocol, and the bound on what one builder can ask of another.
