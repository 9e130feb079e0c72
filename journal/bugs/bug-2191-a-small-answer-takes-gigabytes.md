# Bug 2191: a liar's small answer took gigabytes, or held `pay` for hours (closed)

**Found by** a review of the design, on real processes.

**How it showed.** An answer of 4 to 58 KB took a follower, the command and Python past 1 GB. Spaces at 20 KB a second held Python's `pay` past its timeout.

**Cause.** Every answer could have 1 GiB, the libraries unpacked gzip unasked, and three bytes of a JSON list became a struct.

**Fix.** Each request has a bound in bytes that follows from its question. Go also counts an answer's values before it decodes. Neither client asks for compression, or unpacks any. In Python no call earns time past its caller's deadline, though each still gets one try of up to 5 s.

**Cost.** A proxy that compresses unasked no longer works with Python.

**Tests.** `TestALiarsAnswerTakesLittleMemory`, and client/python/tests/test_bounds.py.
