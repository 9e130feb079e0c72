//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	device = "far0"
	mtu    = 1500
	// destination is the last byte of an IPv4 packet's second address.
	destination = 19
	// pathPackets may be on their way from one site to another. A path has no other limit on its rate.
	pathPackets = 1 << 14
)

// Line is what lies between any two sites.
type Line struct {
	Loss    float64 `help:"The percentage of packets that are lost, each way."`
	Control string  `default:"cubic" help:"The congestion control of a socket that asks for none."`
}

// A site is a network namespace whose only way out is a TUN device.
type site struct {
	address net.IP
	device  *os.File
	work    chan func()
}

// connect makes sites, and carries their packets until the program ends.
func (l Line) connect(count int, roundTrip func(a, b int) time.Duration) []*site {
	sites := make([]*site, count)
	for i := range sites {
		sites[i] = newSite(net.IPv4(192, 0, 2, byte(i+1)), l.Control)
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
	sent  time.Time
}

func (s *site) forward(paths map[byte]chan<- packet, lossShare float64) {
	for {
		p := make([]byte, mtu)
		if p = p[:must(s.device.Read(p))]; p[0]>>4 == 4 && rand.Float64() >= lossShare {
			select {
			case paths[p[destination]] <- packet{p, time.Now()}:
			default:
			}
		}
	}
}

// path delivers packets to the site, in order.
func (s *site) path(delay time.Duration) chan<- packet {
	path := make(chan packet, pathPackets)
	go func() {
		for p := range path {
			time.Sleep(delay - time.Since(p.sent))
			must(s.device.Write(p.bytes))
		}
	}()
	return path
}

func command(name string, args ...string) *exec.Cmd {
	c := exec.Command(name, args...)
	c.Stdout, c.Stderr = os.Stdout, os.Stderr
	return c
}
