// Gateway offers one relay a steady load, of single items or of bundles, and reports its answers: see journal/gateways.md.
// It forges its proofs, so it pays nothing of what a real client would.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

var (
	url     = flag.String("relay", "127.0.0.1:7400", "the relay's API")
	rate    = flag.Int("rate", 2000, "items a second")
	size    = flag.Int("bundle", 1, "items in each submission")
	warmUp  = flag.Duration("warm-up", 5*time.Second, "load that is not counted")
	length  = flag.Duration("for", 10*time.Second, "load that is")
	ack     = flag.String("ack", "both", "logged, replicated, or both in turn")
	life    = flag.Duration("life", time.Minute, "the longest that an item lives; the shortest is -least-life")
	least   = flag.Duration("least-life", time.Minute, "")
	every   = flag.Duration("every", 0, "also report the answers of each such span")
	record  = flag.String("record", "", "a file for an item of each submission that an answer called accepted or unconfirmed")
	checked = flag.String("check", "", "send nothing, and fail unless the items of such a file end as included")
	bare    = flag.Bool("bare", false, "send over bare sockets, and not by the Go client")
	rise    = flag.Bool("rise", false, "have the load rise evenly during the warm-up, and not leap")
	// On a full line, asking first cut the late or missing answers from 48% to 12%. It is off since it costs each upload a round trip.
	// Give it to measure a relay that can't read all uploads. See journal/bugs/bug-432-a-starved-gateway-does-not-answer.md.
	polite = flag.Bool("ask-first", false, "hold each upload back until the relay wants it")
)

const patience = 5 * time.Second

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
	if t.codes == nil {
		t.codes = map[string]int{}
	}
	if took > core.ClientPatience {
		t.codes["of all, over 2 s"] += *size
	}
	switch problem := client.AsProblem(err); {
	case err == nil:
		t.times = append(t.times, took)
	case problem != nil:
		t.codes[problem.Code] += *size
	default:
		t.codes["unanswered:"+err.Error()[strings.LastIndex(err.Error(), ":")+1:]] += *size
	}
}

// take reports the answers of a span, and begins the next.
func (t *tally) take(span time.Duration) string {
	t.Lock()
	defer t.Unlock()
	times, codes := t.times, t.codes
	t.times, t.codes = nil, nil
	if slices.Sort(times); len(times) == 0 {
		return fmt.Sprint("none accepted; ", codes)
	}
	at := func(percent int) time.Duration { return times[len(times)*percent/100].Round(100 * time.Microsecond) }
	return fmt.Sprintf("%.0f items/s, p50 %v, p99 %v; others %v", float64(len(times)**size)/span.Seconds(), at(50), at(99), codes)
}

func main() {
	flag.Parse()
	ctx := context.Background()
	relay := client.NewNode(*url, &http.Client{Timeout: patience, Transport: asking{&http.Transport{MaxIdleConnsPerHost: 1 << 14, ExpectContinueTimeout: time.Minute}}})
	g, err := relay.Genesis(ctx)
	switch {
	case err != nil:
	case *checked != "":
		err = check(ctx, relay, *checked)
	default:
		err = offer(ctx, relay, g)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func offer(ctx context.Context, relay *client.Node, g *genesis.Genesis) error {
	acks := map[string][]client.Ack{"logged": {client.AckLogged}, "replicated": {client.AckReplicated}, "both": {client.AckLogged, client.AckReplicated}}[*ack]
	if acks == nil || *least > *life {
		return fmt.Errorf("-ack is %q, and lives are from %v to %v", *ack, *least, *life)
	}
	told, err := newLedger(cmp.Or(*record, os.DevNull))
	if err != nil {
		return err
	}
	network, tallies, lately := g.Network(), make([]tally, len(acks)), new(tally)
	submit := func(bodies []item.Body, ack client.Ack) error {
		_, err := relay.WithAck(ack).SubmitBundle(ctx, bodies, fixture.ForgeItems(g.SetupSecret, network, item.IDs(bodies)))
		return err
	}
	if *bare {
		submit = (&bareClient{forger: fixture.Must(proof.NewStandIn(g)).Unmetered()}).submit
	}
	var sending sync.WaitGroup
	start, gap := time.Now(), time.Duration(*size)*time.Second/time.Duration(*rate)
	go func() {
		for now := range time.Tick(*every) {
			fmt.Printf("%5.0f s    %s\n", now.Sub(start).Seconds(), lately.take(*every))
		}
	}()
	for i := range int((*warmUp + *length) / gap) {
		due := start.Add(time.Duration(i) * gap)
		if *rise && rand.N(*warmUp) > due.Sub(start) {
			continue
		}
		time.Sleep(time.Until(due))
		sending.Go(func() {
			bodies := make([]item.Body, *size)
			for j := range bodies {
				bodies[j] = fixture.Must(item.Item{
					Kind: item.Transaction, Network: network, Expiry: item.TimeOf(due.Add(*least + rand.N(*life-*least+1))),
					Nonce: rand.Uint64(), Payload: make([]byte, item.TypicalSize-item.HeaderSize),
				}.Encode())
			}
			err := submit(bodies, acks[i%len(acks)])
			if problem := client.AsProblem(err); err == nil || problem != nil && problem.Code == string(core.CodeUnconfirmed) {
				told.add(bodies[rand.N(len(bodies))])
			}
			if lately.note(err, time.Since(due)); due.Sub(start) >= *warmUp {
				tallies[i%len(acks)].note(err, time.Since(due))
			}
		})
	}
	sending.Wait()
	for i, ack := range acks {
		fmt.Printf("%-10s %v\n", ack, tallies[i].take(*length))
	}
	return told.close()
}
