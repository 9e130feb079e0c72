package node

import (
	"net"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

// yieldingNiceness gives each of a builder's threads six times the share of a relay's, when there are too few cores for all.
//
// The kernel shares cores among threads, and a builder's loop is one thread that every item must pass. Beside twenty
// relays on a starved machine it fell seconds behind before it could shed anything. See journal/starved-machines.md.
const yieldingNiceness = 8

// yieldsToBuilder reports whether a member is a relay whose host, in genesis, is a builder's too. That is only in shards, where a
// builder needs no one relay; and not on loopback, where the relay would give way to all of a developer's other work.
func yieldsToBuilder(g *genesis.Genesis, member item.Hash) bool {
	seat, found := g.Find(member)
	if !found || !g.IsRelay(seat) || g.ShardCount() == 1 {
		return false
	}
	host := hostOf(g.Relays[seat])
	return host != "" && host != "localhost" && !net.ParseIP(host).IsLoopback() &&
		slices.ContainsFunc(g.Builders, func(m genesis.Member) bool { return hostOf(m) == host })
}

func hostOf(m genesis.Member) string {
	host, _, _ := net.SplitHostPort(m.Address) // a vacant seat has none
	return host
}

// lowerPriority does nothing if the operator has chosen a niceness, or on any system but Linux. There each
// thread has its own, and passes it to those that it starts.
func lowerPriority(niceness int) {
	const usual = 20 // as Linux reports a niceness of 0
	for lowered := true; lowered; {
		lowered = false
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if priority, _ := unix.Getpriority(unix.PRIO_PROCESS, id); priority == usual && unix.Setpriority(unix.PRIO_PROCESS, id, niceness) == nil {
				lowered = true
			}
		}
	}
}
