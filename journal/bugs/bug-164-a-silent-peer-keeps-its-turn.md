# Bug 164: a relay asked one silent builder again and again

**Found by** `tidewater search --family traitors --seed 21000395`.

**How it showed.** A relay that was back on an old disk said 503 of its items for 20 s, though one of its builders would have answered at once.

**Cause.** A peer lost its turn by a bad answer, or by still owing one. A hostile builder gave none, and its link ended and was made again. On the new link it owed nothing, so it was asked again.

**Fix.** A peer whose link ends with the relay's own search or inquiry unanswered loses its turn.

**Test.** `TestAPeerThatLinksAgainAndNeverAnswersIsNotTheOnlyOneAsked` fails without it. That seed now passes.

**Cost.** None that we know of.

**Attacked** by a tester who did not write it. I read the fix, and found nothing. On real processes a relay came back on an old disk five times while one builder was paused, cut one way or killed again and again, and told its stories within 1.3 s of being ready; I did not make sure that this was the builder that it asked, and no builder was hostile.
