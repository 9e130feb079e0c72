# Bug 860: commands printed a password that had `#`, `/` or a comma (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** `fate` and `submit` printed such a password, or a part of it, in their errors.

**Cause.** The URL parsed with its user as the host, or was split at the comma first.

**Fix.** An `@` after the host, and what may be the second part of a password, are refused unshown.

**Cost.** An `@` in a path must be written as `%40`.

**Test.** `TestAPasswordThatIsNotEscapedIsNotShown` and `TestAPasswordWithACommaIsRefusedUnshown`.
