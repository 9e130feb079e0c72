# A gateway and a follower, on machines of their own

## The questions

The long runs of [a gateway](sparing-the-log.md) and of [a follower](followers.md) shared four cores with other work, and missed their bounds on refusals and on time. Power cuts were emulated.
So each gets a rented machine of 8 cores, and the power cuts get four more.

1. Does a gateway keep its bounds for 15 minutes under each of its three loads, refusals too?
2. Does a follower keep its bounds with 10 minutes of history?
3. Does a real power cut lose any item that a gateway called accepted?
