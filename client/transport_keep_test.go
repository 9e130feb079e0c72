package client_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-chain/tidewater/client"
)

func TestAClientKeepsTheConnectionsOfABurstOfAnswers(t *testing.T) {
	const burst, bursts = 50, 10
	var dialled atomic.Int32
	var arriving atomic.Pointer[sync.WaitGroup]
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		all := arriving.Load()
		all.Done()
		all.Wait()
		_, _ = w.Write([]byte("{}"))
	}))
	node.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			dialled.Add(1)
		}
	}
	node.Start()
	defer node.Close()
	for range bursts {
		var all, asking sync.WaitGroup
		all.Add(burst)
		arriving.Store(&all)
		for range burst {
			asking.Go(func() { _, _ = client.NewNode(node.URL, nil).Status(t.Context()) })
		}
		asking.Wait()
	}
	if got := dialled.Load(); got > 2*burst { // a connection may be a moment late in coming back to the pool
		t.Errorf("%d bursts of %d requests took %d connections", bursts, burst, got)
	}
}
