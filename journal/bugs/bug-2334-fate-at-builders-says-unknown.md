# Bug 2334: `fate` at builders no longer said `never` (closed)

**Found by** an independent test of the fixes to payments, on real processes.

**How it showed.** With all four builders as `--api`, `fate` printed `unknown`, though each said `never`. So did Python's `Wallet(builders).fates`.

**Cause.** Every such address was in the relays' panel, where a builder did not count.

**Fix.** Builders count there if they are more than may lie among builders, and among relays too. Putting every address in the builders' panel as well was rejected: one lying relay could then pass for the only builder.

**Cost.** Under a third of the builders still tell no `never`, as the changelog says.

**Tests.** `TestWhoseWordEndsAnItem` and `test_enough_builders_tell_never_in_place_of_relays`.
