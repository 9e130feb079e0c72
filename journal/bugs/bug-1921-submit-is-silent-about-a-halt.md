# Bug 1921: `tidewater submit` did not tell of a halt once its item was accepted

**Found by** an independent test on real processes. As a halt began, `--wait` printed the line `covered` a second time, with no word of why, though the item could now expire.

**Fix.** Each line has the halt that came with its story. `--bundle --wait` still prints nothing between its first line and the endings.

**Test.** `TestSubmitTellsOfAHalt`.
