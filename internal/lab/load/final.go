package load

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
)

// follow has the shipped wallet wait for those items of an upload that the plan draws, until ctx ends.
func (g *Generator) follow(ctx context.Context, u scenario.Upload, bodies []item.Body) {
	for i, send := range u {
		if g.Wallet == nil || send.Defect != scenario.Valid || !g.Plan.Followed(send.Item) {
			continue
		}
		g.following.Go(func() {
			wallet, relay, err := g.Wallet(genesis.Node(send.Relay))
			if err != nil {
				g.Recorder.Problem(err.Error())
				return
			}
			receipt := client.Receipt{Submission: client.Submission{Body: bodies[i]}, Relay: relay, Story: client.Story{ID: bodies[i].ID()}}
			if _, err := wallet.Wait(ctx, receipt, nil); err == nil {
				g.Recorder.Final(record.Final{Item: send.Item, Heard: g.Clock.Now()})
			}
		})
	}
}

// AwaitWallets returns once no wallet waits. They give up when the context of Send ends.
func (g *Generator) AwaitWallets() { g.following.Wait() }

var errOnlyAsks = errors.New("this wallet only asks")

// OnlyAsking keeps a waiting wallet from submitting its item again. That send would be in no record, and would hide a relay's loss from the audit.
type OnlyAsking struct{ http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (t OnlyAsking) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost && !strings.HasSuffix(request.URL.Path, "/fates") {
		return nil, errors.Join(errOnlyAsks, request.Body.Close())
	}
	return t.RoundTripper.RoundTrip(request)
}
