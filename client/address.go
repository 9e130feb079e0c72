package client

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/internal/dial"
)

// DialContext is for an http.Transport. It tries all of a name's addresses within half a second,
// where Go's own dialler waits for a dead one for longer than a [Wallet] gives a relay.
func DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return dial.Context(ctx, network, address)
}

// cutCredentials keeps a gateway's user and password out of the URL, which errors and logs quote.
func cutCredentials(address string) (base string, user *url.Userinfo) {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	if parsed, err := url.Parse(address); err == nil && !strings.Contains(parsed.EscapedPath()+parsed.RawQuery+parsed.Fragment, "@") {
		user, parsed.User = parsed.User, nil
		address = parsed.String()
	} else if at := strings.LastIndex(address, "@"); at >= 0 {
		address = "http://<credentials>" + address[at:] // which is no URL either, so every request says so
	}
	return strings.TrimRight(address, "/"), user
}

// tracePlace returns a context for requests to the node, and a function that tells where the last one led. Two names may lead to one server.
// The path is a part of that, since a gateway may tell its nodes apart by it. Through a proxy, the place is not known.
func (n *Node) tracePlace(ctx context.Context) (context.Context, func() string) {
	var place atomic.Pointer[string]
	place.Store(new(string))
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) {
		named, err := url.Parse(n.base)
		if err != nil || c.Conn == nil {
			return
		}
		reached, err := netip.ParseAddrPort(c.Conn.RemoteAddr().String())
		if err != nil || fmt.Sprint(reached.Port()) != cmp.Or(named.Port(), map[string]string{"http": "80", "https": "443"}[named.Scheme]) {
			return
		}
		host := reached.Addr().Unmap()
		if host == netip.IPv6Loopback() {
			host = netip.AddrFrom4([4]byte{127, 0, 0, 1})
		}
		place.Store(new(netip.AddrPortFrom(host, reached.Port()).String() + named.Path))
	}}), func() string { return *place.Load() }
}
