# Bug 961: a try ended the link whose Beat was being heard (closed)

**Found by** the author of the third fix of [bug 40](bug-40-a-blind-relay.md), which caused it, in a simulation of a healthy network. `sequels` seed 23 showed it too.

**How it showed.** A busy relay among ten builders crashed on a nil pointer.

**Cause.** It began a try while hearing a builder's Beat. The try hung up on that builder, and the rest of the Beat's handling used the link.

**Fix.** Such a try begins only at a tick. That costs nothing.

**Test.** `scenarios/regressions/a-busy-relay-among-ten-builders.toml`, which failed before.
