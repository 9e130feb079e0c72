// Gateway offers one relay a steady load, of single items or of bundles, and reports its answers: see journal/gateways.md.
// It forges its proofs, so it pays nothing of what a real client would.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

var (
	url    = flag.String("relay", "127.0.0.1:7400", "the relay's API")
	rate   = flag.Int("rate", 2000, "items a second")
	size   = flag.Int("bundle", 1, "items in each submission")
	warmUp = flag.Duration("warm-up", 5*time.Second, "load that is not counted")
	length = flag.Duration("for", 10*time.Second, "load that is")
	// On a full line, asking first cut the late or missing answers from 48% to 12%. It is off since it costs each upload a round trip.
	// Give it to measure a relay that can't read all uploads. See journal/bugs/bug-432-a-starved-gateway-does-not-answer.md.
	polite = flag.Bool("ask-first", false, "hold each upload back until the relay wants it")
)

// asking sends Expect: 100-continue, if the flag says so.
type asking struct{ *http.Transport }

func (a asking) RoundTrip(r *http.Request) (*http.Response, error) {
	if *polite && r.Body != nil {
		r = r.Clone(r.Context())
		r.Header.Set("Expect", "100-continue")
	}
	return a.Transport.RoundTrip(r)
}

// A tally is the answers to one kind of acknowledgement.
type tally struct {
	sync.Mutex
	codes map[string]int // items
	times []time.Duration
}

func (t *tally) note(err error, took time.Duration) {
	t.Lock()
	defer t.Unlock()
	if took > core.ClientPatience {
		t.codes["of all, over 2 s"] += *size
	}
	switch problem := client.AsProblem(err); {
	case err == nil:
		t.times = append(t.times, took)
	case problem != nil:
		t.codes[problem.Code] += *size
	default:
		t.codes["unanswered"] += *size
	}
}

func (t *tally) String() string {
	if slices.Sort(t.times); len(t.times) == 0 {
		return fmt.Sprint("none accepted; ", t.codes)
	}
	at := func(percent int) time.Duration {
		return t.times[len(t.times)*percent/100].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("%.0f items/s, p50 %v, p99 %v; others %v", float64(len(t.times)**size)/length.Seconds(), at(50), at(99), t.codes)
}

func main() {
	flag.Parse()
	ctx := context.Background()
	relay := client.NewNode(*url, &http.Client{Timeout: 5 * time.Second, Transport: asking{&http.Transport{MaxIdleConnsPerHost: 1 << 14, ExpectContinueTimeout: time.Minute}}})
	g, err := relay.Genesis(ctx)
	if err != nil {
		log.Fatal(err)
	}
	network, acks := g.Network(), []client.Ack{client.AckLogged, client.AckReplicated}
	tallies := []*tally{{codes: map[string]int{}}, {codes: map[string]int{}}}
	var sending sync.WaitGroup
	start, gap := time.Now(), time.Duration(*size)*time.Second/time.Duration(*rate)
	for i := range int((*warmUp + *length) / gap) {
		due := start.Add(time.Duration(i) * gap)
		time.Sleep(time.Until(due))
		sending.Go(func() {
			bodies := make([]item.Body, *size)
			for j := range bodies {
				bodies[j] = fixture.Must(item.Item{
					Kind: item.Transaction, Network: network, Expiry: item.TimeOf(due.Add(time.Minute)),
					Nonce: rand.Uint64(), Payload: make([]byte, item.TypicalSize-item.HeaderSize),
				}.Encode())
			}
			_, err := relay.WithAck(acks[i%2]).SubmitBundle(ctx, bodies, fixture.ForgeItems(g.SetupSecret, network, item.IDs(bodies)))
			if due.Sub(start) >= *warmUp {
				tallies[i%2].note(err, time.Since(due))
			}
		})
	}
	sending.Wait()
	for i, ack := range acks {
		fmt.Printf("%-10s %v\n", ack, tallies[i])
	}
}
