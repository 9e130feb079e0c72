package launch

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

const (
	// portRange is how many ports there are to choose from.
	portRange = 12288
	// portsPerLock trades open files against ports that are reserved and unused.
	portsPerLock = 64
	// reserveAttempts is enough unless the range is all but full.
	reserveAttempts = 100
)

// Ports is a run of consecutive loopback TCP ports that other callers of
// ReservePorts, in any process, stay away from until it is released.
//
// The lock on each block of ports is a UDP socket on the block's first number.
// It doesn't get in the way of TCP, and it goes when its process does.
type Ports struct {
	First int
	locks []io.Closer
}

// quietPorts returns a range that the kernel doesn't hand to outgoing connections, since a killed
// node must find its port still free when it restarts. That is below 32768, unless Linux says otherwise.
func quietPorts() (lowest, limit int) {
	lowest = 32768 - portRange
	var first, last int
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(setting), &first, &last); err == nil && first < 32768 && last+portRange < 1<<16 {
		lowest = last + 1
	}
	return lowest, lowest + portRange
}

// ReservePorts finds n free ports.
func ReservePorts(n int) (*Ports, error) {
	lowestPort, portLimit := quietPorts()
	blocks := (n + portsPerLock - 1) / portsPerLock
	starts := (portLimit-lowestPort)/portsPerLock - blocks + 1
	if starts < 1 {
		return nil, fmt.Errorf("%d ports are needed, and one machine has %d to offer", n, portLimit-lowestPort)
	}
	var err error
	for range reserveAttempts {
		p := &Ports{First: lowestPort + rand.IntN(starts)*portsPerLock}
		if err = p.take(n); err == nil {
			return p, nil
		}
		p.Release()
	}
	return nil, fmt.Errorf("no %d consecutive ports are free between %d and %d: %w", n, lowestPort, portLimit, err)
}

// HoldPorts takes n ports from the first on, or fails if any is in use.
func HoldPorts(first, n int) (*Ports, error) {
	if first < 1 || first+n > 1<<16 {
		return nil, errors.New("ports go from 1 to 65535")
	}
	p := &Ports{First: first}
	if err := p.take(n); err != nil {
		p.Release()
		return nil, err
	}
	return p, nil
}

// Close is Release.
func (p *Ports) Close() error {
	p.Release()
	return nil
}

func (p *Ports) take(n int) error {
	for i := range n {
		addr := net.JoinHostPort("127.0.0.1", strconv.Itoa(p.First+i))
		if i%portsPerLock == 0 {
			lock, err := net.ListenPacket("udp", addr)
			if err != nil {
				return err
			}
			p.locks = append(p.locks, lock)
		}
		probe, err := net.Listen("tcp", addr)
		if err != nil {
			return err
		}
		probe.Close()
	}
	return nil
}

// Release lets others have the ports.
func (p *Ports) Release() {
	for _, lock := range p.locks {
		lock.Close()
	}
}
