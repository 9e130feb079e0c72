//go:build linux

// Slowstart measures how much longer than half a round trip a proof takes on a real TCP
// connection that carries one in each tick. journal/slow-start.md has the results.
//
// It makes its own distance from a TUN device, so run it as root in a network namespace:
//
//	unshare -n go run ./experiments/slowstart
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-chain/tidewater/internal/world/p2p"
)

var (
	ticks = flag.Int("ticks", 60, "how many proofs each connection carries")
	size  = flag.Int("bytes", 128<<10, "the size of a proof")
	loss  = flag.Float64("loss", 0, "the share of packets that are lost")
	tick  time.Duration
	began = time.Now()
)

type trial struct {
	control     string        // the congestion control
	chatter     time.Duration // between small messages, or 0 for none
	roundTripMs byte
	extra       []time.Duration // for each proof
}

func main() {
	flag.DurationVar(&tick, "tick", 500*time.Millisecond, "the time between proofs")
	flag.Parse()
	go reflect(openLine())
	var trials []*trial
	for _, control := range []string{"cubic", "bbr"} {
		for _, fillers := range []bool{false, true} {
			for _, roundTripMs := range []byte{20, 60, 110, 200} {
				t := &trial{control: control, roundTripMs: roundTripMs}
				if trials = append(trials, t); fillers {
					t.chatter = p2p.FillerEvery(time.Duration(roundTripMs) * time.Millisecond)
				}
			}
		}
	}
	var running sync.WaitGroup
	for _, t := range trials {
		running.Go(t.run)
		time.Sleep(tick / time.Duration(len(trials)))
	}
	running.Wait()
	fmt.Println("| control | small messages every | round trip, ms | extra ms: first proof | median | p90 | worst after the tenth |")
	for _, t := range trials {
		later := slices.Sorted(slices.Values(t.extra[10:]))
		fmt.Printf("| %s | %v | %d | %d | %d | %d | %d |\n", t.control, t.chatter, t.roundTripMs,
			t.extra[0].Milliseconds(), later[len(later)/2].Milliseconds(), later[len(later)*9/10].Milliseconds(), later[len(later)-1].Milliseconds())
	}
}

// A message begins with its length and the time at which it was sent.
type header struct {
	Bytes int64
	Sent  time.Duration
}

func (t *trial) run() {
	listener := must(net.ListenTCP("tcp", &net.TCPAddr{IP: address(1)}))
	dialer := net.Dialer{Timeout: 10 * tick, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			check(unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, t.control))
		})
	}}
	far := net.TCPAddr{IP: address(t.roundTripMs), Port: listener.Addr().(*net.TCPAddr).Port}
	go t.send(must(dialer.Dial("tcp", far.String())))
	for conn := must(listener.Accept()); len(t.extra) < *ticks; {
		var h header
		check(binary.Read(conn, binary.BigEndian, &h))
		if must(io.CopyN(io.Discard, conn, h.Bytes)) > 0 {
			t.extra = append(t.extra, time.Since(began)-h.Sent-time.Duration(t.roundTripMs)*time.Millisecond/2)
		}
	}
}

func (t *trial) send(conn net.Conn) {
	write := func(due time.Duration, bytes int) {
		time.Sleep(due - time.Since(began))
		must(conn.Write(append(must(binary.Append(nil, binary.BigEndian, header{int64(bytes), due})), make([]byte, bytes)...)))
	}
	for i, due := 0, time.Since(began); i < *ticks; i, due = i+1, due+tick {
		write(due, *size)
		for later := t.chatter; 0 < later && later < tick && i+1 < *ticks; later += t.chatter {
			write(due+later, 0)
		}
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
