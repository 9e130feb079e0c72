package node

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// stopAfterCheckpoint stops every node once the chain is so far beyond a checkpoint that their disks have it.
func (j *jury) stopAfterCheckpoint() (c chain.Checkpoint) {
	builder := j.apis[juryBuilder]
	s := j.awaitStatus("a checkpoint", builder, func(s client.Status) bool { return witnessedBy(s) > 0 })
	_ = c.UnmarshalText([]byte(s.Chain.Checkpoint))
	for _, node := range j.apis {
		j.awaitStatus("a later one", node, func(s client.Status) bool { return witnessedBy(s) > c.Height+1 })
	}
	j.down(juryBuilder, 0, 1, 2)
	return c
}

// wantWaiting lets the builder and relay 0 run for long enough to begin the chain again.
func (j *jury) wantWaiting(height uint64) {
	j.t.Helper()
	s := j.awaitStatus("some ticks", j.apis[juryBuilder], func(s client.Status) bool { return s.Ticks >= 10 || s.Height > 0 })
	if s.Height > 0 || s.Ready || !strings.Contains(s.Chain.NotVoting, "the chain has reached batch") {
		j.t.Fatalf("it was told of batch %d, and says %+v, %+v", height, s, s.Chain)
	}
	_, err := j.apis[juryBuilder].BatchFile(j.t.Context(), height)
	wantNotReady(j.t, "the batch", err)
	_, err = j.apis[juryBuilder].Batches(j.t.Context(), 0, 0)
	wantNotReady(j.t, "the batches", err)
	for _, n := range []int{juryBuilder, 0} {
		_, err = j.apis[n].Story(j.t.Context(), item.ID{1})
		wantNotReady(j.t, fmt.Sprint("a story at node ", n), err)
	}
}

func (j *jury) remove(n int, paths ...string) {
	for _, path := range paths {
		if err := os.RemoveAll(filepath.Join(j.folder(n), path)); err != nil {
			j.t.Fatal(err)
		}
	}
}

func TestABuilderNeitherVotesNorDeniesBelowItsCheckpoint(t *testing.T) {
	j := newJury(t)
	c := j.stopAfterCheckpoint()
	for _, n := range []int{0, 1, juryBuilder} {
		j.wipe(n)
	}
	j.up(0, 1)
	j.apis[juryBuilder], j.stops[juryBuilder] = j.start(juryBuilder, vfs.Default, func(o *Options) { o.Checkpoint = c })
	j.wantWaiting(c.Height)

	j.up(2) // it has only a notice, which is enough to go on from
	j.vouch()
	j.awaitStatus("its vote", j.apis[juryBuilder], func(s client.Status) bool { return s.Ready && s.Height > c.Height && s.Chain.NotVoting == "" })
}

func TestABuilderWaitsForWhatItsDiskSaysIsWitnessedUntilItsOperatorGivesThatUp(t *testing.T) {
	j := newJury(t)
	c := j.stopAfterCheckpoint()
	for _, entry := range fixture.Must(os.ReadDir(j.folder(juryBuilder))) {
		if entry.Name() != "roster" {
			j.remove(juryBuilder, entry.Name())
		}
	}
	for n := range juryBuilder {
		j.wipe(n)
	}
	j.up(0, 1, 2, juryBuilder)
	j.wantWaiting(c.Height)

	j.down(juryBuilder)
	j.remove(juryBuilder, "roster/witnessed", "roster/checkpoint")
	j.up(juryBuilder)
	j.awaitFile(j.apis[juryBuilder], 1)
}

func TestANodeRemembersACheckpointThatItHasYetToReach(t *testing.T) {
	j := newJury(t)
	c := j.stopAfterCheckpoint()
	for _, n := range []int{0, 1, juryBuilder} {
		j.wipe(n)
		j.apis[n], j.stops[n] = j.start(n, vfs.Default, func(o *Options) { o.Checkpoint = c })
	}
	j.wantWaiting(c.Height)
	j.down(juryBuilder, 0, 1)
	j.up(0, 1, juryBuilder)
	j.wantWaiting(c.Height)

	j.down(juryBuilder, 0, 1)
	for _, n := range []int{0, 1, juryBuilder} { // an older one has stayed in the settings
		j.apis[n], j.stops[n] = j.start(n, vfs.Default, func(o *Options) { o.Checkpoint = chain.Checkpoint{Network: c.Network, AsOf: c.AsOf - 1} })
	}
	j.wantWaiting(c.Height)
}
