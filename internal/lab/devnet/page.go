package devnet

import (
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/tidewater-chain/tidewater/internal/lab/live"
)

// servePage serves the live page until stop is called.
func (d *devnet) servePage(listener net.Listener) (stop func(), err error) {
	var processes []live.Process
	for _, n := range d.nodes[:d.Network.Nodes()] {
		processes = append(processes, n)
	}
	page, err := live.New(d.genesis, d.urls()[:len(processes)], processes)
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: page, ReadHeaderTimeout: answerPatience}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { page.Run(ctx) })
	running.Go(func() { _ = server.Serve(listener) }) // the network is of use without its page
	d.say("\nWatch it live, follow an item, and kill a node: http://%s/\n", listener.Addr())
	return func() {
		cancel()
		server.Close()
		running.Wait()
	}, nil
}
