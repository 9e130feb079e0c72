# Bug 163: relays that miss a change of every builder's key never hear of it

**Found by** a tester of the operator's tools, and traced by one who attacked the fixes to the roster.

**How it showed.** The relays were killed, and one request gave all four builders new keys. `roster submit` succeeded, and the new keys started. The relays came back, were ready, and acknowledged items.
No block came for as long as we waited, 45 to 85 s, and those items expired. It repeated in three runs of three, one of them with two builders and relays that were only paused. With the relays up, the same change halts nothing.

**Cause.** A relay hears of amendments on its links, or by `--join` as it starts. It refuses keys that it has not heard of, and its own dials name the old ones. New builders don't vote until their relays have answered.
One builder that keeps its key, or one relay that has heard, would tell the rest. A lone builder decides no block after its amendment while it has no link, so `submit` waits.

**Fix.** A builder that a relay refuses *introduces* its key: on a service that any key may call, it hands over the amendments that the relay lacks. They prove themselves.
The relay believes them only if they give the caller a builder's seat, so a stranger can tell it nothing. One that has just left a replaced branch believes none. It then takes that builder's link, and tells its peers.
A builder dials relays only until one in each shard takes its link, and that one may be hostile or cut off. So until a quorum have answered it, it also calls one at random each second.
For a relay to ask at the old address would not do if the builders have moved too.

**Tests.** `TestARelayThatMissedAChangeOfEveryBuildersKeyHearsOfIt` was the expected failure. `TestANewBuildersFirstRelayCannotKeepTheOthersFromHearingOfIt` fails without the calls at random. `TestAStrangersIntroductionGetsNoSignatureAndCannotBeLarge` is for the new service.
The first case was played again. The old program stood for 45 s and lost 82 acknowledged items. Now the relays had heard within a second, and none was lost, nor with two builders and paused relays.

**Cost.** In each of the 8 turns a second that strangers share, one can have a relay read and check a certificate, or all the true ones that it lacks. At most 64 such calls are open, with 70 KB and a commit each.

**Not changed.** A lone builder that is stopped before `roster submit` has succeeded needs its old key for one more block, as before.

**Attacked** by a tester who did not write it. The first case was played again on real processes, and twice more with the builders at new addresses. The chain went on within 6 s of the relays' start, and no acknowledged item was lost. What a stranger can do by the new service was only read for, and nothing was found.
