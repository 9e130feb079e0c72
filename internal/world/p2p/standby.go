package p2p

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// standbyService is a connection that waits for the node that took it to name a service of the dialler's.
// A relay may be behind NAT. And only a block can mend a wrong address in the roster, which may need calls to the builder that has it.
//
// Invariant: a node that can dial a builder which has work for it can be called by that builder. One that is being called makes no such connection.
const standbyService = "standby"

const (
	// standbyPause spaces out a builder's looks at its address, and the dials that fail.
	standbyPause = time.Second
	// standbyRound is how long it stands by before it tries its address again, and renews connections that may have died.
	standbyRound = 10 * time.Second
)

// standby is what a peer has left with this builder.
type standby struct {
	idle chan net.Conn // the newest, until a call takes it
	last time.Time     // when that came
}

// StandBy has a builder take standby connections, and make its own while its address does not lead to it.
// It then also dials its feeds, which would otherwise dial it: it may not vote until it has heard from them.
func (h *Host) StandBy(feeds func() []genesis.Node) {
	h.HandleRelays(standbyService, h.keepStandby)
	h.tasks.Go(func() {
		proven, key := "", h.handshaker.signer.Public().Hash()
		for wait.For(h.ctx, standbyPause) {
			switch seat := h.handshaker.members.Load().seats[h.cfg.Self]; {
			case seat.MemberKey != key:
			case !h.neverCalled() && (seat.Address == proven || h.whoIsAtHome() != Unsure):
				proven = seat.Address
				h.noteClosed(false)
			default:
				h.noteClosed(true)
				for _, relay := range feeds() {
					h.Dial(relay)
				}
				h.standByForAll()
			}
		}
	})
}

// StandByDealers has a relay stand by for each builder that should have a stream to it, and has had none for a block's time.
// Once a dealer has had to use such a connection, the relay knows that its port is closed, and no longer waits.
func (h *Host) StandByDealers(dealers func() []genesis.Node) {
	patience := h.cfg.Genesis.BlockInterval() + 2*standbyPause
	h.tasks.Go(func() {
		absent := map[genesis.Node]time.Time{} // since when
		var standing sync.Map
		for pause := standbyPause; wait.For(h.ctx, pause); {
			if pause = patience / 2; h.closed.Load() {
				pause = standbyPause
			}
			for _, dealer := range dealers() {
				if h.isCalling(dealer) || absent[dealer].IsZero() {
					absent[dealer] = time.Now()
				}
				if h.isCalling(dealer) || time.Since(absent[dealer]) < patience && !h.closed.Load() {
					continue
				}
				if _, already := standing.LoadOrStore(dealer, true); !already {
					h.tasks.Go(func() {
						defer standing.Delete(dealer)
						h.standByDealer(dealer)
					})
				}
			}
		}
	})
}

// standByDealer tries only once in a round if the dealer is the one that seems to be out of reach.
func (h *Host) standByDealer(dealer genesis.Node) {
	ctx, cancel := context.WithTimeout(h.ctx, standbyRound)
	defer cancel()
	if h.standByFor(ctx, dealer) {
		h.noteClosed(true)
	} else if !h.closed.Load() {
		<-ctx.Done()
	}
}

// standByForAll lasts one round.
func (h *Host) standByForAll() {
	ctx, cancel := context.WithTimeout(h.ctx, standbyRound)
	defer cancel()
	var all sync.WaitGroup
	for i := range h.cfg.Genesis.Builders {
		if peer := len(h.cfg.Genesis.Relays) + i; peer != h.cfg.Self {
			all.Go(func() {
				for h.standByFor(ctx, peer) || wait.For(ctx, standbyPause) {
				}
			})
		}
	}
	<-ctx.Done()
	all.Wait()
}

// standByFor makes one connection, and reports whether the peer has used it for a call.
func (h *Host) standByFor(ctx context.Context, peer genesis.Node) bool {
	c, err := h.connectToEither(ctx, peer, standbyService, wire.Column{})
	if err != nil {
		return false
	}
	h.watchSilence(c, true)
	spare := context.AfterFunc(ctx, c.close)
	if c.service, err = readName(c.stream); err == nil {
		_, err = c.stream.Write([]byte{0})
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !spare() || err != nil || h.services[c.service] == nil {
		c.close()
		return false
	}
	h.serve(c)
	return true
}

func readName(r io.Reader) (string, error) {
	var length [1]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return "", err
	}
	name := make([]byte, length[0])
	_, err := io.ReadFull(r, name)
	return string(name), err
}

func (h *Host) keepStandby(peer genesis.Node, c net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := h.standbys[peer]
	if s.idle == nil {
		s.idle = make(chan net.Conn, 1)
	}
	select {
	case old := <-s.idle:
		h.tasks.Go(func() { _ = old.Close() })
	default:
	}
	s.idle <- c // there is room, since only a holder of h.mu sends
	h.standbys[peer] = standby{s.idle, time.Now()}
}

// callStandby returns a connection to a service, or nil. If it is patient, it waits a little for a peer that has stood by of late.
func (h *Host) callStandby(ctx context.Context, peer genesis.Node, service string, patient bool) net.Conn {
	h.mu.Lock()
	s := h.standbys[peer]
	h.mu.Unlock()
	if time.Since(s.last) > 2*standbyRound || !patient && len(s.idle) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	select {
	case <-ctx.Done():
		return nil
	case c := <-s.idle:
		spare := context.AfterFunc(ctx, func() { _ = c.Close() })
		_, err := c.Write(append([]byte{byte(len(service))}, service...))
		if err == nil {
			_, err = io.ReadFull(c, make([]byte, 1))
		}
		if spare() && err == nil {
			return c
		}
		_ = c.Close()
		return nil
	}
}
