package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/internal/world/engine/validator"
	"github.com/tidewater-chain/tidewater/set"
)

// The rated network's backlog is too large for one machine. So here a small one stands for it, and these are what it would cost.
const (
	// perListed is a tick's time for each segment in a builder's will. Each stands for 2,500, at 4 µs.
	perListed = 10 * time.Millisecond
	// backlogMessages must be read before the oldest rows come. A loop that is not behind reads them in about 25 s.
	backlogMessages = 2200
	// firstTurns fail, as they do while proposers are catching up.
	firstTurns = 15 * time.Second
)

// A returning machine is a real builder that pays those prices. What it strands, reads and votes for is up to the builder and its loop.
type returning struct {
	core.Machine
	oldest set.Tick // the rows up to this one come last
	read   *atomic.Int64
	listed map[set.Name]bool
}

func (r returning) Step(now core.Now, event core.Event) []core.Effect {
	gap := r.read.Load() < backlogMessages
	if e, ok := event.(core.Received); ok {
		r.read.Add(1)
		time.Sleep(perMessage)
		if answer, ok := e.Message.(*wire.Segments); ok && gap {
			answer.Segments = slices.DeleteFunc(answer.Segments, func(s *set.Segment) bool { return s.Name().Tick <= r.oldest })
		}
	}
	before := r.Status().Ticks
	effects := r.Machine.Step(now, event)
	for _, effect := range effects {
		switch e := effect.(type) {
		case bequest.Offer:
			for _, a := range e.Assets {
				r.listed[a.Name()] = true
			}
		case core.Send:
			if want, ok := e.Message.(*wire.Want); ok && gap {
				want.Rows = slices.DeleteFunc(want.Rows, func(row wire.Cells) bool { return row.Tick <= r.oldest })
			}
		}
	}
	if r.Status().Ticks > before && gap {
		time.Sleep(time.Duration(len(r.listed)) * perListed)
	}
	return effects
}

type returningApp struct {
	ladenApp
	votesFrom time.Time
}

func (a returningApp) Vet(ctx context.Context, p chain.Proposal) error {
	if time.Now().Before(a.votesFrom) {
		return errors.New("one of the first turns")
	}
	return a.ladenApp.Vet(ctx, p)
}

// Bug 2120. A gap stranded the backlog behind it, that filled the ticks, the ticks left the peers unread, and so the gap stayed. The votes waited for that loop too.
func TestTheChainResumesWhenBuildersReturnToABacklogWithAGap(t *testing.T) {
	const relays, builders, away, haltTicks = 4, 4, 2, 40
	full := fullBlock(fixture.NewChain(relays, builders, time.Second))
	w := networkOf(t, fixture.NewChain(relays, builders, time.Second))
	unlogged := func(o *Options) { o.Log = slog.New(slog.DiscardHandler) }
	nodes, stops, disks := make([]*client.Node, relays+builders), make([]func(), relays+builders), make([]vfs.FS, relays+builders)
	for n := range nodes {
		disks[n] = vfs.NewMem()
		nodes[n], stops[n] = w.start(n, disks[n], unlogged)
	}
	sound := nodes[len(nodes)-1]
	w.awaitHeight(sound, 3)
	for _, stop := range stops[relays:][:away] {
		stop()
	}
	oldest, nonce := w.Genesis.Tick().At(fixture.Must(sound.Status(t.Context())).Time)+4, 0
	var clients sync.WaitGroup
	for range haltTicks {
		for _, relay := range nodes[:relays] {
			nonce++
			body := w.liveBody(nonce)
			clients.Go(func() {
				if _, err := relay.Submit(t.Context(), body, w.Part(body).Proof); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(set.DefaultTick)
	}
	clients.Wait()

	back, read := time.Now(), make([]atomic.Int64, away)
	for i := range away {
		w.start(relays+i, disks[relays+i], unlogged, func(o *Options) {
			o.Machine = func(m core.Machine, _ core.Config) core.Machine {
				return returning{m, oldest, &read[i], map[set.Name]bool{}}
			}
			o.App = func(app chain.App) chain.App {
				return returningApp{ladenApp{app.(*validator.Validator), full}, back.Add(firstTurns)}
			}
		})
	}
	for time.Since(back) < 45*time.Second && fixture.Must(sound.Status(t.Context())).Items > 0 {
		time.Sleep(time.Second)
	}
	pending, first, second := fixture.Must(sound.Status(t.Context())).Items, read[0].Load(), read[1].Load()
	if t.Logf("after %v, %d of %d items wait; the two have read %d and %d messages", time.Since(back), pending, nonce, first, second); pending > 0 {
		t.Error("the chain has not taken the backlog")
	}
	for i := range read {
		read[i].Store(backlogMessages) // so that they can stop
	}
}
