package client

import (
	"context"
	"net"
	"net/url"
	"strings"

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
