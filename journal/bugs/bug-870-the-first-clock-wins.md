# Bug 870: a wrong clock became the network's if it started first (open in part)

**Found by** an independent test of the core, on real processes.

**How it showed.** All nodes were down. Two builders of four came back first, 100 s fast, or one builder and one relay. Every other node took their time. Batches were misdated, valid items got 422, and `replicated` items ended as `never`.

**Cause.** Two nodes with one error confirm each other, and are then sure. A starting builder learnt from whoever was sure, and then counted as one more who agreed.

**Fix.** A builder counts wall clocks, which beats already tell. Short of a quorum against it, it keeps its own while more builders' clocks agree with that than deny it, or while most of its feeds' do.

**What is left.** If the wrong clocks are also the most of those that are up, they still mislead the rest: two builders and most relays against one builder, with the fourth down. That is within the fault model.
The builder sees just what it would if its own clock were the only wrong one. To keep its clock there too would halt the chain for one wrong clock beside one dead builder, and for any wrong clock among three builders or fewer. Items expire in a halt as well. That was not built.

**Cost.** Where the wrong builders' votes are needed, the chain now stands until their clocks are set, and the status says `disputed`. A builder that shares a wrong clock with most of its feeds learns only from a quorum.

**Test.** `TestAWrongClockDoesNotSpreadForHavingStartedFirst`. Its last case is what is left, and is expected to fail.
