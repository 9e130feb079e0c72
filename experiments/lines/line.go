//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	device = "far0"
	mtu    = 1500
	// destination is the last byte of an IPv4 packet's second address.
	destination = 19
	// pathPackets may be on their way from one site to another.
	pathPackets = 1 << 12

	homeUpBytesPerS, homeDownBytesPerS = 25e6 / 8, 50e6 / 8
	longestQueue                       = 100 * time.Millisecond
)

// Line is what lies between any two sites.
type Line struct {
	Loss    float64 `help:"The percentage of packets that are lost, each way."`
	Control string  `default:"cubic" help:"The congestion control of a socket that asks for none."`
	Thin    []int   `placeholder:"SITE" help:"These sites, from 0, have a home line: 25 Mbit/s up and 50 down, with a queue of 100 ms each way."`
}

// A site is a network namespace whose only way out is a TUN device.
type site struct {
	address net.IP
	device  *os.File
	work    chan func()

	up, down *neck // or nil
}

// A neck passes so many bytes a second, and drops a packet that would wait for longer than longestQueue.
type neck struct {
	bytesPerS int
	mu        sync.Mutex
	free      time.Time
}

func (n *neck) pass(bytes int, at time.Time) (left time.Time, passed bool) {
	if n == nil {
		return at, true
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	wait := max(0, n.free.Sub(at))
	if wait <= longestQueue {
		n.free = at.Add(wait + time.Duration(bytes)*time.Second/time.Duration(n.bytesPerS))
	}
	return n.free, wait <= longestQueue
}

// connect makes sites, and carries their packets until the program ends.
func (l Line) connect(count int, roundTrip func(a, b int) time.Duration) []*site {
	sites := make([]*site, count)
	for i := range sites {
		sites[i] = newSite(net.IPv4(192, 0, 2, byte(i+1)), l.Control)
		if slices.Contains(l.Thin, i) {
			sites[i].up, sites[i].down = &neck{bytesPerS: homeUpBytesPerS}, &neck{bytesPerS: homeDownBytesPerS}
		}
	}
	for a, from := range sites {
		paths := map[byte]chan<- packet{}
		for b, to := range sites {
			paths[to.address.To4()[3]] = to.path(roundTrip(a, b) / 2)
		}
		go from.forward(paths, l.Loss/100)
	}
	return sites
}

func newSite(address net.IP, control string) *site {
	s := &site{address: address, work: make(chan func())}
	go func() {
		runtime.LockOSThread() // a namespace belongs to a thread
		check(unix.Unshare(unix.CLONE_NEWNET))
		for f := range s.work {
			f()
		}
	}()
	s.do(func() {
		fd, request := must(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)), must(unix.NewIfreq(device))
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		check(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
		s.device = os.NewFile(uintptr(fd), device)
		check(command("sh", "-ec", fmt.Sprintf(`ip link set lo up; ip address add %s/32 dev %s; ip link set %[2]s up txqueuelen 10000
			ip route add 192.0.2.0/24 dev %[2]s congctl %s`, address, device, control)).Run())
	})
	return s
}

// do runs f at the site, where the sockets and processes that it makes then stay.
func (s *site) do(f func()) {
	done := make(chan struct{})
	s.work <- func() { f(); close(done) }
	<-done
}

type packet struct {
	bytes []byte
	left  time.Time // its site
}

func (s *site) forward(paths map[byte]chan<- packet, lossShare float64) {
	for {
		p := make([]byte, mtu)
		if p = p[:must(s.device.Read(p))]; p[0]>>4 != 4 {
			continue
		}
		if left, passed := s.up.pass(len(p), time.Now()); passed && rand.Float64() >= lossShare {
			offer(paths[p[destination]], packet{p, left})
		}
	}
}

// path delivers packets to the site, in order.
func (s *site) path(delay time.Duration) chan<- packet {
	deliver := func(p []byte) { must(s.device.Write(p)) }
	if s.down == nil {
		return delayed(delay, deliver)
	}
	queue := delayed(0, deliver)
	return delayed(delay, func(p []byte) {
		if left, passed := s.down.pass(len(p), time.Now()); passed {
			offer(queue, packet{p, left})
		}
	})
}

func delayed(delay time.Duration, then func([]byte)) chan<- packet {
	packets := make(chan packet, pathPackets)
	go func() {
		for p := range packets {
			time.Sleep(delay - time.Since(p.left))
			then(p.bytes)
		}
	}()
	return packets
}

func offer(to chan<- packet, p packet) {
	select {
	case to <- p:
	default:
	}
}

func command(name string, args ...string) *exec.Cmd {
	c := exec.Command(name, args...)
	c.Stdout, c.Stderr = os.Stdout, os.Stderr
	return c
}
