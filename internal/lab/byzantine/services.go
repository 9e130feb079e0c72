package byzantine

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	consensusService = "chain-consensus"
	witnessService   = "chain-witness"
	segmentsService  = "chain-segments"
	batchService     = "chain-batch"
	noticeService    = "chain-notice"
	requestService   = "roster-request"

	// pesterPause is between calls on each builder. The attacker shares the lab's cores with its victims.
	pesterPause = 100 * time.Millisecond
)

// Services wraps the builder's connections with the others.
func (b *Builder) Services(honest backbone.Host) backbone.Host {
	calls := backbone.New(b.Genesis, b.Self, honest)
	for _, victim := range calls.Others() {
		go b.pester(calls, victim)
	}
	return host{honest, b}
}

type host struct {
	backbone.Host
	*Builder
}

func (h host) Open(ctx context.Context, peer genesis.Node, service string) (net.Conn, error) {
	c, err := h.Host.Open(ctx, peer, service)
	if err == nil && service == consensusService {
		c = h.intercept(peer, c)
	}
	return c, err
}

func (h host) Handle(service string, honest func(genesis.Node, net.Conn)) {
	h.Host.Handle(service, func(peer genesis.Node, c net.Conn) {
		switch way := rand.IntN(len(answers) + 1); {
		case service == consensusService:
			honest(peer, h.intercept(peer, c))
		case service == witnessService && h.has(stonewalls):
			_ = c.Close()
		case h.has(misleads) && way < len(answers):
			defer c.Close()
			if request, err := readRequest(c); err == nil {
				answers[way](h.Builder, c, service, request)
			}
		default:
			honest(peer, c)
		}
	})
}

func readRequest(c net.Conn) ([]byte, error) {
	var header [5]byte
	if _, err := io.ReadFull(c, header[:]); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(c, int64(binary.BigEndian.Uint32(header[1:]))))
}

func header(size int) []byte { return binary.BigEndian.AppendUint32([]byte{0}, uint32(size)) }

func reply(c net.Conn, payload []byte) {
	_, _ = c.Write(append(header(len(payload)), payload...))
	_, _ = io.Copy(io.Discard, c) // until the caller hangs up
}

// answers are the ways to be of no use to a caller. Their errors only mean that it has given up.
var answers = []func(b *Builder, c net.Conn, service string, request []byte){
	func(_ *Builder, c net.Conn, _ string, _ []byte) { reply(c, nil) }, // says that it lacks the thing
	func(_ *Builder, c net.Conn, _ string, _ []byte) { _, _ = io.Copy(io.Discard, c) },
	func(_ *Builder, c net.Conn, _ string, request []byte) { reply(c, request) },
	func(b *Builder, c net.Conn, _ string, _ []byte) { // never quite stalls
		for _, err := c.Write(header(8 << 10)); err == nil && wait.For(b.life, time.Second); {
			_, err = c.Write([]byte{0})
		}
	},
	func(b *Builder, c net.Conn, service string, request []byte) { reply(c, b.lie(service, request)) },
}

// lie answers with a false notice, of the height that was asked for or of any other.
func (b *Builder) lie(service string, request []byte) []byte {
	if service == noticeService {
		height, _ := binary.Uvarint(request)
		return b.Counterfeit(height, false)
	}
	tip, _, _ := b.blocks()
	testimony, _ := json.Marshal(map[string]any{"Tip": b.Counterfeit(rand.Uint64N(2*tip.Height()+2), false)})
	return testimony
}

// pester asks a builder for the largest things that it has, and takes only some of the answers.
func (b *Builder) pester(calls *backbone.Backbone, victim int) {
	for wait.For(b.life, pesterPause) {
		tip, vetted, _ := b.blocks()
		if !b.has(pesters) || tip == nil || vetted == nil {
			continue
		}
		service, request := costly(tip, vetted)
		go func() {
			if rand.IntN(4) > 0 {
				_, _ = calls.Call(b.life, victim, service, request, 0) // it hangs up at the reply's length
			} else if c, err := calls.Open(b.life, victim, service); err == nil {
				_, _ = c.Write(append(header(len(request)), request...))
				wait.For(b.life, 4*time.Second)
				_ = c.Close()
			}
		}()
	}
}

func costly(tip *chain.Notice, proposal *chain.Block) (service string, request []byte) {
	switch rand.IntN(5) {
	case 0:
		return batchService, tip.Head.Append(nil)
	case 1:
		return noticeService, binary.AppendUvarint(nil, 1+rand.Uint64N(tip.Height()))
	case 2:
		return witnessService, make([]byte, 8)
	case 3:
		return requestService, tip.Commit
	}
	head := proposal.Head.Hash()
	w, last := codec.AppendTo(head[:]), set.Tick(0)
	w.Count(proposal.Settlement.Len())
	for name := range proposal.Settlement.Names() {
		w.Name(name, &last)
	}
	return segmentsService, w.Buffer()
}
