# Bug 911: a relay handed on beside a file that it could not read (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A relay's files of items gave read errors as it started. It said `handed on` at once, and its key signed its leave, after which no start could take the items back. All five ended as `never`.

**Cause.** That of [bug 910](bug-910-a-retired-relay-hands-on-too-soon.md): an item that was not read has no story.

**Fix.** After a start that found damage, `Custody.Owes` is true until the longest life has passed on the steady clock. If the file can be read again meanwhile, the relay takes it up by itself.

**Cost.** A relay with a damaged or wiped folder hands on no sooner than 120 s after its start.

**Test.** `TestARelayHasNotHandedOnWhatItCouldNotRead` fails without the fix.
