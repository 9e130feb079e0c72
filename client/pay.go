package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/turn"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// mostResendPause gives an item several more tries within its life, each at another relay.
	mostResendPause = 16 * time.Second
	// mostPollPause is how long nodes hold a question while its item is pending. Those that don't are asked at least so often.
	mostPollPause = 2 * time.Second
)

var (
	// ErrForgotten means that nodes no longer keep the batches that could show whether a payment was made. It comes with ErrUndecided.
	ErrForgotten = errors.New("the nodes have forgotten its fate, so no other item is issued; ask a trusted builder that keeps more batches")
	// ErrNameTaken means that a payment's name is that of another payment, which is made, or may be.
	ErrNameTaken = errors.New("the name is another payment's")
)

// A Payment is for [Wallet.Pay].
type Payment struct {
	// Records is a folder on a disk that you won't lose or roll back. A named payment is refused unless the folder has been
	// begun, with an empty file begun.txt. Make that once, by hand: if a program makes it at each start, a lost folder pays everything again.
	Records string
	// Name tells the payment from the others in that folder, as an invoice's number does. It has up to 80 bytes, and no unseen
	// character or stray space. A name of digits alone is a number, so 0017 is 17.
	Name string
	// Item is what to pay. It has no expiry. A nonce of 0 is replaced by [NewNonce], unless ZeroNonce is set.
	Item      item.Item
	ZeroNonce bool
	// Lifetime is that of each item that is issued, or 0 for DefaultLifetime.
	Lifetime time.Duration
	// OnItem, unless it is nil, is told of each item that the call waits for, before the item is sent.
	OnItem func(item.Body)

	// Order, unless it is nil, is a payment that was signed earlier, and takes the place of Name, Item and Lifetime.
	// It is paid at most once even if its record is lost, or if other machines pay it too. Concurrent calls of one wallet share bundles.
	Order *item.Order
	// UnsentUntil is the caller's word that nobody had sent the order before this time, as when it has just come from its signer.
	// It is needed for an order that is older than the nodes' batches. A retry must give the same time, and never the time of the retry.
	UnsentUntil time.Time
}

// Pay gets a payment included exactly once, however often it is called with that name, killed, or run twice at once. It returns the included item's fate.
//
// It records each item before it signs it, and issues another only once the last one's fate is a final `never`. So it outlasts any halt, until ctx ends.
// It takes no refusal for proof, and believes an ending only from a node in [Wallet.Trusted], from a third of the builders, or from
// over a tenth of the relays. docs/paying.md has the record's format, and all that the call trusts.
//
// After any error it is safe to call Pay again. With ErrUndecided the payment may be made, so don't make it under another name.
// Any other error shows that it is not made: ErrExpired, for one, means that every relay rejected the item and it has ended, or that an order has [ErrLapsed].
func (w *Wallet) Pay(ctx context.Context, p Payment) (Fate, error) {
	return w.pay(ctx, p, text.OnDisk())
}

// An unpaidError comes with evidence that a payment is not made, and is not on its way.
type unpaidError struct{ error }

func (e unpaidError) Unwrap() error { return e.error }

// pay has the rule for all errors: a failure leaves a payment undecided, unless something shows otherwise.
func (w *Wallet) pay(ctx context.Context, p Payment, writer text.Writer) (Fate, error) {
	pay := w.payNamed
	if p.Order != nil {
		pay = w.payOrder
	}
	fate, err := pay(ctx, p, writer)
	if _, unpaid := errors.AsType[unpaidError](err); err == nil || unpaid {
		return fate, err
	}
	if errors.Is(err, ErrExpired) { // another process has issued the next item since
		return Fate{}, fmt.Errorf("%w: %v", ErrUndecided, err)
	}
	return Fate{}, fmt.Errorf("%w: %w", ErrUndecided, err)
}

func (w *Wallet) payNamed(ctx context.Context, p Payment, writer text.Writer) (Fate, error) {
	r, err := openNamed(p.Records, p.Name, writer)
	if err != nil {
		return Fate{}, err
	}
	if err = w.runErrand(ctx, p, r); err == nil {
		return r.fate(), nil
	}
	switch unread := r.read(); { // a page may have been written, though its write failed
	case unread != nil:
		return Fate{}, errors.Join(err, unread)
	case r.last.State == stateIssued, r.last.State == StateIncluded && !errors.Is(err, ErrNameTaken):
		return Fate{}, fmt.Errorf("item %v is %s: %w", r.last.ID, r.last.State, err)
	}
	return Fate{}, unpaidError{err}
}

func (w *Wallet) runErrand(ctx context.Context, p Payment, r *record) error {
	if w.key == nil {
		return errNoKey
	}
	p.Lifetime = cmp.Or(p.Lifetime, DefaultLifetime)
	p.Item.Network, p.Item.Sender, p.Item.Kind = w.network, w.key.Sender(), cmp.Or(p.Item.Kind, item.Transaction)
	err := w.checkPayment(p)
	errand := &errand{wallet: w.WithSigner(w.key), payment: p, record: r}
	errand.wallet.first.Store(w.first.Load())
	for err == nil && (r.last.State != StateIncluded || !p.isMadeBy(r.last.body)) {
		err = errand.step(ctx)
	}
	if err == nil {
		w.first.Store(errand.wallet.first.Load())
	}
	return err
}

// checkRecipient refuses to pay the zero account, which is what a recipient that is left out comes to.
func checkRecipient(it item.Item) error {
	if it.Kind == item.Transaction && it.Amount > 0 && it.Target == (item.Hash{}) {
		return errors.New("the payment has an amount, and no target to pay it to")
	}
	return nil
}

func (w *Wallet) checkPayer() error {
	switch {
	case !w.chain:
		return ErrNoChain
	case len(w.relays) == 0:
		return errors.New("the wallet has no relays")
	}
	return nil
}

func (w *Wallet) checkPayment(p Payment) error {
	switch err := w.checkPayer(); {
	case err != nil:
		return err
	case p.Item.Expiry != 0:
		return errors.New("a payment has no expiry, since each of its items gets its own")
	case p.Lifetime <= w.minLife || p.Lifetime > item.MaxLifetime:
		return fmt.Errorf("a lifetime of %v, want over %v and at most %v", p.Lifetime, w.minLife, item.MaxLifetime)
	}
	_, err := p.Item.Encode()
	return err
}

func (p Payment) statesNonce() bool { return p.Item.Nonce != 0 || p.ZeroNonce }

// isMadeBy passes over the fee, so that a later call may offer another for the next item.
func (p Payment) isMadeBy(body item.Body) bool {
	it, issued := p.Item, body.Decode()
	if it.Expiry, it.Fee = issued.Expiry, issued.Fee; !p.statesNonce() {
		it.Nonce = issued.Nonce
	}
	same, _ := it.Encode() // the payment has been checked
	return bytes.Equal(same, body)
}

// An errand is one call of Pay.
type errand struct {
	wallet  *Wallet // its own copy, so that it can leave a relay that other calls stay with
	payment Payment
	record  *record
	own     item.ID // the last item that this call tried to issue
}

// step adds a page to the record, or finds that another process has.
func (e *errand) step(ctx context.Context) error {
	last := e.record.last
	open := last.State == stateIssued
	if (open || last.State == StateIncluded) && !e.payment.isMadeBy(last.body) {
		// Another payment's item frees the name by ending as `never`.
		if it := last.body.Decode(); !open || lifeLeft(last.body) > 0 || it.Network != e.wallet.network {
			return fmt.Errorf("%w: item %v is %s, and pays %d from %v to %v with nonce %d on network %v", ErrNameTaken, last.ID, last.State, it.Amount, it.Sender, it.Target, it.Nonce, it.Network)
		}
	}
	panels, err := e.wallet.panels()
	switch {
	case err != nil:
		return err
	case open:
		return e.settle(ctx, panels)
	}
	if err := checkRecipient(e.payment.Item); err != nil { // only now, so that what an earlier release issued can still end
		return err
	}
	pages := e.record.pages
	if err := e.awaitRelay(ctx); err != nil || e.record.pages > pages {
		return err
	}
	body, err := e.nextItem()
	if err != nil {
		return err
	}
	e.own = body.ID()
	return e.record.add(issueOf(body))
}

// nextItem keeps the nonce of the payment's earlier items, so that an application which refuses used nonces is a second guard.
func (e *errand) nextItem() (item.Body, error) {
	it := e.payment.Item
	if last := e.record.last; last.body != nil && e.payment.isMadeBy(last.body) {
		it.Nonce = last.body.Nonce()
	} else if !e.payment.statesNonce() {
		it.Nonce = NewNonce()
	}
	if e.payment.statesNonce() { // or else an equal payment under another name could get this very item, and both be told as paid
		taken, err := turn.Take(e.payment.Records, turn.Place(it), true)
		if err != nil {
			return nil, err
		}
		defer taken.Close()
		defer time.Sleep(time.Millisecond)
	}
	undated, _ := it.Encode() // the payment has been checked
	it.Expiry = expiries.expiry(undated.ID(), e.payment.Lifetime)
	return it.Encode()
}

// settle sends the record's open item for as long as it lives and may be missing, and records its ending.
func (e *errand) settle(ctx context.Context, panels []panel) error {
	open, said := e.record.last, poll{}
	if e.payment.OnItem != nil {
		e.payment.OnItem(open.body)
	}
	c := courier{wallet: e.wallet, body: open.body, pause: patience}
	var due time.Time
	for pause, polls := pollInterval, 0; ; pause, polls = min(pause+pause/8, mostPollPause), polls+1 {
		// An earlier call may have got the item in, so that is asked first.
		if (polls > 0 || open.ID == e.own) && !said.carried() && e.payment.isMadeBy(open.body) {
			if err := c.sendIfDue(ctx); err != nil {
				return err
			}
		}
		if !wait.For(ctx, time.Until(due)) {
			return ctx.Err()
		}
		due = time.Now().Add(pause)
		said = e.wallet.poll(ctx, panels, open.body)[0]
		if end, ok := said.ending(panels); ok {
			open.State, open.Height = end.State, end.Height
			err := e.record.add(open)
			if err == nil && e.record.last.State == StateNever && open.ID == e.own && c.rejection != nil {
				err = fmt.Errorf("%w, and another would fare no better: %w", ErrExpired, c.rejection)
			}
			return err
		}
		pages := e.record.pages
		if err := e.record.read(); err != nil || e.record.pages > pages { // another process may know better nodes
			return err
		}
		if said.forgotten(panels) {
			return ErrForgotten
		}
		if err := said.short(panels); err != nil {
			return err
		}
	}
}

// A courier takes one item to one relay after another, since a relay that accepts it may be lying.
type courier struct {
	wallet    *Wallet
	body      item.Body
	proven    Submission // once it has been sent
	due       time.Time
	pause     time.Duration
	rejection error // unless some relay has ever answered otherwise
}

// sendIfDue fails only if the item can't be proven.
func (c *courier) sendIfDue(ctx context.Context) (err error) {
	w, first := c.wallet, c.proven.Body == nil
	if time.Now().Before(c.due) || lifeLeft(c.body) <= w.minLife && !first || lifeLeft(c.body) <= 0 {
		return nil
	}
	if !first {
		w.first.Store((w.first.Load() + 1) % int64(len(w.relays)))
	} else if c.proven, err = wait.Interruptibly(ctx, func() (Submission, error) { return w.Prove(c.body.Decode()) }); err != nil {
		return err
	}
	d := w.deliver(c.proven.bundle())
	if _, err := d.submit(ctx); !d.rejectedByAll() {
		c.rejection = nil
	} else if w.complain(ctx, err); first {
		c.rejection = d.failure()
	}
	c.due, c.pause = time.Now().Add(c.pause), min(2*c.pause, mostResendPause)
	return nil
}

// awaitRelay returns once some relay could take an item, or another process has added to the record. An item that is issued with none in reach, or by a clock that
// is hours off, could be forgotten before the wallet can ask about it, and would then hold its payment up for ever.
func (e *errand) awaitRelay(ctx context.Context) error {
	w, pages := e.wallet, e.record.pages
	for pause := pollInterval; ; pause = min(2*pause, maxPause) {
		// Otherwise each item would be too old when it is made.
		fits := func(lead time.Duration) bool { return lead <= item.MaxLifetime && e.payment.Lifetime+lead > w.minLife }
		if found, err := w.findRelay(ctx, fits); found || err != nil {
			return err
		}
		waited := wait.For(ctx, pause)
		if err := e.record.read(); err != nil || e.record.pages > pages {
			return err
		}
		if !waited {
			return fmt.Errorf("no relay was ready: %w", ctx.Err())
		}
	}
}

// findRelay moves the wallet to a relay that is ready, and whose clock this machine's leads by a time that fits. It fails if no relay could ever be such.
func (w *Wallet) findRelay(ctx context.Context, fits func(lead time.Duration) bool) (found bool, _ error) {
	var unfit []error
	for i := range w.relays {
		at := (int(w.first.Load()) + i) % len(w.relays)
		asking, cancel := context.WithTimeout(ctx, answerWithin+uploadTime)
		status, err := w.relays[at].Status(asking)
		cancel()
		switch lead, url := item.TimeOf(time.Now()).Sub(status.Time), w.relays[at].URL(); {
		case err != nil:
			w.complain(ctx, err)
		case status.Network != w.network:
			unfit = append(unfit, fmt.Errorf("relay %s is of network %v, and not of %v", url, status.Network, w.network))
		case status.Role == "builder":
			unfit = append(unfit, fmt.Errorf("%s is a builder, and only relays take items", url))
		case status.Role == "follower" && len(w.Trusted)+len(w.Builders) == 0:
			unfit = append(unfit, fmt.Errorf("%w: %s is a follower, which has no seat and counts only if it is trusted", ErrTooFewNodes, url))
		case !status.Ready:
			w.complain(ctx, fmt.Errorf("relay %s is not ready: %s", url, status.NotReady))
		case !fits(lead):
			unfit = append(unfit, fmt.Errorf("this machine's clock is %v off that of relay %s; set it, and try again", lead.Round(time.Second), url))
		default:
			w.first.Store(int64(at))
			return true, nil
		}
	}
	err := errors.Join(unfit...)
	if err != nil && len(unfit) < len(w.relays) {
		w.complain(ctx, err)
		return false, nil
	}
	return false, err
}

func (w *Wallet) complain(ctx context.Context, err error) {
	if w.OnFailure != nil && ctx.Err() == nil {
		w.OnFailure(err)
	}
}
