# Bug 103: an item that comes as a stall ends is refused, unless it says when it was sent (open)

**How it shows.** A relay is paused for 2.5 s, which costs it no link. A client that doesn't give `sent=` submits just as it runs again, and is told `not_ready`. It may retry at once, but no concession excuses the refusal.

**Cause.** The relay refuses what sat through the stall. Without the client's word it can't tell those from a new one, until it has read none for 5 ms, or a tick has passed.

**Why no check saw it.** The Go client, the simulator's clients and the second outside check's all give `sent=`.

**Test.** `TestAResumedRelayTakesANewItemThatDoesNotSayWhenItWasSent` is expected to fail.

**Fix.** None has been tried. **Left to try:** go by the kernel's time of arrival at the socket; or accept what sat through a stall, since a client that got no answer must already allow for that.
