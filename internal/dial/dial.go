// Package dial connects to a name through ordinary trouble with its addresses and its name servers.
//
// Go's own dialler gives a name's first address at least 2 s before it tries the second, and starts each dial with a
// lookup. So under a short deadline, one dead machine or a slow name server would make a name useless.
package dial

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// spread is the time within which every address of a name has been tried. For two, that is RFC 8305's 250 ms apart.
	spread = 500 * time.Millisecond
	// lookupPatience is how long a dial waits for a name server, if it could use the addresses that the name had before.
	lookupPatience = 200 * time.Millisecond
	// lookupTimeout lets a lookup pass two dead name servers. It outlives its dial, for the sake of the next.
	lookupTimeout = 15 * time.Second
	// connectTimeout is for net/http, which dials with no deadline.
	connectTimeout = 30 * time.Second
)

// A dialler remembers the names that it is given, which come from the roster and the settings.
type dialler struct {
	lookup  func(ctx context.Context, name string) ([]string, error)
	connect func(ctx context.Context, network, address string) (net.Conn, error)
	known   sync.Map // a name to its last addresses
}

var standard = dialler{lookup: net.DefaultResolver.LookupHost, connect: (&net.Dialer{Timeout: connectTimeout}).DialContext}

// Context is net.Dialer.DialContext for TCP, but it returns whichever address of a name answers first.
func Context(ctx context.Context, network, address string) (net.Conn, error) {
	return standard.dial(ctx, network, address)
}

func (d *dialler) dial(ctx context.Context, network, address string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(address)
	if _, notIP := netip.ParseAddr(name); err != nil || notIP == nil || name == "" {
		return d.connect(ctx, network, address)
	}
	hosts, err := d.resolve(ctx, name)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	return race(ctx, hosts, func(ctx context.Context, host string) (net.Conn, error) {
		return d.connect(ctx, network, net.JoinHostPort(host, port))
	})
}

func (d *dialler) resolve(ctx context.Context, name string) (hosts []string, err error) {
	var tooSlow <-chan time.Time
	if _, known := d.known.Load(name); known {
		tooSlow = time.After(lookupPatience)
	}
	looked := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookupTimeout)
		defer cancel()
		found, err := d.lookup(ctx, name)
		if err == nil {
			d.known.Store(name, found)
		}
		looked <- err
	}()
	select {
	case err = <-looked:
	case <-tooSlow:
	case <-ctx.Done():
		err = &net.DNSError{Name: name, Err: "no answer in time", IsTimeout: true, UnwrapErr: ctx.Err()}
	}
	if last, known := d.known.Load(name); known {
		return last.([]string), nil
	}
	return nil, err
}

// race starts on each host when the one before has failed or had its share of the spread. If none answers, it returns the first failure.
func race(ctx context.Context, hosts []string, connect func(context.Context, string) (net.Conn, error)) (winner net.Conn, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	var tries sync.WaitGroup
	for _, host := range hosts {
		ended := make(chan struct{})
		tries.Go(func() {
			defer close(ended)
			conn, failure := connect(ctx, host)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case failure != nil:
				err = cmp.Or(err, failure)
			case winner != nil:
				_ = conn.Close()
			default:
				winner = conn
				cancel()
			}
		})
		select {
		case <-ended:
		case <-time.After(spread / time.Duration(len(hosts))):
		}
		if ctx.Err() != nil {
			break
		}
	}
	if tries.Wait(); winner != nil {
		return winner, nil
	}
	return nil, err
}
