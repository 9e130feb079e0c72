# Bug 755: `roll.sh` waited for nobody if its URLs ended in a slash (closed)

**Found by** an independent test of the operator's tools.

**How it showed.** The script wiped each builder as soon as the last one's port answered, and exited with 0. All 61 final batches that were checked were gone.

**Cause.** A node redirects `//syncz`, and to curl a redirect is a success. A proxy's page for logging in would have passed too.

**Fix.** The script drops the slash, and goes on only at status 200 with the builder's own `{"ok":true}`. It costs nothing.

**Test.** `TestRollGoesOnOnlyOnABuildersOwnWord`.
