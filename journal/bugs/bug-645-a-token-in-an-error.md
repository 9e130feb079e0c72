# Bug 645: an error printed the owner's token (closed)

**Found by** an independent test of the guards, with a token that had no quotes in the settings.

**Cause.** The parser of flags quotes a value of the wrong type. The parser of TOML also quotes one that looks like too large a number.

**Fix.** Both errors now name only the setting. It costs nothing.

**Test.** `TestNoErrorInTheSettingsQuotesTheToken`.

## Two other settings, from bug 643

- An empty `TIDEWATER_CORES` or `TIDEWATER_LOG_LEVEL` was refused, while other empty variables counted as unset. Now all do (`TestAnEmptyVariableCountsAsUnset`).
- `keep_batches = 0.5` was taken as 0, which keeps every batch. A fraction is now refused wherever a whole number is wanted (`TestAFractionIsNoWholeNumberInTheSettings`).
