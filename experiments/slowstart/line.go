//go:build linux

package main

import (
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
)

const (
	device = "far0"
	mtu    = 1500
	// These are the last bytes of an IPv4 packet's two addresses.
	source, destination = 15, 19
)

// address 1 is this host. Any other n is this host again, at a round trip of n ms.
func address(n byte) net.IP { return net.IPv4(192, 0, 2, n) }

func openLine() *os.File {
	fd, request := must(unix.Open("/dev/net/tun", unix.O_RDWR, 0)), must(unix.NewIfreq(device))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	check(exec.Command("ip", "address", "add", address(1).String()+"/24", "dev", device).Run())
	check(exec.Command("ip", "link", "set", device, "up", "txqueuelen", "10000").Run())
	return os.NewFile(uintptr(fd), device)
}

// reflect returns each packet after half a round trip, with its addresses swapped. That leaves its checksums right.
func reflect(line *os.File) {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	paths := map[byte]chan packet{}
	for {
		p := make([]byte, mtu)
		if p = p[:must(line.Read(p))]; p[0]>>4 != 4 || rand.Float64() < *loss {
			continue
		}
		far := p[destination]
		if p[source], p[destination] = far, p[source]; paths[far] == nil {
			paths[far] = make(chan packet, 1<<14)
			go func(path <-chan packet) {
				for p := range path {
					time.Sleep(time.Until(p.due))
					must(line.Write(p.bytes))
				}
			}(paths[far])
		}
		paths[far] <- packet{p, time.Now().Add(time.Duration(far) * time.Millisecond / 2)}
	}
}
