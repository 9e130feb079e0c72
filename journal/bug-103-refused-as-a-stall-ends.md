# Bug 103: an item that came as a stall ended was refused, unless it said when it was sent

**How it showed.** A relay was paused for 2.5 s, which cost it no link. A client that didn't give `sent=` submitted just as it ran again, and was told `not_ready`. No concession excuses that.
No check saw it, since all our clients give `sent=`.

**Cause.** The relay refused what had sat through the stall, and without the client's word it guessed: whatever came in a bunch was old.

**Fix.** It no longer guesses. Only a submission that says that it is old is refused. Any other goes through the gate like a new one, so the rating holds.

**Test.** `TestAResumedRelayTakesANewItemThatDoesNotSayWhenItWasSent`, which failed before.

**Cost.** A resumed relay may check, accept and carry an item whose client has given up, and a new one may wait behind those. A client that got no answer always had to allow for that.
