# Pricing the simulator's shared machines from real runs

At dc2b026 `sharded.toml` collapsed on 128 rented machines, and passed in the simulator on as many.
The simulator priced a step at 5.5 µs, where those machines took about 60. All its machines were alike, no host stole their time,
and pieces, consensus and the kernel's network stack were free. `--machines` now has all of these, with the figures in `internal/lab/sim/rented.go`.
