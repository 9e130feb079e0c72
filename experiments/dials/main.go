// Dials races ways to tell who is dialling a builder, on real sockets (journal/dials.md).
//
// A builder's host of the full-size network runs in a process of its own, and hangs up on every relay.
// A tenth of the relays keep dialling it. After a while all its honest feeds dial at once,
// as they would after a restart. Everybody has the same address.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/lab/usage"
	"github.com/tidewater-chain/tidewater/internal/node"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
)

const (
	relays, builders, victim = 4000, 40, 4000
	// The first seconds of an attack spend its bursts, and are not measured.
	onset, measured = 9 * time.Second, 8 * time.Second
)

var (
	design = flag.String("design", "knock", "knock; ticket, which only those who have linked since they started have; or name, which anybody can give")
	pause  = flag.Duration("pause", 200*time.Millisecond, "between a hostile relay's dials")
	forged = flag.Int("forged", 0, "ClientHellos a second besides, from nobody")
	serve  = flag.Bool("serve", false, "be the builder")
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func keyOf(n genesis.Node) (key genesis.Key) {
	binary.BigEndian.PutUint32(key[:], uint32(n))
	return key
}

func hostile(n genesis.Node) bool { return n < relays && n%10 == 3 }

func network() *genesis.Genesis {
	g := &genesis.Genesis{RatedItemsPerS: 20_000, Shards: 16, Relays: make([]genesis.Member, relays), Builders: make([]genesis.Member, builders)}
	for n := range g.Nodes() {
		*g.Member(n) = keyOf(n).Relay("127.0.0.1:1")
	}
	return g
}

func start(g *genesis.Genesis, self genesis.Node, members []genesis.Member) (*p2p.Host, net.Addr) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	return must(p2p.Start(p2p.Config{Genesis: g, Members: members, Self: self, Key: keyOf(self), Listener: l, Dial: p2p.DialTCP, Log: slog.New(slog.DiscardHandler)})), l.Addr()
}

// build prints its address, and then for each line that it reads, its CPU time and the links that it has had.
func build(g *genesis.Genesis) {
	(&node.Options{Role: "builder", Cores: 2}).TuneRuntime()
	members := slices.Concat(g.Relays, g.Builders)
	for n := range relays {
		if *design == "ticket" && !hostile(n) {
			members[n].DialKey[0]++ // a relay that has just started has nothing to show
		}
	}
	h, address := start(g, victim, members)
	fmt.Println(address)
	var links atomic.Int64
	go func() {
		for e := range h.Events() {
			if e.Kind == p2p.Up && g.IsRelay(e.Peer) {
				links.Add(1)
				e.Link.Hangup()
			}
		}
	}()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		fmt.Println(usage.ProcessCPU().Seconds(), links.Load())
	}
}

// dial reports whether a link came up, once that has ended.
func dial(h *p2p.Host) (linked bool) {
	h.Dial(victim)
	if linked = (<-h.Events()).Kind == p2p.Up; linked {
		<-h.Events()
	}
	return linked
}

func raid(h *p2p.Host) {
	for {
		dial(h)
		time.Sleep(*pause)
	}
}

// forge sends one ClientHello over and over, and waits for the builder to answer or close.
func forge(address string) {
	near, far := net.Pipe()
	go tls.Client(near, &tls.Config{ServerName: fmt.Sprintf("a%051d", 0), CurvePreferences: []tls.CurveID{tls.X25519MLKEM768}, NextProtos: []string{"tidewater"}}).HandshakeContext(context.Background())
	flight := make([]byte, 4096)
	flight = flight[:must(far.Read(flight))]
	for range time.Tick(10 * time.Millisecond) {
		for range *forged / 100 {
			go func() {
				if c, err := net.Dial("tcp", address); err == nil {
					defer c.Close()
					_ = c.(*net.TCPConn).SetLinger(0)
					_, _ = c.Write(flight)
					_, _ = c.Read(make([]byte, 1))
				}
			}()
		}
	}
}

// attack links the other builders, starts the hostile relays, and returns the honest feeds.
func attack(g *genesis.Genesis) (feeds []*p2p.Host) {
	peers := overlay.Peers(g, victim)
	for n := range g.Nodes() {
		if !hostile(n) && !slices.Contains(peers, n) {
			continue
		}
		switch h, _ := start(g, n, nil); {
		case !g.IsRelay(n):
			defer func() { h.Dial(victim); <-h.Events() }()
		case hostile(n):
			time.AfterFunc(onset/3, func() { raid(h) })
		default:
			feeds = append(feeds, h)
			if *design == "name" { // to be able to give a name is to have the member's key, as far as its quota goes
				impostor, _ := start(g, n, nil)
				time.AfterFunc(onset/3, func() { raid(impostor) })
			}
		}
	}
	return feeds
}

// restart has all the feeds dial until they link, and returns how long each took, in order.
func restart(feeds []*p2p.Host) []time.Duration {
	waits, began := make([]time.Duration, len(feeds)), time.Now()
	var all sync.WaitGroup
	for i, h := range feeds {
		all.Go(func() {
			for !dial(h) && time.Since(began) < measured {
				time.Sleep(450 * time.Millisecond) // as the protocol does
			}
			waits[i] = time.Since(began).Round(time.Millisecond)
		})
	}
	all.Wait()
	slices.Sort(waits)
	return waits
}

func main() {
	flag.Parse()
	g := network()
	if *serve {
		build(g)
		return
	}
	builder := exec.Command(os.Args[0], "-serve", "-design", *design)
	ask, answers := must(builder.StdinPipe()), must(builder.StdoutPipe())
	must(0, builder.Start())
	must(fmt.Fscanln(answers, &g.Member(victim).Address))
	sample := func() (cpu, links float64) {
		must(io.WriteString(ask, "\n"))
		must(fmt.Fscanln(answers, &cpu, &links))
		return cpu, links
	}
	feeds := attack(g)
	go forge(g.Member(victim).Address)
	time.Sleep(onset)
	cpu0, links0 := sample()
	time.Sleep(measured)
	cpu, links := sample()
	waits := restart(feeds)
	fmt.Printf("%s, pause %v, forged %d/s: %.3f core, %.0f handshakes/s; %d honest feeds linked in %v (median), %v (last); from %v on means never\n",
		*design, *pause, *forged, (cpu-cpu0)/measured.Seconds(), (links-links0)/measured.Seconds(), len(feeds), waits[len(waits)/2], waits[len(waits)-1], measured)
}
