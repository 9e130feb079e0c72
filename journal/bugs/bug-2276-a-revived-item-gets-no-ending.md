# Bug 2276: an item that is announced after a clock is set back gets no ending (open)

**Found by** an independent test, on real processes, with a library that shifts one process's clocks.

**How it shows.** Two of four builders and the relays ran 40 s fast, and were set right. An item was then announced, and expired in the halt. Its fate was `never`, and the stream never said so.

**Cause.** `Feed.Revive` announces items without telling `announced.note`, which had left them out as expired.

**Left to try.** Note what `Revive` announces.

**Test.** `TestAnItemThatIsAnnouncedAfterAClockIsSetBackGetsAnEnding`.
