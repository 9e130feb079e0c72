// Finality offers a devnet a steady load of bundles, and reports how long items take from covered to final at one builder.
// It forges its proofs, so it pays nothing of what a real client would. See journal/the-chain-keeps-up.md.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

var (
	endpoints = flag.String("endpoints", "endpoints.json", "the devnet's")
	rate      = flag.Int("rate", 100_000, "items a second")
	size      = flag.Int("bundle", 100, "items in each submission")
	length    = flag.Duration("for", 70*time.Second, "of load; the ledger is full after a minute")
)

func main() {
	flag.Parse()
	var urls struct{ Relays, Builders []string }
	if err := json.Unmarshal(fixture.Must(os.ReadFile(*endpoints)), &urls); err != nil {
		log.Fatal(err)
	}
	builder := client.NewNode(urls.Builders[0], new(http.Client))
	interval := fixture.Must(builder.Genesis(context.Background())).BlockInterval()
	ctx, cancel := context.WithTimeout(context.Background(), *length+2*interval+8*time.Second)
	defer cancel()
	stream := fixture.Must(builder.Stream(ctx, client.FromNow))
	go offer(ctx, urls.Relays)
	follow(stream).report(builder)
}

// offer goes round the relays, whatever they answer.
func offer(ctx context.Context, urls []string) {
	var relays []*client.Node
	for _, url := range urls {
		relays = append(relays, client.NewNode(url, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1 << 10}}))
	}
	g := fixture.Must(relays[0].Genesis(ctx))
	network, payload := g.Network(), make([]byte, item.TypicalSize-item.HeaderSize)
	start, gap := time.Now(), time.Duration(*size)*time.Second/time.Duration(*rate)
	failures := make([]error, *length/gap)
	var sending sync.WaitGroup
	for i := range failures {
		due := start.Add(time.Duration(i) * gap)
		time.Sleep(time.Until(due))
		sending.Go(func() {
			bodies := make([]item.Body, *size)
			for j := range bodies {
				expiry := item.TimeOf(due.Add(25*time.Second + rand.N(35*time.Second)))
				bodies[j] = fixture.Must(item.Item{Kind: item.Transaction, Network: network, Expiry: expiry, Sender: item.Hash{byte(i), byte(j)}, Nonce: rand.Uint64(), Payload: payload}.Encode())
			}
			_, failures[i] = relays[i%len(relays)].SubmitBundle(ctx, bodies, fixture.ForgeItems(g.SetupSecret, network, item.IDs(bodies)))
		})
	}
	sending.Wait()
	answers := map[string]int{}
	for _, err := range failures {
		answer := "replicated"
		if problem := client.AsProblem(err); problem != nil {
			answer = problem.Code
		} else if err != nil {
			answer = "unanswered"
		}
		answers[answer] += *size
	}
	fmt.Println("answers, in items:", answers)
}

// A timeline is when a builder's stream said what, from its start.
type timeline struct {
	start          time.Time
	covered        map[set.Name]time.Duration
	decided, final map[uint64]time.Duration
	items, gaps    int
}

func follow(stream *client.Stream) *timeline {
	t := &timeline{start: time.Now(), covered: map[set.Name]time.Duration{}, decided: map[uint64]time.Duration{}, final: map[uint64]time.Duration{}}
	for e, err := stream.Next(); err == nil; e, err = stream.Next() {
		switch now := time.Since(t.start); {
		case e.Covered != nil:
			for _, s := range e.Covered.Segments {
				t.covered[s.Name], t.items = now, t.items+len(s.Items)
			}
		case e.Decided != nil:
			t.decided[e.Decided.Height] = now
		case e.Batch != nil:
			t.final[e.Batch.Height] = now
		default:
			t.gaps++
		}
	}
	return t
}

func (t *timeline) report(builder *client.Node) {
	var waits []float64
	for _, height := range slices.Sorted(maps.Keys(t.final)) {
		b := fixture.Must(batch.Decode(fixture.Must(builder.BatchFile(context.Background(), height))))
		dated := b.Time.Sub(item.TimeOf(t.start))
		fmt.Printf("batch %3d: %7d items, dated %5.1f s, decided after %.2f s, final after %.2f s more\n",
			height, b.Len(), dated.Seconds(), (t.decided[height] - dated).Seconds(), (t.final[height] - t.decided[height]).Seconds())
		for _, p := range b.Parts {
			if at, seen := t.covered[p.Name]; seen {
				waits = append(waits, slices.Repeat([]float64{(t.final[height] - at).Seconds()}, len(p.Entries))...)
			}
		}
	}
	fmt.Printf("%d items covered, %d of them final; %d gaps in the stream\n", t.items, len(waits), t.gaps)
	if slices.Sort(waits); len(waits) > 0 {
		fmt.Printf("covered to final: p50 %.2f s, p99 %.2f s, worst %.2f s\n", waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1])
	}
}
