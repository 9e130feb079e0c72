# Real lines

**The question for real machines.** Do six ticks hold when 24 machines at 8 sites, 20 to 200 ms apart, lose 0.1, 1 or 2% of their packets of 1,500 bytes? With which transport, and up to what loss?
One machine can put real TCP over such lines, but not under a network whose links carry the rated bytes: four shared cores made more lateness than the loss did.
