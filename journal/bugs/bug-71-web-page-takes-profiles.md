# Bug 71: a web page could take a node's profiles

**Found by** the review at 2efa78f.

**How it showed.** A page whose name was pointed at 127.0.0.1 got 200 from `/debug/pprof/`, at a node with no token.

**Cause.** Such a page sends no `Origin` with a GET, and the node did not look at `Host`. The devnet's page had the same hole. Profiles were also served over loopback by an API that others could reach, where sealing was not.

**Fix.** With no token, the owner must ask by address or as `localhost`, and there is no owner if the API listens beyond loopback. The devnet's page checks the name too.

**Test.** `TestOnlyTheOwnerTakesProfiles`, in `internal/world/api`. No real browser was used, and the devnet's page has no test of its own.

**Cost.** An operator who uses another name for loopback, or an API that others can reach, needs the token for profiles.
