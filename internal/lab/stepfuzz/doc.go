// Package stepfuzz runs real relays and builders among hostile ones, which send true proofs of odd sets and
// altered messages. Tasks end late and out of order, and nodes stall, restart and lose their disks.
// It fails on a panic, on an honest message that a peer can't decode, and when one honest node bans another.
package stepfuzz
