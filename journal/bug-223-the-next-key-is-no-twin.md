# Bug 223: a builder's change of key raised a false alarm for a twin

**Found by** a tester of the operator's tools.

**How it showed.** A builder's next key ran at another address, beside the old one, as the guide has it. In 2 changes of 6, both said that two processes had their key.

**Cause.** The next key called its seat's address and reached the old one. The handshake took another run of the node's own seat for a twin, and never compared the keys.

**Fix.** Only a run with the node's own key is its twin. That costs nothing.

**Test.** `TestAnotherKeyOfANodesSeatIsNotItsTwin` fails without it.
