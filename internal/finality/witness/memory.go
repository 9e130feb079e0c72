package witness

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
)

// That every node has answered shows only that no node has a later batch. If all of them may have forgotten one, clients may still have it as final.
//
// Invariant: a builder that knows that it has lost a part of the past ends its survey only on the word of nodes that have not, or of its operator.

// Memory is what a builder's own disk is worth.
type Memory int

const (
	// Intact is a disk that shows no loss, or one for which the operator has vouched.
	Intact Memory = iota
	// Launching has no record of votes, and its operator has said that the chain has yet to begin.
	Launching
	// Wiped has no record of votes, and no such word.
	Wiped
	// Copied is a copy of a folder, of any age.
	Copied
)

// NoteMemory says what a builder's disk is worth, until the chain has gone on since its start.
func (t *Tally) NoteMemory(m Memory) { t.memory = m }

// unvouched says why the answers of all the nodes do not end a survey, or returns "". So many jurors have answered, and are not blank.
func (t *Tally) unvouched(jurors int) string {
	tip := t.chain.Tip().Height()
	if t.surveyEnded || t.memory == Intact || t.memory == Launching && tip == 0 {
		return ""
	}
	builders := 0
	for _, a := range t.assents {
		if a.surveyed {
			builders++
		}
	}
	// Fewer may all have been away, or cut off, while the others made a batch final.
	if jurors >= inEveryQuorum(len(t.latest.relays)) || builders > len(t.builders())-t.quorumOfBuilders() {
		return ""
	}
	loss, launch := "its folder has no record of votes", ""
	if t.memory == Copied {
		loss = "its folder is a copy"
	} else if tip == 0 {
		launch = "if the network has never launched, run `tidewater launch` on each builder's folder; otherwise "
	}
	return fmt.Sprintf("%s, and too few nodes have their own disks to rule out a final batch above %d; %sstart a node that has the later batches, "+
		"or if there are none, restart the builders with the --checkpoint that `tidewater checkpoint --renew` now prints", loss, tip, launch)
}

// Life is the random number by which this start of the node is known.
func (t *Tally) Life() uint64 { return t.life }

// Starts returns the life of the latest start of each builder that this node has heard of. An operator's word names them.
func (t *Tally) Starts() []uint64 {
	lives := map[genesis.Node]uint64{}
	if maps.Copy(lives, t.rumours.lives); !t.g.IsRelay(t.self) {
		lives[t.self] = t.life
	}
	return slices.Sorted(maps.Values(lives))
}
