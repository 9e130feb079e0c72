# Bug 901: a delay hides an overload (open)

**Found by** an independent test of the fixes for lateness and admission. 2a9c06a has it too.

**How it shows.** 15 relays are offered twice their rating of 300. Then all that 12 of them send takes 2 s longer, for 15 s.
On real processes 142% of the rating was accepted, and at least 147% at 2a9c06a. With no delay it kept within 125%. With 100 relays, simulated, it was 202%. Nothing expired.

**Cause.** It was not traced, and no fix was tried. It may be that of [bug 84](bug-84-over-the-rating.md), at a higher rating.

**Test.** `scenarios/open/a-delay-hides-an-overload.toml`.
