package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// accountItems are asked for in each read of an account, which is of its pending and its included items in turn.
	accountItems = 10
	// One file of evidence in verifyOneIn is verified, since that takes a client milliseconds.
	verifyOneIn = 100
	// askers have a connection each. A read that finds none free waits, and that counts.
	askers = 1000
)

var (
	errWrong = errors.New("wrong")
	// errBehind is no failure: a follower hears that a batch is final a little after its builder does.
	errBehind = errors.New("not final here yet")
)

// A read is about an included item.
type read struct {
	turn   int
	due    time.Time
	body   item.Body
	height uint64
}

type asker struct {
	node     *client.Node
	verifier *verify.Verifier
}

var kinds = []string{"fates", "items", "accounts", "evidence"}

func (a asker) ask(ctx context.Context, r read) error {
	var right bool
	var err error
	switch id, sender := r.body.ID(), r.body.Sender(); kinds[r.turn%len(kinds)] {
	case "fates":
		var fates []client.Fate
		fates, err = a.node.Fates(ctx, []client.Question{{ID: id, Expiry: r.body.Expiry()}})
		if err == nil && fates[0].State == client.StatePending {
			return errBehind
		}
		right = err == nil && fates[0].State == client.StateIncluded && fates[0].Height == r.height
	case "items":
		var story client.Story
		story, err = a.node.Story(ctx, id)
		if err == nil && !story.Final {
			return errBehind
		}
		right = story.Final && story.Height == r.height && story.Item != nil && story.Item.Nonce == r.body.Nonce()
	case "accounts":
		right, err = a.account(ctx, sender, r)
	case "evidence":
		var file []byte
		if file, err = a.node.Inclusion(ctx, r.height, id); err == nil && rand.N(verifyOneIn) == 0 {
			shown, err := a.verifier.SignedOnly().Inclusion(file, id)
			right = err == nil && shown.Final && shown.Height == r.height
		} else {
			right = true
		}
	}
	if err == nil && !right {
		return fmt.Errorf("%w: of item %d, at height %d", errWrong, r.body.Nonce(), r.height)
	}
	return err
}

func (a asker) account(ctx context.Context, sender item.Hash, r read) (right bool, _ error) {
	if r.turn/len(kinds)%2 == 0 {
		page, err := a.node.Pending(ctx, client.From(sender), "", accountItems)
		return !slices.ContainsFunc(page.Items, func(it client.PoolItem) bool { return it.Sender != sender }), err
	}
	page, err := a.node.Included(ctx, client.From(sender), "", accountItems)
	if err == nil && page.Searched.ToHeight < r.height {
		return false, errBehind
	}
	return len(page.Items) > 0 && page.Items[0].Height >= r.height && page.Items[0].Item.Sender == sender, err
}

// askAll draws each read's item evenly from those of the history, and so its account as often as that sends.
func askAll(ctx context.Context, node *client.Node, l *load, r *result) {
	a, total := asker{node, newVerifier(ctx, l.network)}, int(length.Seconds()*float64(*reads))
	times, due := map[string][]time.Duration{}, make(chan read, total)
	r.FailedReads, r.Reads = map[string]int{}, map[string]*spread{"all": {}}
	var mu sync.Mutex
	var lateness []time.Duration
	var asking sync.WaitGroup
	for range askers {
		asking.Go(func() {
			for one := range due {
				late := time.Since(one.due)
				err := a.ask(ctx, one)
				kind, took := kinds[one.turn%len(kinds)], time.Since(one.due)
				mu.Lock()
				if errors.Is(err, errWrong) {
					log.Print(kind, ": ", err)
					r.Wrong++
				} else if errors.Is(err, errBehind) {
					r.Behind++
				} else if err != nil {
					r.FailedReads[kind+": "+cmp.Or(client.AsProblem(err), &client.Problem{Code: "no answer"}).Code]++
					took = time.Hour
				}
				lateness = append(lateness, late)
				times[kind], times["all"] = append(times[kind], took), append(times["all"], took)
				mu.Unlock()
			}
		})
	}
	began := time.Now()
	for turn := 0; turn < total && ctx.Err() == nil; turn++ {
		one := read{turn: turn, due: began.Add(time.Duration(turn) * time.Second / time.Duration(*reads))}
		for sent := l.sent(); one.height == 0 && ctx.Err() == nil; {
			number := sent - 1 - rand.N(min(sent, int(history.Seconds())**rate))
			b := l.bundleOf(number)
			one.body, one.height = l.body(number, b.expiry), b.height
		}
		time.Sleep(time.Until(one.due))
		due <- one
	}
	close(due)
	asking.Wait()
	wait.For(ctx, time.Until(began.Add(*length)))
	r.Late = spreadOf(lateness)
	for kind, took := range times {
		r.Reads[kind] = new(spreadOf(took))
	}
}

func newVerifier(ctx context.Context, n *network) *verify.Verifier {
	var checkpoint verify.Checkpoint
	status, err := n.builder.Status(ctx)
	if err == nil {
		err = checkpoint.UnmarshalText([]byte(status.Chain.Checkpoint))
	}
	v, unmade := verify.New(n.genesis)
	if err = errors.Join(err, unmade); err == nil {
		v, err = v.Trusting(checkpoint, func(after uint32) ([][]byte, error) { return n.builder.History(ctx, after) })
	}
	if err != nil {
		log.Panic(err) // which stops the network on its way
	}
	return v
}
