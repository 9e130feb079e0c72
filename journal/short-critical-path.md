# A short critical path

## The question for real machines

Where do a segment's milliseconds go on rented machines, stage by stage? And does a prefold at a low priority gain there what it gains in the simulator,
whose model of a scheduler was fitted without priorities? One machine has no stolen time, so it can't tell. A quarter of the network has as many feeds at each builder.

Then: does the finished design keep six ticks there when a third of the relays restart at once, and when builders turn hostile? And does it keep the bounds on a relay's CPU and bytes?
