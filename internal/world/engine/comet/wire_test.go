//go:build !realtime

package comet

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	cmtp2p "github.com/cometbft/cometbft/proto/tendermint/p2p"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/tap"
	"github.com/tidewater-chain/tidewater/proof"
)

// A wired council has its consensus streams on lines of 1 Gbit/s, with a round trip for each pair. It counts their bytes, and times each block.
type wired struct {
	*council
	trips [][]time.Duration

	lock     sync.Mutex
	drops    func(from, to int, channel byte) bool
	free     []time.Time // by builder: when its line will have sent all that it has
	in, out  []int
	seconds  map[flow]int // the same, for each second
	proposed map[uint64]time.Time
	rounds   map[uint64]int // the latest in which any builder checked a block
	took     []time.Duration
	decided  []int // by builder, in bytes
}

// A flow is one builder's bytes in one direction and second.
type flow struct {
	builder int
	out     bool
	second  int64
}

const byteTime = 8 * time.Nanosecond

// newWired makes blocks large by their proofs.
func newWired(t *testing.T, builders, proofBytes int, leastTrip, mostTrip time.Duration) *wired {
	c := newCouncil(t, builders)
	c.Genesis.BlockIntervalMs, c.Genesis.MaxProofBytes = 1000, proofBytes
	c.ID, c.verifier = c.Genesis.Network(), fixture.Must(NewVerifier(c.Genesis))
	c.Prover = fixture.Must(proof.NewStandIn(c.Genesis)).Unmetered()
	w := &wired{
		council: c, trips: make([][]time.Duration, builders), free: make([]time.Time, builders),
		drops: func(int, int, byte) bool { return false }, proposed: map[uint64]time.Time{}, rounds: map[uint64]int{},
	}
	w.recount()
	draws := rand.New(rand.NewPCG(1, 2))
	for i, s := range c.seats {
		for range i {
			w.trips[i] = append(w.trips[i], leastTrip+time.Duration(draws.Int64N(int64(mostTrip-leastTrip)+1)))
		}
		s.wrap = func(app chain.App) chain.App { return timedApp{app, w, i, c.Genesis} }
		s.tune = func(e *Engine) {
			e.Backbone.HandleStreams(consensusService, func(from int, stream net.Conn) {
				near, far := net.Pipe()
				go w.carry(from, i, stream, near)
				go w.carry(i, from, near, stream)
				if s := e.latest.Load(); s != nil {
					s.accept(from, far)
				}
				_ = far.Close()
			})
		}
	}
	c.start()
	c.advance(2, c.seats...)
	return w
}

func (w *wired) recount() {
	w.lock.Lock()
	defer w.lock.Unlock()
	w.seconds = map[flow]int{}
	w.in, w.out, w.decided, w.took = make([]int, len(w.seats)), make([]int, len(w.seats)), make([]int, len(w.seats)), nil
}

// drop has the lines lose some packets silently. A ping or a pong has the channel 0.
func (w *wired) drop(which func(from, to int, channel byte) bool) {
	w.lock.Lock()
	defer w.lock.Unlock()
	w.drops = which
}

func (w *wired) carry(from, to int, source, sink net.Conn) {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	onTheWay := make(chan packet, 1<<10)
	defer close(onTheWay)
	go func() {
		defer sink.Close()
		for p := range onTheWay {
			time.Sleep(time.Until(p.due))
			_, _ = sink.Write(p.bytes) // its reader sees that it is closed
		}
	}()
	for r, amid := bufio.NewReader(source), map[byte]bool{}; ; {
		size, err := binary.ReadUvarint(r)
		encoded := make([]byte, size)
		if _, short := io.ReadFull(r, encoded); err != nil || short != nil {
			return
		}
		var p cmtp2p.Packet
		_ = p.Unmarshal(encoded) // it is an engine's
		channel := byte(p.GetPacketMsg().GetChannelID())
		w.lock.Lock()
		dropped, begun := amid[channel] // a message goes whole or not at all
		if !begun {
			dropped = w.drops(from, to, channel)
		}
		if amid[channel] = dropped; channel == 0 || p.GetPacketMsg().GetEOF() {
			delete(amid, channel)
		}
		if now := time.Now(); w.free[from].Before(now) {
			w.free[from] = now
		}
		w.free[from] = w.free[from].Add(time.Duration(size) * byteTime)
		due := w.free[from].Add(w.trips[max(from, to)][min(from, to)] / 2)
		w.out[from] += int(size)
		w.in[to] += int(size)
		w.seconds[flow{from, true, time.Now().Unix()}] += int(size)
		w.seconds[flow{to, false, time.Now().Unix()}] += int(size)
		w.lock.Unlock()
		if !dropped {
			onTheWay <- packet{append(binary.AppendUvarint(nil, size), encoded...), due}
		}
	}
}

type timedApp struct {
	chain.App
	w       *wired
	builder int
	genesis *genesis.Genesis
}

func (a timedApp) Propose(ctx context.Context, lead time.Duration) (*chain.Block, error) {
	block, err := a.App.Propose(ctx, lead)
	a.w.lock.Lock()
	defer a.w.lock.Unlock()
	if err == nil {
		a.w.proposed[block.Head.Height] = time.Now()
	}
	return block, err
}

func (a timedApp) Vet(ctx context.Context, p chain.Proposal) error {
	a.w.lock.Lock()
	a.w.rounds[p.Head.Height] = max(a.w.rounds[p.Head.Height], p.Round)
	a.w.lock.Unlock()
	return a.App.Vet(ctx, p)
}

func (a timedApp) Finalize(n *chain.Notice) error {
	a.w.lock.Lock()
	a.w.took = append(a.w.took, time.Since(a.w.proposed[n.Height()]))
	a.w.decided[a.builder] += tap.DecidedBytes(a.genesis, n)
	a.w.lock.Unlock()
	return a.App.Finalize(n)
}

// play decides some blocks, and fails the test if a round was lost whose proposer is one of the sound builders.
// It returns the most copies of them that a sound builder sent or took in, and the median time from a proposal to a builder's decision.
func (w *wired) play(blocks uint64, sound []*seat) (copies float64, median time.Duration) {
	w.t.Helper()
	w.advance(1, sound...)
	w.recount()
	first := sound[0].height() + 1
	w.advance(blocks, sound...)
	w.lock.Lock()
	defer w.lock.Unlock()
	for height := first; height < first+blocks; height++ {
		for round, builder := range chain.Turns(sound[0].roster.Current(), height)[:min(w.rounds[height], len(w.seats))] {
			if slices.Contains(sound, w.seats[builder]) {
				w.t.Errorf("builder %d lost round %d of height %d", builder, round, height)
			}
		}
	}
	for _, s := range sound {
		copies = max(copies, float64(max(w.in[s.index], w.out[s.index]))/float64(w.decided[s.index]))
	}
	slices.Sort(w.took)
	median = w.took[len(w.took)/2]
	w.t.Logf("at most %.1f copies; decided after %v, and at worst %v", copies, median.Round(time.Millisecond), w.took[len(w.took)-1].Round(time.Millisecond))
	return copies, median
}
