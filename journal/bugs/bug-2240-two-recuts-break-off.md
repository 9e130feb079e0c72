# Bug 2240: a second recut can overwrite a staged piece that a final batch needs

**Open. Found by** reading the fix of [bug 2310](bug-2310-a-recut-that-breaks-off.md). It has been shown only in a unit test.

**How it shows.** A final batch is lost if all of these happen, in this order, and to every honest builder's pieces:

1. A recut breaks off in the round trip in which relays adopt their pieces, so that some have adopted and others have only staged.
2. The group changes again before mending has finished that recut.
3. The second recut of that batch breaks off before half of the group have its pieces.
4. Every builder loses its disk before mending has finished the second.

**Cause.** A relay stages one piece for each height. It can't know whether others have adopted that piece's cut, and a builder that can't reach them can't know either.

**What was weighed.** If a relay refused a second staged piece, one broken recut would stop all later recuts of the batch. A fixed number of places only makes the sequence longer, and lets each liar send as many more pieces in a withdrawal.
A cure would keep a staged piece for each cut until one is adopted, and have a withdrawal fetch only those whose labels enough relays share. It has not been built.

**Test.** `TestARecutThatBreaksOffAfterAnotherHasLosesNoBatch`, which is expected to fail.
