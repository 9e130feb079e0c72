# Bug 223: a builder's change of key raised a false alarm for a twin

**Found by** a tester of the operator's tools.

**How it showed.** A builder's next key ran at another address, beside the old one, as the guide has it. In 2 changes of 6, both said that two processes had their key.

**Cause.** The next key called its seat's address and reached the old one. The handshake took another run of the node's own seat for a twin, and never compared the keys.

**Fix.** Only a run with the node's own key is its twin. That costs nothing.

**Test.** `TestAnotherKeyOfANodesSeatIsNotItsTwin` fails without it.

**Attacked** by a tester who did not write it. Twelve changes of a builder's key, three of them in a network of one builder, raised no alarm. A true twin of a builder and one of a relay were still reported by both processes, in one run.
