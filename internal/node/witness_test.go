package node

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// A jury is three relays on real disks, of which two are a quorum, and a builder.
type jury struct {
	*network
	apis  [4]*client.Node
	stops [4]func()
}

const juryBuilder = 3

func newJury(t *testing.T) *jury {
	j := &jury{network: networkOf(t, fixture.NewChain(3, 1, 200*time.Millisecond))}
	j.up(0, 1, 2, juryBuilder)
	j.awaitFile(j.apis[juryBuilder], 1)
	return j
}

func (j *jury) up(nodes ...int) {
	for _, n := range nodes {
		j.apis[n], j.stops[n] = j.start(n, vfs.Default)
	}
}

func (j *jury) down(nodes ...int) {
	for _, n := range nodes {
		j.stops[n]()
	}
}

// awaitTicks lets a node run for long enough to have done what it must not.
func (j *jury) awaitTicks(n int, ticks uint64) client.Status {
	until := j.awaitStatus("its start", j.apis[n], func(s client.Status) bool { return s.Ready }).Ticks + ticks
	return j.awaitStatus("some ticks", j.apis[n], func(s client.Status) bool { return s.Ticks >= until })
}

func TestARelayThatWasAwayCannotVouchThatTheChainHasNothingMore(t *testing.T) {
	j := newJury(t)
	j.down(2)
	final := j.awaitHeight(j.apis[juryBuilder], 0) + 3
	j.awaitFile(j.apis[juryBuilder], final)
	file := fixture.Must(j.apis[juryBuilder].BatchFile(t.Context(), final))
	j.down(juryBuilder, 0, 1)

	j.wipe(juryBuilder)
	j.up(2, juryBuilder)
	if s := j.awaitTicks(juryBuilder, 14); s.Height >= final || s.Chain.NotVoting == "" {
		t.Fatalf("on the word of one relay of three it has gone on to height %d: %+v", s.Height, s.Chain)
	}
	j.up(0)
	j.awaitFile(j.apis[juryBuilder], j.awaitHeight(j.apis[0], final)+2)
	if again, err := j.apis[juryBuilder].BatchFile(t.Context(), final); err == nil && !bytes.Equal(file, again) {
		t.Errorf("batch %d was served as final, and then replaced", final)
	}
}

func TestOneRelayOfThreeWitnessesNothing(t *testing.T) {
	j := newJury(t)
	j.down(1, 2)
	builder := j.apis[juryBuilder]
	unwitnessed := j.awaitHeight(builder, 0) + 1
	j.awaitHeight(j.apis[0], unwitnessed)
	j.awaitTicks(juryBuilder, 8)
	_, err := builder.BatchFile(t.Context(), unwitnessed)
	wantNotReady(t, "a batch that one relay has saved", err)
	for _, n := range []int{0, juryBuilder} {
		var checkpoint chain.Checkpoint
		_ = checkpoint.UnmarshalText([]byte(j.awaitTicks(n, 0).Chain.Checkpoint)) // it may have none
		if checkpoint.Height >= unwitnessed {
			t.Errorf("node %d gives a checkpoint of height %d, which may yet be replaced", n, checkpoint.Height)
		}
	}
	j.up(1)
	j.awaitFile(builder, unwitnessed)
}
