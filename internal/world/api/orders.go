package api

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const (
	// orderHoldSeconds is the longest that a request waits for its order to end.
	orderHoldSeconds = 20
	// outcomeKept is how long an ended order can be asked about by its ID. After that, it must be sent again.
	outcomeKept = 10 * time.Minute
)

// An orderDesk pays the orders that a ProofService is given. It has them only in memory, since they are secrets.
type orderDesk struct {
	ctx     context.Context // of the service: a payment outlives its request
	service ProofService

	mu     sync.Mutex
	orders map[item.Hash]*heldOrder
	paying int
}

type heldOrder struct {
	ended   chan struct{}
	outcome client.Outcome // once it has
}

func (h *heldOrder) hasEnded() bool {
	select {
	case <-h.ended:
		return true
	default:
		return false
	}
}

func readOrder(w http.ResponseWriter, r *http.Request) (client.Payment, error) {
	start, badStart := queried(r, "start_ms", 0, math.MaxInt64)
	unsent, badUnsent := queried(r, "unsent_until_ms", 0, math.MaxInt64)
	if start == 0 && badStart == nil {
		badStart = errors.New("start_ms: an order needs the start that its sender signed")
	}
	signed, err := readSigned(w, r, 1)
	if err := cmp.Or(badStart, badUnsent, err); err != nil {
		return client.Payment{}, err
	}
	order := item.Order{Last: signed[0].Body, Start: item.Time(start), Key: signed[0].Key, Signature: signed[0].Signature}
	return client.Payment{Order: &order, UnsentUntil: time.UnixMilli(unsent)}, order.Check()
}

func (d *orderDesk) take(w http.ResponseWriter, r *http.Request) {
	p, err := readOrder(w, r)
	if err != nil {
		turnDown(w, http.StatusUnprocessableEntity, err)
		return
	}
	// Its terms are public, so only its signature may get it a place and a record.
	if _, err := d.service.Wallet.ProveSigned(r.Context(), p.Order.Item(0)); proof.Failed(err) {
		turnDown(w, http.StatusServiceUnavailable, err)
		return
	} else if err != nil {
		answerWithJSON(w, "application/json", http.StatusOK, client.OutcomeOf(p.Order.ID(), client.Fate{}, err))
		return
	}
	if held := d.begin(p); held == nil {
		turnDown(w, http.StatusServiceUnavailable, errors.New("the service is paying as many orders as it can: send this one again later"))
	} else {
		held.answer(w, r, p.Order.ID())
	}
}

// begin pays an order, unless that is under way. It returns nil if there is no room.
func (d *orderDesk) begin(p client.Payment) *heldOrder {
	id := p.Order.ID()
	d.mu.Lock()
	defer d.mu.Unlock()
	if held := d.orders[id]; held != nil && !held.hasEnded() {
		return held
	}
	if d.paying == client.MaxOrders {
		return nil
	}
	held := &heldOrder{ended: make(chan struct{})}
	d.orders[id], d.paying, p.Records = held, d.paying+1, d.service.Records
	go d.pay(p, held)
	return held
}

func (d *orderDesk) pay(p client.Payment, held *heldOrder) {
	id := p.Order.ID()
	fate, err := d.service.Wallet.Pay(d.ctx, p)
	held.outcome = client.OutcomeOf(id, fate, err)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.paying--
	close(held.ended)
	time.AfterFunc(outcomeKept, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.orders[id] == held {
			delete(d.orders, id)
		}
	})
}

func (d *orderDesk) tell(w http.ResponseWriter, r *http.Request) {
	var id item.Hash
	if err := id.UnmarshalText([]byte(r.PathValue("id"))); err != nil {
		turnDown(w, http.StatusUnprocessableEntity, err)
		return
	}
	d.mu.Lock()
	held := d.orders[id]
	d.mu.Unlock()
	if held == nil {
		turnDown(w, http.StatusNotFound, errors.New("the service does not have that order now, and it may be paid: send it again"))
		return
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // as in readSigned
	held.answer(w, r, id)
}

func (h *heldOrder) answer(w http.ResponseWriter, r *http.Request, id item.Hash) {
	seconds, err := queried(r, "wait", orderHoldSeconds, orderHoldSeconds)
	if err != nil { // the order is being paid, so this is no time for an error
		seconds = orderHoldSeconds
	}
	select {
	case <-h.ended:
	case <-r.Context().Done():
	case <-time.After(time.Duration(seconds) * time.Second):
	}
	if h.hasEnded() {
		answerWithJSON(w, "application/json", http.StatusOK, h.outcome)
	} else {
		answerWithJSON(w, "application/json", http.StatusOK, client.Outcome{Order: id, State: client.StatePending})
	}
}
