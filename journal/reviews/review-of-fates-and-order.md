# Review of fates, order and the exit queue

Its finds are bugs 460 to 464.
