# Bug 99: hostile builders and dead relays together keep every batch from being served

**How it showed.** Someone who did not write [bug 1's fix](bug-01-witnesses.md) added up its two margins. Where each relay feeds one builder, the feeds of one that holds their pledges back count as away.
With one builder of four hostile and a quarter of 400 relays dead, nothing is witnessed. At the target, by arithmetic, 13 hostile builders and an eighth of the relays dead elsewhere do the same. Nothing wrong is said.

**Cause.** A relay notices a builder that holds back the pledges that are for it, since its peers know more. It can't notice one that holds back its own, since then nobody knows more.

**Open.** `TestHostileBuildersAndDeadRelaysTogetherCannotHoldUpEveryBatch` is expected to fail. The chain goes on, so operators can remove the builders or the dead relays. The fix of bug 1 stays, since that bug was worse.

**Not tried.** A relay could seek another builder whenever its pledge stays unwitnessed, but then all would move in every real outage. Better, a builder's pledge could say how far it has heard from that relay.
