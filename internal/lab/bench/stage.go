package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/mempool/export"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// The rated network.
	relays, builders = 4000, 40
	// nowhere is the address of the nodes that nobody plays: a port that refuses.
	nowhere = "127.0.0.1:1"
)

// stage is the rated network as one node, the subject, sees it.
type stage struct {
	genesis   *genesis.Genesis
	subject   genesis.Node
	toSubject []route
	world     *world
	verifier  proof.System
	peers     []*peer
	tasks     sync.WaitGroup

	patient bool         // as Config.Safety says
	exports bool         // builders like the subject make them
	imports atomic.Int64 // how many of the subject's have been checked, by all its peers
}

func keyOf(n genesis.Node) genesis.Key { return sha256.Sum256(fmt.Append(nil, "bench/", n)) }

func newGenesis(cfg Config) *genesis.Genesis {
	g := &genesis.Genesis{Name: "bench", Seed: 1, Prover: cfg.Prover, RatedItemsPerS: cfg.Rate, Shards: cfg.Shards, FanIn: cfg.FanIn}
	for n := range relays {
		g.Relays = append(g.Relays, keyOf(n).Relay(nowhere))
	}
	for n := range builders {
		g.Builders = append(g.Builders, keyOf(relays+n).Builder(nowhere))
	}
	return g
}

// chooseSubject returns the first builder, or else the last relay with the usual
// links: eight relays and one builder.
func chooseSubject(r *routes, builder bool) genesis.Node {
	if builder {
		return relays
	}
	n := relays - 1
	for len(r.peers[n]) != 9 || r.peers[n][7] >= relays || r.peers[n][8] < relays {
		n--
	}
	return n
}

// newStage makes the world, and has the subject's peers listen. Call close afterwards.
func newStage(cfg Config, subjectAddress string) (*stage, error) {
	g := newGenesis(cfg)
	prover, err := proof.NewStandIn(g)
	if err != nil {
		return nil, err
	}
	r := newRoutes(g)
	s := &stage{genesis: g, subject: chooseSubject(r, cfg.Builder), verifier: prover.Unmetered(), patient: cfg.Safety}
	s.exports = cfg.Builder && export.Pays(g, prover.Profile(), len(r.inputs[s.subject]), cmp.Or(cfg.Cores, runtime.GOMAXPROCS(0)))
	s.toSubject = r.to(s.subject)
	s.world = newWorld(r, s.subject, s.lifetime(cfg))
	g.Member(s.subject).Address = subjectAddress
	for _, n := range r.peers[s.subject] {
		if err := s.addPeer(r, n); err != nil {
			return nil, errors.Join(err, s.close())
		}
	}
	return s, nil
}

// lifetime is what makes the subject hold the asked number of items, which
// spend part of their lives on the way to it.
func (s *stage) lifetime(cfg Config) time.Duration {
	held := time.Duration(cfg.Pending) * time.Second / time.Duration(cfg.Rate)
	if cfg.Builder {
		// There must be a whole batch of items that are neither very young nor about to expire.
		return held + longestRoute + sealMargin + set.DefaultTick
	}
	var onTheWay time.Duration
	for _, r := range s.toSubject { // those of other shards are zero
		onTheWay += r.took / time.Duration(s.genesis.ShardSize(s.genesis.Seat(s.subject).Shard))
	}
	return held + onTheWay
}

func (s *stage) addPeer(r *routes, n genesis.Node) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	s.genesis.Member(n).Address = listener.Addr().String()
	host, err := p2p.Start(p2p.Config{
		Genesis: s.genesis, Self: n, Key: keyOf(n), Listener: listener, Dial: p2p.DialTCP, Unspaced: func() bool { return true },
		Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	p := &peer{
		stage: s, self: n, host: host, routes: r.to(n), dials: !s.subjectDials(n), subscribes: slices.Contains(r.inputs[n], s.subject),
		feeds: slices.Sorted(slices.Values(r.inputs[n])), vouchersBy: r.vouchersBy(n),
		view: &view{stage: s, rows: make(map[set.RowID]viewRow)},
	}
	p.sender, s.peers = p.newSender(), append(s.peers, p)
	return nil
}

func (s *stage) subjectDials(n genesis.Node) bool {
	for _, lane := range overlay.NewLayout(s.genesis).Lanes(s.subject) {
		for step := range lane.Want {
			if lane.Candidate(step) == n {
				return true
			}
		}
	}
	return false
}

// play starts the world and the peers. They stop when ctx ends, and call fail
// if the subject does something wrong.
func (s *stage) play(ctx context.Context, fail func(error)) {
	s.tasks.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(set.DefaultTick / 4) {
			s.world.advance(now())
		}
	})
	for _, p := range s.peers {
		s.tasks.Go(func() {
			if err := p.run(ctx); err != nil {
				fail(err)
			}
		})
	}
}

// proofsComplete reports whether every subscriber has a recent proof from the subject
// that covers all it should.
func (s *stage) proofsComplete() bool {
	for _, p := range s.peers {
		if p.subscribes && now().Sub(item.Time(p.view.coveredAt.Load())) > set.DefaultTick+grace {
			return false
		}
	}
	return true
}

// close is for after play's context has ended.
func (s *stage) close() (err error) {
	s.tasks.Wait()
	for _, p := range s.peers {
		err = errors.Join(err, p.host.Close())
	}
	return err
}
