# Bug 112: TLS records of one byte were read outside any quota

**Found by** the review at 2efa78f, as a suspicion that a test then confirmed.

**How it showed.** The review suspected it. In a test, one member that sent a message a byte to a record had 54 MB read and decrypted in 0.7 s, where its quota allowed 7.8.

**Cause.** The quota counted a message's own bytes, and the sender chooses how many TLS adds to them.

**Fix.** Whatever a link's socket yields beyond its messages is charged to the same quota, as it is read.

**Test.** `TestRecordsOfOneByteAreReadNoFasterThanTheQuotaOfBytes` fails without it.

**Cost.** An honest peer's framing, 22 bytes for each message and each 16 KiB, comes out of its quota's headroom of a quarter.

**Attacked.** Someone who did not write it read it, and Go's TLS, for records that yield no byte and so would never be charged. Go ends a connection after 16 of those in a row, key updates too. Only links are charged: a service's stream is not.
