# Bug 87: a relay with one builder believes a wrong clock that its peers confirm (refuted)

The documents admitted this, and review could not show it in six runs. The limit was out of date: a relay whose one builder denies its clock dials others, and
learns the time from a third of them, whatever its peers say. `scenarios/regressions/wrong-clock-one-builder.toml` holds that, with 256 relays and 4 builders.
Nothing was changed for it.

It is another matter if that builder is hostile too, and confirms the very error of the relay's own clock. The relay then believes it, but [deletes nothing by it](bug-10-two-relays-one-wrong-clock.md).
