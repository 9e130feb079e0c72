//go:build linux

package main

import (
	"bytes"
	endian "encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const (
	// An item's nonce is its submission's number, and then its place in that, in placeBits.
	placeBits = 10
	// mostUnanswered submissions are under way. The load skips those that would be more.
	mostUnanswered = 1500
)

var (
	settingsMu sync.Mutex
	settings   = map[string]int{
		"rate":     0,       // items a second; with a % after it, of the rating of the moment
		"size":     500,     // items in a submission
		"life":     110,     // seconds
		"shortest": 0,       // if it is set, lives are drawn between this and life
		"payload":  193,     // bytes
		"logged":   0,       // the percentage that asks only for that answer
		"relays":   0,       // the load goes to the first so many, or with 0 to all
		"copies":   1,       // relays that get each submission
		"senders":  100_000, // accounts
		"memory":   20_000,  // the MB of all nodes at which the rig gives up
	}

	prover    *proof.StandIn
	networkID item.Network
	poster    = &http.Client{Timeout: 15 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 100, IdleConnTimeout: 20 * time.Second}}
)

func setting(name string) int {
	settingsMu.Lock()
	defer settingsMu.Unlock()
	return settings[name]
}

func set(words []string) {
	settingsMu.Lock()
	defer settingsMu.Unlock()
	for ; len(words) >= 2; words = words[2:] {
		if _, known := settings[words[0]]; !known {
			must(fmt.Errorf("there is no setting %q", words[0]))
		}
		value, share := strings.CutSuffix(words[1], "%")
		if settings[words[0]] = number(value); share {
			settings[words[0]] = number(value) * network.RatedItemsPerS / 100
		}
	}
}

func startLoad() {
	metered, err := proof.NewStandIn(network)
	must(err)
	prover, networkID = metered.Unmetered(), network.Network()
	go offer()
}

func offer() {
	var unanswered atomic.Int64
	for next := time.Now(); ; time.Sleep(time.Until(next)) {
		rate, size, among := setting("rate"), setting("size"), setting("relays")
		if rate == 0 {
			next = time.Now().Add(10 * time.Millisecond)
			continue
		}
		if among == 0 {
			among = *relays
		}
		if unanswered.Load() < mostUnanswered {
			unanswered.Add(1)
			go func() {
				defer unanswered.Add(-1)
				send(size, rand.Perm(among)[:min(among, setting("copies"))])
			}()
		}
		next = next.Add(time.Duration(float64(size) / float64(rate) * (0.5 + rand.Float64()) * float64(time.Second)))
	}
}

// send makes a submission of new items, and waits for the answers of some relays.
func send(size int, to []int) *submission {
	life := 1000 * setting("life")
	if shortest := 1000 * setting("shortest"); shortest > 0 {
		life = shortest + rand.N(life-shortest+1)
	}
	expiry := time.Now().UnixMilli() + int64(life)
	s := &submission{size: size, sent: now(), expiry: fromUnix(expiry), seen: make([]bool, size)}
	index := record.add(s)
	payload, senders := make([]byte, setting("payload")), setting("senders")
	ids, body := make([]item.ID, size), []byte(nil)
	for i := range size {
		it := item.Item{Kind: item.Transaction, Network: networkID, Expiry: item.Time(expiry), Nonce: uint64(index<<placeBits | i), Fee: rand.Uint64N(1000), Amount: 1, Payload: payload}
		endian.BigEndian.PutUint64(it.Sender[:], uint64(1+rand.N(senders))*0x9e3779b97f4a7c15)
		encoded, err := it.Encode()
		must(err)
		ids[i], body = encoded.ID(), append(body, encoded...)
	}
	s.first, body = ids[0], append(body, prover.VouchAll(ids)...)
	ack := "replicated"
	if rand.N(100) < setting("logged") {
		ack = "logged"
	}
	var all sync.WaitGroup
	for _, relay := range to {
		all.Go(func() {
			asked := now()
			record.answered(s, relay, post(nodes[relay], size, ack, body), asked)
		})
	}
	all.Wait()
	return s
}

// post returns the level that was asked for, a refusal's code, "down" or "silence".
func post(relay *node, size int, ack string, body []byte) string {
	path := "/v1/items?ack=" + ack
	if size > 1 {
		path = fmt.Sprint("/v1/bundles?items=", size, "&ack=", ack)
	}
	request, err := http.NewRequest(http.MethodPost, "http://"+relay.api+path, bytes.NewReader(body))
	must(err)
	request.GetBody = nil // so that it is sent only once
	var refusal struct{ Code string }
	switch status, answer := read(poster.Do(request)); {
	case status == http.StatusOK || status == http.StatusAccepted:
		return ack
	case status == 0 && bytes.Contains(answer, []byte("refused")):
		return "down"
	case status != 0 && json.Unmarshal(answer, &refusal) == nil:
		return refusal.Code
	}
	return "silence"
}
