# Bug 81: a relay that is censored all round takes up to 11 ticks (open)

**How it shows.** The first items of a relay whose peers and builder all censor it take up to 11 ticks. `a-lane-of-censors.toml`, `an-idle-relay-learns-too-late.toml` and `seed-3000350-idle-and-surrounded.toml` in `scenarios/open` show it. If it restarts or stalls before their vouchers are due, they wait until a block has passed them over, and can miss their two blocks: `a-censored-relay-restarts.toml` and `a-censored-relay-stalls.toml`.

**Cause.** Only a late voucher shows a censor, and a relay's two builders may both be hostile.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** show a censored relay's column to a third of the builders.
