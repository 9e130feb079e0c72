# Bug 2171: a new key with `--join FOLLOWER` stopped `final`, or the chain (closed)

**Found by** an independent test, on real processes.

**How it showed.** One relay of two got a new key, and waited for a follower to show its seat. No batch became final. With one builder of three, the chain halted.

**Cause.** A follower served only final amendments, and this one needed the new key to become final.

**Fix.** While no batch becomes final, a follower also fetches its upstreams' later amendments, and checks their commits. It believes none of them, and serves them only for `GET /v1/roster?decided=true`, which `--join` asks. Serving them to everybody was not built, since no upstream may make a follower's roster wrong.

**Cost.** Such a member is admitted only once `final` is overdue, after two block intervals and ten ticks. In a halt a follower makes one more request of each upstream in every four ticks.

**Test.** `TestTheOnlyRelaysNewKeyJoinsThroughAFollower`.
