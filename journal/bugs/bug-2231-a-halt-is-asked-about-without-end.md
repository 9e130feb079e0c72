# Bug 2231: in a halt, relays asked about their whole backlogs every two seconds (fixed)

**Found by** a profile of the collapse at full size, in which builders that stayed up spent 18% of their CPU on relays' questions about fates. That all of those were of this kind is inferred.

**Cause.** A relay in shards that has lately started can't rule out that a new item is already included. It asks until a quorum that has caught up answers. In a halt none does, so each pass over the doubted stories was followed by the next. On the stage, 200 items caused 3,000 questions in 30 s.

**Fix.** While no quorum answers, the pauses between whole passes double, and the passes between ask about one story (`status/pursuit.go`). The first answer of a quorum releases the rest at once.

**Cost.** With no quorum, one builder's word that a doubted item is included is heard later, by up to as long as the halt has lasted.

**Test.** `TestInAHaltARelayDoesNotKeepAskingAboutItsWholeBacklog`.
