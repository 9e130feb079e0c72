package validator

import (
	"encoding/binary"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// rebuildAll has builder 0 bring back from pieces all that is below the tip, and returns how long that took.
func (r *ruin) rebuildAll(t *testing.T) time.Duration {
	r.group(r.chain[1:]...)
	r.store(t, r.chain[tipHeight])
	r.restart()
	r.v.applied = tipHeight
	began := time.Now()
	if err := r.v.backfill(t.Context()); err != nil || len(r.v.Batches.Heights()) != tipHeight {
		t.Errorf("it has %v: %v", r.v.Batches.Heights(), err)
	}
	took := time.Since(began)
	time.Sleep(2 * holdOut) // for the others to notice
	return took
}

// New pieces push the old ones out, so a builder that is slower than the chain loses batches for good.
func TestPiecesDoNotWaitForABuilderThatIsNotThere(t *testing.T) {
	for name, leave := range map[string]func(*ruin){
		"its seat is vacant": func(r *ruin) {
			r.Genesis.Builders[3] = genesis.Member{}
			r.v.Roster = fixture.Must(store.OpenRoster(vfs.NewMem(), "/", roster.New(r.Genesis), r.commits, nil))
			r.silence(5)
		},
		"it is dead": func(r *ruin) { r.silence(5) },
		"it hangs": func(r *ruin) {
			for service := range r.services[5] {
				r.services[5][service] = func(genesis.Node, net.Conn) {}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				usual, r := newRuin().rebuildAll(t), newRuin()
				leave(r)
				if took := r.rebuildAll(t); took > usual+answerTime {
					t.Errorf("it took %v, and takes %v when all answer", took, usual)
				}
			})
		})
	}
}

func TestNorDoThoseOfANoticeThatIsSoughtForItsTags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.silence(5)
		r.group(r.chain[1:]...)
		r.store(t, r.chain[tipHeight])
		r.restart()
		began := time.Now()
		if _, err := r.v.seek(t.Context(), tipHeight-1, nil); err != nil {
			t.Error(err)
		}
		took := time.Since(began)
		time.Sleep(2 * holdOut) // for the others to notice
		if took > answerTime {
			t.Errorf("with a builder dead it took %v", took)
		}
	})
}

func TestPiecesDoNotWaitForALiarThatKeepsSending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		usual, r := newRuin().rebuildAll(t), newRuin()
		r.services[5][noticeService] = func(_ genesis.Node, c net.Conn) {
			_, _ = c.Read(make([]byte, 5))
			_, _ = c.Read(make([]byte, 8))
			_, err := c.Write(binary.BigEndian.AppendUint32([]byte{0}, 100*usefulBytes))
			for ; err == nil; time.Sleep(time.Second) {
				_, err = c.Write(make([]byte, usefulBytes))
			}
		}
		took := r.rebuildAll(t)
		if took > usual+tipHeight*answerTime {
			t.Errorf("it took %v, and takes %v when all answer", took, usual)
		}
	})
}

func TestRelaysThatLackABatchShortenNoWaitForIt(t *testing.T) {
	for name, c := range map[string]struct {
		back func(*ruin, *group)
		want error
	}{
		"a builder comes back": {func(r *ruin, _ *group) {
			r.has(3, r.chain[1])
			answer, back := r.services[5][batchService], time.Now().Add(3*answerTime)
			r.services[5][batchService] = func(n genesis.Node, c net.Conn) {
				if time.Now().Before(back) {
					_ = c.Close()
					return
				}
				answer(n, c)
			}
		}, nil},
		"the relays do": {func(r *ruin, g *group) { g.had[1], g.awayUntil = r.chain[1], time.Now().Add(veryLate*answerTime) }, nil},
		"nobody does":   {func(*ruin, *group) {}, ErrLost},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, began := newRuin(), time.Now()
				r.silence(5)
				c.back(r, r.group())
				if _, err := r.v.keep(t.Context(), r.chain[1].Head); !errors.Is(err, c.want) || err != nil && time.Since(began) < veryLate*answerTime {
					t.Errorf("after %v, %v; want %v", time.Since(began), err, c.want)
				}
				time.Sleep(2 * holdOut) // for the others to notice
			})
		})
	}
}
