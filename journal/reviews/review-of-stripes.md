# An independent test of stripes, and of a gateway's restart
