//go:build sweeps && !realtime

package node

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

func joining(nodes ...*client.Node) func(*Options) {
	return func(o *Options) { o.Join = urlsOf(nodes...) }
}

// statusIfUp is empty for a node that waits to be admitted, and so does not answer.
func (w *network) statusIfUp(node *client.Node) client.Status {
	ctx, cancel := context.WithTimeout(w.t.Context(), time.Second)
	defer cancel()
	s, _ := node.Status(ctx)
	return s
}

// getsPast reports whether a later batch is final at a node within some time.
func (w *network) getsPast(node *client.Node, height uint64, d time.Duration) bool {
	return happensWithin(d, func() bool {
		s := w.statusIfUp(node)
		return s.Chain != nil && witnessedBy(s) > height
	})
}

// One relay of two gets a new key, so the amendment is not final until that key has witnessed it.
func TestANewKeyJoinsThroughAFollower(t *testing.T) {
	w := networkOf(t, fixture.NewChain(2, 1, time.Second).With(fixture.NoExitQueue))
	first, _ := w.start(0, vfs.NewMem())
	second, stop := w.start(1, vfs.NewMem())
	builder, _ := w.start(theBuilder, vfs.NewMem())
	w.awaitLaunch(first, second, builder)
	follower, _ := w.startFollower(vfs.NewMem(), from(builder))
	w.awaitSynced(follower)
	stop()
	q := w.Request(roster.New(w.Genesis), 1, fixture.Key(100).Relay("new:1"), fixture.Key(theBuilder))
	w.eventually("the request", func(ctx context.Context) error { return builder.RequestChange(ctx, fixture.Must(json.Marshal(q))) })
	amended := w.awaitStatus("the amendment", builder, func(s client.Status) bool { return s.Roster == 1 }).Height
	w.start(1, w.wipe(1), rekeyed, joining(follower))
	if !w.getsPast(builder, amended, 45*time.Second) {
		t.Error("the new key waits for a final amendment, and that waits for the new key")
	}
}

// renewAtBuilders plays the guide's cure once, and reports whether the chain goes on.
func (l *launching) renewAtBuilders(settings func(n int) func(*Options)) bool {
	time.Sleep(10 * time.Second)
	var word chain.Checkpoint
	var top uint64
	for n, node := range l.apis {
		if s := l.statusIfUp(node); s.Chain != nil && (n == 0 || s.Height > top) {
			word, top = renew(s), s.Height
		}
	}
	for n := launchRelays; n < len(l.apis); n++ {
		l.restart(n, settings(n), func(o *Options) { o.Checkpoint = word })
	}
	return l.getsPast(l.apis[launchRelays], max(top, word.Height), 30*time.Second)
}

func TestARenewedCheckpointEndsTheLossOfEveryDiskAfterKeysHaveChanged(t *testing.T) {
	l := &launching{network: networkOf(t, fixture.NewChain(launchRelays, 4, time.Second).With(fixture.NoExitQueue))}
	keys := []genesis.Key{fixture.Key(0), fixture.Key(1), fixture.Key(2), fixture.Key(3), fixture.Key(4), fixture.Key(5)}
	settings := func(n int) func(*Options) {
		return func(o *Options) {
			if o.Key = keys[n]; n > 0 {
				o.Join = urlsOf(l.apis[0])
			}
		}
	}
	l.restartAll()
	l.launch(0, 1, 2, 3)
	l.awaitLaunch(l.apis[:]...)
	for number, seat := range []int{4, 5} {
		keys[seat] = fixture.Key(100 + seat)
		q := &roster.Request{Network: l.ID, Since: uint32(number), Changes: []roster.Change{{Node: seat, Member: keys[seat].Builder(fmt.Sprint("new:", seat))}}}
		for _, signer := range []genesis.Key{keys[2], keys[3], fixture.Key(seat)} {
			q.Sign(signer.Signer())
		}
		q.Accept(keys[seat])
		l.eventually("the request", func(ctx context.Context) error { return l.apis[2].RequestChange(ctx, fixture.Must(json.Marshal(q))) })
		amended := l.awaitStatus("the amendment", l.apis[0], func(s client.Status) bool { return int(s.Roster) > number }).Height
		l.awaitFile(l.apis[2], amended+3)
		l.restart(seat, settings(seat))
		l.awaitFile(l.apis[seat], amended+6)
	}

	l.loseAll()
	for n := range l.apis {
		l.restart(n, settings(n))
	}
	knownbug.Expect(t, 2172, !l.renewAtBuilders(settings), "every member runs with its present key, and the chain stands")
}

func TestARenewedCheckpointEndsARestoreWhereMembersJoinThroughAFollower(t *testing.T) {
	l, backups := newLaunch(t), t.TempDir()
	backup := func(n int) string { return filepath.Join(backups, fmt.Sprint(n)) }
	l.launch(0, 1, 2, 3)
	l.awaitLaunch(l.apis[:]...)
	for n, stop := range l.stops {
		stop()
		fixture.Must(0, os.CopyFS(backup(n), os.DirFS(l.folder(n))))
	}
	l.restartAll()
	follower, _ := l.startFollower(vfs.NewMem(), from(l.apis[launchRelays]))
	l.awaitFile(follower, l.awaitHeight(l.apis[0], 1)+10)
	for _, stop := range l.stops {
		stop()
	}
	for n := range l.stops {
		fixture.Must(0, rollBack(l.folder(n), backup(n)))
		fixture.Must(0, os.RemoveAll(filepath.Join(l.folder(n), "tip")))
		fixture.Must(0, os.RemoveAll(filepath.Join(l.folder(n), "chain", "signed")))
	}
	settings := func(int) func(*Options) { return joining(follower) }
	l.restartAll(settings(0))
	knownbug.Expect(t, 2173, !l.renewAtBuilders(settings), "the word names the follower's batch, which no member can reach")
}
