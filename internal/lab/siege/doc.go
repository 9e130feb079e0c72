// Package siege is for benchmarks. Each puts one real builder in a made-up network of full size, in which some
// peers do the legal thing that costs it most, and reports its loop's cores, its longest step and its memory:
//
//	go test ./internal/lab/siege -bench Siege -benchtime 60x
//
// That is in 16 shards, and -bench OneMesh has the same attacks in one. An iteration is a tick.
// It takes seconds where a simulated heat takes minutes, but it shows nothing of what
// builders do to each other: the honest ones here follow a script. Steps take no virtual time, proofs always verify,
// and the items' short lives stand in for blocks.
package siege
