# Bug 636: an upload of over 20 s got no answer (closed)

**Found by** an independent test of the API's guards, in 8 uploads of 8. Over HTTP/1 the item was included all the same.

**Cause.** net/http starts the clock for an answer when it has read the headers. That limit was 20 s, whatever `upload_timeout` was.

**Fix.** The limit is `upload_timeout` and 20 s. To renew it just before the answer would not have cured HTTP/2, which cuts the stream during the upload.

**Cost.** A client that reads no answer keeps its connection 10 s longer, by default.

**Test.** `TestAnUploadThatTakesAsLongAsItMayGetsItsAnswer`.

## A lead beside it

A reading of the code suspected that `ENOBUFS` or `ENOMEM` from `accept` would end the node, since net/http does not call those temporary. It did. Now every error but the listener's closing makes the server pause and accept again (`TestAKernelThatIsShortOfMemoryEndsNoServer`).
