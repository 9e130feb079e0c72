# Bug 98: a crowded bucket keeps a story from ending (open)

**How it shows.** Anybody can have 1,229 items included whose IDs begin with the same 12 bits as another's, and which expire with it. If that one's segment is not settled before its expiry, its story stays `undecided` until it is forgotten. It never says anything false.

**Cause.** A verdict opens a whole bucket of the census, and leaves out any of over 48 KiB.

**Test.** `TestAVerdictSpeaksOfAnItemHoweverFullItsBucketIs` is expected to fail.

**Not tried.** A higher limit would only raise the price, and let a peer ask for megabytes. With each bucket sorted and under a tree of its own, two neighbours would show that an item is absent.
