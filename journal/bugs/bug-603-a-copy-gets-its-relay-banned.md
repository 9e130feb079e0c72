# Bug 603: a stray copy of a relay got the true one banned, and its items expired (fixed)

**Found by** an independent test of the relay's core, on real processes.

**How it showed.** A copy of a busy relay's folder was started at another address. After 30 s every peer had banned the key, and 39 of 265 `logged` items expired while blocks went on.

**Cause.** A displaced twin yielded only once it had handed everything on ([bug 180](bug-180-a-twin-takes-every-link.md)), and a copy has open stories. So the two took each other's links in every tick, and their Offers emptied one bucket.

**Fix.**

- An empty bucket bans nobody: [bug 631](bug-631-a-drained-queue-gets-a-ban.md).
- A displaced relay always waits before it dials.
- A twin with something to hand on gets a *turn*. Its hello already showed that to builders, in `column`, and now shows it to relays too. For eight ticks, the peer holds back its answer to any other run of that key.

**A trial that failed.** The first two alone lose items the other way round. The twin at the address dials again at once, so a displaced twin's links lasted for one handshake, and an item that only its disk had did not arrive in 60 s.
Where the address led to neither twin, it took 49 to 53 ticks. These are whole nodes in virtual time. The peer keeps the turns since such twins don't know of each other.

**Test.** `TestATwinHandsOnItsItemsWhileTheOtherWantsItsLinks` fails without the turns.
The first case was played again on real processes: no ban, and 0 of 827 items were lost. With an address that leads to both twins, 0 of 826 were.

**Cost.** While one twin has items that lack vouchers, the other is without each link for up to half of the time, and may refuse or say `unconfirmed`. A relay that restarts within a turn, with its old link still open, waits for the rest of that turn.
