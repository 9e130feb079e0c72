# Bug 82: in a shortage, items are late and answers take over 2 s (open)

**How it shows.** Builders on thin lines stay ready while items reach them late, and relays that are short of cores can take over 2 s to answer. `builders-on-thin-lines.toml`, `builders-short-upwards.toml` and `seed-3046646-starved-relays-answer-late.toml` in `scenarios/open` show it.

**Cause.** Shedding and the relay's window act late. The late answers are not traced.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** shed sooner, and come back later.
