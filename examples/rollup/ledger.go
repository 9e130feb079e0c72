package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/embed"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	supply = 1_000_000_000
	// staleAfter is how old a ledger may be and still say who can pay.
	staleAfter = 15 * time.Second
)

// ledger is the rollup's state. It is in memory: a node that starts executes every batch again.
type ledger struct {
	bank    item.Hash
	own     *client.Node // the node that it serves
	builder *client.Node // its source of batches

	mu       sync.RWMutex
	height   uint64
	time     item.Time
	balances map[item.Hash]uint64
	used     map[payment]bool // a set, since nonces may be random. It only grows
}

// A payment is executed once, whichever of its items come.
type payment struct {
	sender item.Hash
	nonce  uint64
}

func newLedger(bank item.Hash, own, builder *client.Node) *ledger {
	return &ledger{bank: bank, own: own, builder: builder, balances: map[item.Hash]uint64{bank: supply}, used: map[payment]bool{}}
}

// objection says why an item can't be executed now, or returns "".
func (l *ledger) objection(it item.Item) string {
	switch has := l.balances[it.Sender]; {
	case it.Kind != item.Transaction:
		return "this chain carries only payments"
	case l.used[payment{it.Sender, it.Nonce}]:
		return fmt.Sprintf("the sender has used nonce %d", it.Nonce)
	case it.Amount > has || it.Fee > has-it.Amount:
		return fmt.Sprintf("the sender has %d, and can't pay %d and a fee of %d", has, it.Amount, it.Fee)
	}
	return ""
}

// Check implements embed.Checker. A ledger that is behind declines nothing: it fails, so that the client tries again or elsewhere.
// But it passes what it can, since after a long outage the chain makes no block until it has an item.
func (l *ledger) Check(ctx context.Context, body item.Body) (string, error) {
	judge := func() (reason string, behind error) {
		l.mu.RLock()
		defer l.mu.RUnlock()
		return l.objection(body.Decode()), l.behind()
	}
	if reason, _ := judge(); reason == "" {
		return "", nil
	}
	late := l.catchUp(ctx)
	reason, behind := judge()
	if err := cmp.Or(late, behind); reason != "" && err != nil {
		return "", err
	}
	return reason, nil
}

// catchUp waits briefly for the ledger to execute all that its own node may have told a client is final.
// A relay tells fates on the builder's word, before its own checkpoint has risen, so the builder is asked too.
func (l *ledger) catchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	status, err := l.own.Status(ctx)
	if err != nil {
		return fmt.Errorf("ask its node for the chain's height: %w", err)
	}
	var final uint64
	_, _ = fmt.Sscanf(status.Chain.Checkpoint, "%d", &final) // it begins with its height, and is empty until a batch is final
	latest, err := l.builder.BatchContents(ctx, 0, 0, 1)
	if err != nil {
		return fmt.Errorf("ask the builder for the chain's height: %w", err)
	}
	final = max(final, latest.Batch.Height)
	for ; ; time.Sleep(10 * time.Millisecond) {
		l.mu.RLock()
		height := l.height
		l.mu.RUnlock()
		if height >= final {
			return nil
		} else if ctx.Err() != nil {
			return fmt.Errorf("the ledger is behind, at height %d of %d", height, final)
		}
	}
}

// behind fails if the ledger is too old to speak for, as after a restart, when every account is as it was at first.
func (l *ledger) behind() error {
	if item.TimeOf(time.Now()).Sub(l.time) > staleAfter {
		return fmt.Errorf("the ledger is behind, at height %d", l.height)
	}
	return nil
}

// Order implements embed.Orderer. The bank's payments come first, so that their money can be spent in the same block.
func (l *ledger) Order(_ context.Context, draft *batch.Batch) (batch.Order, error) {
	order := batch.Order{Rest: batch.ByFee}
	for _, e := range draft.Ordered() {
		if e.Body.Sender() == l.bank && len(order.Top) < batch.MaxTop {
			order.Top = append(order.Top, e.ID)
		}
	}
	return order, nil
}

// execute checks each item again: its sender may have spent the money or the nonce since, or its relay may not have asked.
func (l *ledger) execute(b *batch.Batch) {
	ordered := b.Ordered()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range ordered {
		if it := e.Body.Decode(); l.objection(it) == "" {
			l.balances[it.Sender] -= it.Amount + it.Fee // the fee is burnt
			l.balances[it.Target] += it.Amount
			l.used[payment{it.Sender, it.Nonce}] = true
		}
	}
	l.height, l.time = b.Height, b.Time
}

// follow executes every final batch in turn. It takes the builder's word for none.
func (l *ledger) follow(ctx context.Context, node embed.Config) {
	for next := uint64(1); ctx.Err() == nil; {
		file, err := fetch(ctx, l.builder, next)
		if err != nil { // most often, there is no such batch yet
			time.Sleep(200 * time.Millisecond)
		} else if b, err := embed.OpenWitnessed(node, file); err != nil || b.Height != next {
			slog.Error("the builder served a batch that is not shown to be final", "height", next, "err", err)
			time.Sleep(time.Second)
		} else {
			l.execute(b)
			next++
		}
	}
}

func fetch(ctx context.Context, builder *client.Node, height uint64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	return builder.FinalBatch(ctx, height)
}

// ServeHTTP answers GET /ACCOUNT.
func (l *ledger) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var account item.Hash
	if err := account.UnmarshalText([]byte(r.URL.Path[1:])); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	late := l.catchUp(r.Context())
	l.mu.RLock()
	answer, err := map[string]uint64{"height": l.height, "balance": l.balances[account]}, cmp.Or(late, l.behind())
	l.mu.RUnlock()
	if err != nil {
		w.Header().Set("Retry-After", "1")
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(answer) // a failure means that the client has gone
}
