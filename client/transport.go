package client

import (
	"cmp"
	"net/http"
	"sync"
)

var defaultClient = sync.OnceValue(func() *http.Client { return pinging(http.DefaultClient) })

// pinging returns a copy of a client that hangs up on a silent connection. Over HTTP/2 a request that
// times out leaves its connection in the pool, so the next would use it too, though a firewall has forgotten it.
func pinging(c *http.Client) *http.Client {
	transport, ok := cmp.Or(c.Transport, http.DefaultTransport).(*http.Transport)
	if !ok { // the program's own, which looks after its connections
		return c
	}
	transport = transport.Clone()
	transport.HTTP2 = cmp.Or(transport.HTTP2, new(http.HTTP2Config))
	transport.HTTP2.SendPingTimeout, transport.HTTP2.PingTimeout = maxSilence/3, 2*maxSilence/3
	c = new(*c)
	c.Transport = transport
	return c
}
