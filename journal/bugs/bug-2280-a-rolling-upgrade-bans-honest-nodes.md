# Bug 2280: a rolling upgrade within protocol 9 bans honest nodes

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A network of b7a1fbf was upgraded to f4aad09f one node at a time, as the guide allowed for two releases of one protocol version. Old and new nodes banned each other for 10 minutes, `final` stopped, and about 780 accepted items expired in each of two runs.

**Cause.** The version rises once for a stretch of work, and the messages went on changing after it had. The guide took the number for proof that two commits understand each other.

**Fix.** The version is 10, so no node of protocol 9 links with this one. The guide has every upgrade made in one stop, which the changelog always had.

**Cost.** No upgrade is made without a stop. Two commits of protocol 10 that differ in their messages can still ban each other, if they are mixed against the guide.

**Test.** `TestADiallerThatCannotLinkIsToldWhyAndLogsItOnce` covers nodes that share no version. The script that found the bug now sees two versions, from f4aad09f too. No test notices a change of the messages that leaves the version as it was.
