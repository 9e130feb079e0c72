# An independent test of `missed`
