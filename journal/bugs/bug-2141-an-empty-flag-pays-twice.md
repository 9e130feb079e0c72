# Bug 2141: an empty flag paid twice, or paid nothing (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** With a shell variable unset, `--records ""` used the default folder and paid an invoice again. `--signed ""` sent an empty item and exited with 0. `--signer ""` signed with a new key. An empty `TIDEWATER_CHECKPOINT` was dropped in silence.

**Cause.** Each command took an empty string for an absent flag, and the program unset every empty `TIDEWATER_` variable. Only a few flags had a check of their own.

**Fix.** One wrapper around the parser of every flag and argument refuses an empty value, also from a settings file. A command refuses an empty variable that it would read. The checks of single flags are gone. Python refuses an empty address, folder or sender.

**Cost.** A compose file or a unit that passes an unset variable on as an empty one now stops the node. The changelog has the step.

**Tests.** `TestEveryFlagAndVariableThatIsGivenAndEmptyIsRefused` tries each flag of each command. It replaces `TestAnEmptyVariableCountsAsUnset`, which asserted the bug. Python has `test_an_empty_setting_is_refused`.
