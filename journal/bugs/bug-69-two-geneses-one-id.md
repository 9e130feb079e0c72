# Bug 69: two genesis files could have one network ID

**Found by** the review at 2efa78f.

**How it showed.** Anybody could make a file with the true ID and no trusting period. Two founders of seven could make one in which one of them was the only builder.

**Cause.** The ID hashes keys with no lengths, and nothing fixed those, so bytes could move from one field to the next.

**Fix.** `Genesis.Check` fixes each key's length, and keeps the names short enough that the optional lines can't pass for a key. What is hashed can then be read in only one way. Addresses and dial keys are still left out, and the guide now says so.

**Test.** `TestBytesCannotMoveBetweenFieldsUnderOneNetworkID`, in `genesis`.

**Cost.** Names have at most 64 bytes. No ID has changed.

**Attacked** by someone who did not write it. By reading, no bytes can move: the optional lines are shorter than a validator key, so no shift keeps the total length. The ID has 64 bits, so whoever makes a genesis can still find two with one ID in about 2^32 hashes; nobody else can match a given one that way.
