package attest_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/attest"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
)

// A panel is relay 0 and the builders 1 to 4, joined by pipes.
type panel struct {
	*fixture.Network
	history  *chaintest.History
	builders [5]*attest.Builder
	relay    *attest.Cache

	mu        sync.Mutex
	trust     chain.Trust
	witnessed [5]uint64
	silent    [5]bool
	calls     [5]int // that each has taken
	handlers  [5]map[string]func(genesis.Node, net.Conn)
}

type host struct {
	*panel
	self genesis.Node
}

func (h host) Handle(service string, handler func(genesis.Node, net.Conn)) {
	h.change(func() { h.handlers[h.self][service] = handler })
}

func (h host) Open(ctx context.Context, peer genesis.Node, service string) (net.Conn, error) {
	h.mu.Lock()
	h.calls[peer]++
	handler, silent := h.handlers[peer][service], h.silent[peer]
	if h.mu.Unlock(); silent {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	near, far := net.Pipe()
	go handler(h.self, far)
	return near, nil
}

func (p *panel) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

func (p *panel) currentTrust() (t chain.Trust) {
	p.change(func() { t = p.trust })
	return t
}

func play(t *testing.T, blocks uint64, story func(*testing.T, *panel)) {
	synctest.Test(t, func(t *testing.T) {
		p := &panel{Network: fixture.NewChain(1, 4, time.Second)}
		p.history = chaintest.NewHistory(p.Genesis, fixture.Now, func(_ *roster.Roster, b *chain.Block) *chain.Notice { return &chain.Notice{Head: b.Head} })
		for range blocks {
			p.history.Add()
		}
		p.trust = p.history.Trust
		for n := 1; n <= 4; n++ {
			p.witnessed[n] = blocks
			p.seat(n, fixture.Key(n))
		}
		p.relay = attest.NewRelay(p.Genesis, p.ID, backbone.New(p.Genesis, 0, host{p, 0}), p.currentTrust, func(context.Context) []int { return []int{0, 1} })
		story(t, p)
		time.Sleep(time.Minute) // for the calls that nobody waits for
	})
}

func (p *panel) seat(n genesis.Node, key genesis.Key) {
	p.change(func() { p.handlers[n] = map[string]func(genesis.Node, net.Conn){} })
	witnessed := func() (height uint64) {
		p.change(func() { height = p.witnessed[n] })
		return height
	}
	p.builders[n] = attest.NewBuilder(attest.Config{
		Genesis: p.Genesis, Network: p.ID, Key: key, Backbone: backbone.New(p.Genesis, n, host{p, n}), Trust: p.currentTrust, Witnessed: witnessed,
		FinalHead: func(height uint64) (chain.Head, error) {
			if height == 0 || height > witnessed() {
				return chain.Head{}, errors.New("it is not witnessed")
			}
			return p.history.Notices[height].Head, nil
		},
	})
	host{p, n}.Handle(attest.RelayService, p.builders[n].AnswerRelay)
}

// gives reports whether a node has a quorum's attestation of a height. It must give no other.
func (p *panel) gives(t *testing.T, c *attest.Cache, from byte, height uint64) bool {
	a, err := c.Get(t.Context(), fair.SourceOf([]byte{from, 0, 0, 1}), height)
	if err == nil && (a.Check(p.history.Notices[height].Head) != nil || p.currentTrust().CheckAttestation(a, p.ID) != nil) {
		t.Errorf("a false attestation of batch %d", height)
	}
	return err == nil
}

func TestABatchIsAttestedOnlyOnceAQuorumTakeItAsWitnessed(t *testing.T) {
	play(t, 5, func(t *testing.T, p *panel) {
		p.change(func() { p.witnessed[3], p.witnessed[4] = 4, 4 })
		if p.gives(t, p.builders[1].Cache, 1, 5) || p.gives(t, p.relay, 1, 5) || !p.gives(t, p.builders[1].Cache, 1, 4) {
			t.Fatal("two of four take batch 5 as witnessed, and all take batch 4")
		}
		time.Sleep(time.Minute)
		time.AfterFunc(time.Second, func() { p.change(func() { p.witnessed[3] = 5 }) })
		if !p.gives(t, p.relay, 1, 5) {
			t.Error("a third heard a second later, and there is no attestation")
		}
	})
}

func TestNoOneBuilderSpoilsAnAttestation(t *testing.T) {
	for name, turn := range map[string]func(*panel){
		"false signatures": func(p *panel) { p.seat(1, fixture.Key(100)) },
		"silence":          func(p *panel) { p.change(func() { p.silent[1] = true }) },
		"a false attestation": func(p *panel) {
			alone := chain.Attestation{Heads: []chain.Head{p.history.Notices[3].Head}}
			host{p, 1}.Handle(attest.RelayService, func(_ genesis.Node, c net.Conn) {
				p.builders[1].Backbone.Answer(c, func([]byte) ([]byte, error) { return alone.Bytes(), nil })
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 5, func(t *testing.T, p *panel) {
				turn(p)
				if began := time.Now(); !p.gives(t, p.builders[2].Cache, 1, 3) || time.Since(began) > 0 {
					t.Errorf("another builder has none, or took %v", time.Since(began))
				}
				p.gives(t, p.relay, 1, 3) // a silent builder takes all of this client's patience
				if !p.gives(t, p.relay, 1, 3) {
					t.Error("its relay has none from its other builder, even for a second request")
				}
				if !p.gives(t, p.relay, 1, 5) {
					t.Error("its relay has none of a later batch")
				}
			})
		})
	}
}

func TestAReaderOfTheHistoryCostsARoundOfCallsForEachRun(t *testing.T) {
	play(t, 4*chain.MaxAttested+1, func(t *testing.T, p *panel) {
		for height := range uint64(4 * chain.MaxAttested) {
			if !p.gives(t, p.builders[1].Cache, 1, height+1) {
				t.Fatalf("none of batch %d", height+1)
			}
		}
		if synctest.Wait(); p.calls[2] != 4 {
			t.Errorf("%d calls", p.calls[2])
		}
	})
}

func TestAFloodMakesOneCallATickAndHoldsUpNoOtherClient(t *testing.T) {
	const runs, lasts = 100, 10 * time.Second
	play(t, runs*chain.MaxAttested, func(t *testing.T, p *panel) {
		var flood sync.WaitGroup
		began := time.Now()
		for run := range uint64(runs - 1) {
			flood.Go(func() {
				for ; time.Since(began) < lasts; time.Sleep(time.Second) {
					_, _ = p.builders[1].Get(t.Context(), fair.Source{}, run*chain.MaxAttested+1)
				}
			})
		}
		time.Sleep(lasts / 2)
		if !p.gives(t, p.builders[1].Cache, 2, runs*chain.MaxAttested) {
			t.Error("another client got none")
		}
		flood.Wait()
		p.change(func() {
			if most := 8 + int(time.Since(began)/p.Genesis.Tick().Length()); p.calls[2] > most {
				t.Errorf("%d calls, at most %d", p.calls[2], most)
			}
		})
	})
}

func TestInAHaltClientsGetWhatIsKeptAndSeldomWait(t *testing.T) {
	play(t, 3*chain.MaxAttested, func(t *testing.T, p *panel) {
		builder := p.builders[1].Cache
		p.gives(t, builder, 1, 1)
		p.change(func() { p.silent[3], p.silent[4] = true, true })
		began := time.Now()
		for height := range uint64(3 * chain.MaxAttested) {
			if got := p.gives(t, builder, 1, height+1); got != (height < chain.MaxAttested) {
				t.Fatalf("batch %d: %v", height+1, got)
			}
		}
		if took := time.Since(began); took > 4*time.Second {
			t.Errorf("it took %v", took)
		}
		p.change(func() { p.silent[3] = false })
		if time.Sleep(2 * time.Second); !p.gives(t, builder, 1, 100) {
			t.Error("none after the halt")
		}
	})
}

func TestNewBuildersAttestAnOldBatchAnew(t *testing.T) {
	play(t, 5, func(t *testing.T, p *panel) {
		p.gives(t, p.relay, 1, 1)
		synctest.Wait()
		for n := 3; n <= 4; n++ {
			p.history.Add(roster.Change{Node: n, Member: fixture.Key(100 + n).Builder("new:1")})
			p.seat(n, fixture.Key(100+n))
		}
		p.history.Add()
		p.change(func() { p.trust = p.history.Trust })
		if !p.gives(t, p.relay, 1, 1) {
			t.Error("none")
		}
	})
}
