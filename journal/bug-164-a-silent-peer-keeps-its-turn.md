# Bug 164: a relay asked one silent builder again and again

**Found by** `tidewater search --family traitors --seed 21000395`.

**How it showed.** A relay that was back on an old disk said 503 of its items for 20 s, though one of its builders would have answered at once.

**Cause.** A peer lost its turn by a bad answer, or by still owing one. A hostile builder gave none, and its link ended and was made again. On the new link it owed nothing, so it was asked again.

**Fix.** A peer whose link ends with the relay's own search or inquiry unanswered loses its turn.

**Test.** `TestAPeerThatLinksAgainAndNeverAnswersIsNotTheOnlyOneAsked` fails without it. That seed now passes.

**Cost.** None that we know of.
