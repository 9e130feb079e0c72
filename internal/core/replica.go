package core

import (
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A builder's disk.
type (
	// Replica is an effect: sync some segments with the proof that they are under, and forget
	// the replicas with Seq <= Through even if that fails. ReplicaSynced follows. One with no segments has no proof.
	Replica struct {
		Seq, Through uint64         // Seq rises, across restarts too, while the disk has any
		proof.Input                 // with the segments' rows open
		Segments     []*set.Segment // whole
	}
	// ReplicaSynced is an event.
	ReplicaSynced struct {
		Seq uint64
		Err error
	}
)

// ReplicaLog is the replicas on a builder's disk, which are too many to hold in memory.
type ReplicaLog interface {
	// Last is the highest Seq that the disk had when the builder started, or 0.
	Last() uint64
	// Read returns the next few replicas whose Seq is above after, in order, or none if there are no more.
	// It passes over damage. Each has its segments under its statement, but no proof has been verified. It is called in tasks.
	Read(after uint64) ([]Replica, error)
}
