package node

import (
	"errors"
	"fmt"
	"math"
	"syscall"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
)

// ErrFewDescriptors means that the host lets the process open too few files for its settings.
var ErrFewDescriptors = errors.New("the limit on open files is too low")

const (
	// diskDescriptors are for the logs, the index, consensus, and the process's own few.
	diskDescriptors = 256
	// A node may have a link and a dial with each of up to linkedRelays, and with each builder its services too.
	linkedRelays, perRelay, perBuilder = 128, 2, 8
	// leastStrangers is the fewest connections of clients and of unknown diallers with which a node is of use.
	leastStrangers = 128
)

// descriptors is how many connections strangers may hold at each of a node's ports.
//
// Invariant: with all of those open, the host's limit leaves enough for the disk and the peers.
type descriptors struct{ clients, handshakes int }

// shareDescriptors gives clients the connections that are wanted for them, or as many as the limit allows.
func shareDescriptors(g *genesis.Genesis, builder bool, limit, wanted int) (descriptors, error) {
	relays, perClient := linkedRelays, 1
	if builder { // it has up to twice its share of feeds, of two builders each; and a client may be reading a batch's file
		relays, perClient = max(relays, 4*len(g.Relays)/len(g.Builders)), 2
	}
	reserve := diskDescriptors + perRelay*min(relays, len(g.Relays)) + perBuilder*len(g.Builders)
	if limit < reserve+leastStrangers {
		return descriptors{}, fmt.Errorf("%w: it is %d, and this node needs %d; raise it with `ulimit -n` or LimitNOFILE", ErrFewDescriptors, limit, reserve+leastStrangers)
	}
	handshakes := min(p2p.MaxHandshakes, (limit-reserve)/4)
	return descriptors{clients: min(wanted, (limit-reserve-handshakes)/perClient), handshakes: handshakes}, nil
}

// fitDescriptors lowers the node's bounds on strangers to what its host allows.
func (n *node) fitDescriptors() (err error) {
	cores, limit := n.opts.Cores, n.opts.OpenFiles()
	if n.opts.Role == "builder" {
		cores = 0
	}
	wanted := n.opts.Limits.WithDefaults(cores).Connections
	if n.strangers, err = shareDescriptors(n.opts.Genesis, n.opts.Role != "relay", limit, wanted); err == nil && n.strangers.clients < wanted {
		n.log.Warn("the limit on open files leaves room for fewer clients; raise it with `ulimit -n` or LimitNOFILE", "limit", limit, "connections", n.strangers.clients, "wanted", wanted)
	}
	return err
}

// openFiles is the process's limit, which Go has raised as far as the host allows.
func openFiles() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}
