package node

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// rekeyRelay stops the only relay, and has its seat given to a new key. It returns the builder's status then.
func (f *followed) rekeyRelay() client.Status {
	f.stopRelay()
	q := f.Request(roster.New(f.Genesis), 0, fixture.Key(100).Relay("new:1"), fixture.Key(0))
	f.eventually("the request", func(ctx context.Context) error { return f.builder.RequestChange(ctx, fixture.Must(json.Marshal(q))) })
	return f.awaitStatus("the amendment", f.builder, func(s client.Status) bool { return s.Roster == 1 })
}

// The amendment can't be final without the new key, which hears of it only from the follower.
func TestTheOnlyRelaysNewKeyJoinsThroughAFollower(t *testing.T) {
	f := newFollowed(t)
	follower, _ := f.startFollower(vfs.NewMem(), from(f.builder))
	f.awaitSynced(follower)
	granted := f.rekeyRelay()
	f.eventually("word of it", func(ctx context.Context) error {
		if history, err := follower.DecidedHistory(ctx, 0); err != nil || len(history) != 1 || string(history[0]) != string(fixture.Must(f.builder.History(ctx, 0))[0]) {
			return fmt.Errorf("it passes on %d amendments: %v", len(history), err)
		}
		return nil
	})
	if s := fixture.Must(follower.Status(t.Context())); s.Roster != 0 {
		t.Error("the follower believes an amendment that is not final")
	}
	f.start(0, vfs.Default, rekeyed, func(o *Options) { o.Join = urlsOf(follower) })
	f.awaitFile(follower, granted.Height+1)
}

func TestANewKeyJoinsThroughANodeThatKnowsNoDecidedParameter(t *testing.T) {
	f := newFollowed(t)
	older := newLiar(t, f.builder)
	older.lie.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("decided") {
			problem(400, "bad_request")(w, r)
		}
		return r.URL.Query().Has("decided")
	}))
	granted := f.rekeyRelay()
	f.start(0, vfs.Default, rekeyed, func(o *Options) { o.Join = urlsOf(older.Node) })
	f.awaitFile(f.builder, granted.Height+1)
}
