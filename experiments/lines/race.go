//go:build linux

package main

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-chain/tidewater/internal/world/p2p"
)

// slackTicks after the last proof was due, those that have not come are behind.
const slackTicks = 10

var (
	roundTrips = []time.Duration{20 * time.Millisecond, 60 * time.Millisecond, 110 * time.Millisecond, 200 * time.Millisecond}
	began      = time.Now()
)

// A design makes a stream from one site to another.
type design func(from, to *site) (io.Writer, io.Reader)

var designs = map[string]design{"cubic": tcp("cubic"), "reno": tcp("reno"), "bbr": tcp("bbr"), "link": link}

// link is BBR with a link's fresh starts.
func link(from, to *site) (io.Writer, io.Reader) {
	w, r := tcp("bbr")(from, to)
	return &freshened{conn: w.(net.Conn)}, r
}

type freshened struct {
	p2p.Freshness
	conn net.Conn
}

func (f *freshened) Write(p []byte) (int, error) {
	check(f.Before(f.conn, len(p)))
	return f.conn.Write(p)
}

func tcp(control string) design {
	return func(from, to *site) (io.Writer, io.Reader) {
		var listener net.Listener
		var conn net.Conn
		to.do(func() { listener = must(net.Listen("tcp", to.address.String()+":0")) })
		from.do(func() { conn = must(net.Dial("tcp", listener.Addr().String())) })
		check(must(conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
			check(unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, control))
		}))
		return conn, must(listener.Accept())
	}
}

type race struct {
	Line
	Designs  []string      `default:"cubic,bbr,link" enum:"cubic,reno,bbr,link"`
	Streams  int           `default:"4" help:"For each design and round trip."`
	Ticks    int           `default:"60" help:"How many proofs each stream carries."`
	Settle   int           `default:"10" help:"So many of them are not counted, but for the first."`
	Tick     time.Duration `default:"500ms"`
	Bytes    int           `default:"131072" help:"The size of a proof."`
	Chatter  time.Duration `help:"The time between small messages; by default, between a link's fillers."`
	Together bool          `help:"Send all of a tick's proofs at once, as a relay does."`
}

// A heat is one design at one round trip. Its times are beyond half of that.
type heat struct {
	design    string
	roundTrip time.Duration

	mu           sync.Mutex
	first, later []time.Duration
}

func (r *race) Run() error {
	sites := r.connect(len(roundTrips)+1, func(a, b int) time.Duration { return roundTrips[max(a, b, 1)-1] })
	var heats []*heat
	for _, name := range r.Designs {
		for i, roundTrip := range roundTrips {
			h := &heat{design: name, roundTrip: roundTrip}
			heats = append(heats, h)
			for range r.Streams {
				w, reader := designs[name](sites[0], sites[i+1])
				go r.send(w, roundTrip)
				go r.receive(reader, h)
			}
		}
	}
	time.Sleep(time.Duration(r.Ticks+slackTicks) * r.Tick)
	fmt.Println("| design | round trip, ms | extra ms: first proof | median | p90 | p99 | worst |")
	for _, h := range heats {
		h.mu.Lock() // for good
		later := r.Streams * (r.Ticks - r.Settle)
		fmt.Printf("| %s | %d | %s | %s | %s | %s | %s |\n", h.design, h.roundTrip.Milliseconds(), rank(h.first, r.Streams/2),
			rank(h.later, later/2), rank(h.later, later*9/10), rank(h.later, later*99/100), rank(h.later, later-1))
	}
	return nil
}

// rank counts the proofs that have not come as the slowest.
func rank(times []time.Duration, n int) string {
	if n >= len(times) {
		return "behind"
	}
	return fmt.Sprint(slices.Sorted(slices.Values(times))[n].Milliseconds())
}

// A message begins with its length and the time at which it was due to be sent.
type header struct {
	Bytes int64
	Due   time.Duration
}

func (r *race) send(w io.Writer, roundTrip time.Duration) {
	write := func(due time.Duration, bytes int) {
		time.Sleep(due - time.Since(began))
		must(w.Write(append(must(binary.Append(nil, binary.BigEndian, header{int64(bytes), due})), make([]byte, bytes)...)))
	}
	every, phase := cmp.Or(r.Chatter, p2p.FillerEvery(roundTrip)), rand.N(r.Tick)
	if r.Together {
		phase = 0
	}
	for due := time.Since(began).Truncate(r.Tick) + r.Tick + phase; ; due += r.Tick {
		write(due, r.Bytes)
		for later := every; later < r.Tick; later += every {
			write(due+later, 0)
		}
	}
}

func (r *race) receive(from io.Reader, h *heat) {
	for proofs := 0; ; {
		var m header
		check(binary.Read(from, binary.BigEndian, &m))
		if must(io.CopyN(io.Discard, from, m.Bytes)) == 0 {
			continue
		}
		extra := time.Since(began) - m.Due - h.roundTrip/2
		h.mu.Lock()
		if proofs++; proofs == 1 {
			h.first = append(h.first, extra)
		} else if proofs > r.Settle && proofs <= r.Ticks {
			h.later = append(h.later, extra)
		}
		h.mu.Unlock()
	}
}
