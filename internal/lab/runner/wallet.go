package runner

import (
	"net/http"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/load"
)

// shippedClient is the wallets' own, so that a run pays what their connections cost. It goes through no proxy.
func shippedClient() *http.Client {
	transport := client.HTTPClient().Transport.(*http.Transport).Clone()
	transport.Proxy = nil
	return &http.Client{Transport: load.Transport{Transport: transport}}
}

// knownRelays is how many a wallet can ask for its item's fate.
const knownRelays = 3

// wallet returns one with no key, which knows a relay and those after it, and its client of that relay.
func (m *machine) wallet(relay genesis.Node) (*client.Wallet, *client.Node, error) {
	asking, all := &http.Client{Transport: load.OnlyAsking{RoundTripper: m.http.Transport}}, m.Plan.Network.Relays
	var relays []*client.Node
	for i := range min(knownRelays, all) {
		relays = append(relays, client.NewNode(m.layout.APIAddress((relay+i)%all), asking))
	}
	wallet, err := client.NewWallet(m.genesis, nil, relays...)
	return wallet, relays[0], err
}
