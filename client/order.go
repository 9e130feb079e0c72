package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const (
	// orderClockSlack is how wrong a payer's clock may be, and leave it most of each item's life.
	orderClockSlack = 30 * time.Second
	// A poll is about one item, and about so many times more after each in which all had ended. A week's take eight polls.
	spanGrowth, mostSpan = 32, 1024
)

var (
	// ErrLapsed means that an order's deadline has passed, and that it is not paid and never can be. It comes with ErrExpired.
	ErrLapsed = errors.New("the order's deadline has passed")
	// ErrUnvouched means that an order is older than the nodes' batches, and that neither its record nor [Payment.UnsentUntil] speaks for that time. It comes with ErrForgotten.
	ErrUnvouched = errors.New("nothing shows that the order was not paid")
)

// SignOrder signs a payment once for a whole term, and uses no node and no prover. It sets the network, the sender and the expiry, which is the deadline.
// A nonce of 0 is replaced by [NewNonce], so each such call makes another order. To state a 0, use [item.SignOrder].
// Give each order a nonce of its own: equal orders with one nonce may have the same items, and then only one of them is paid.
func SignOrder(network item.Network, signer item.Signer, it item.Item, term item.Term) (item.Order, error) {
	if it.Nonce == 0 {
		it.Nonce = NewNonce()
	}
	last, err := LastItem(network, signer.Sender(), it, term)
	if err != nil {
		return item.Order{}, err
	}
	return item.SignOrder(signer, last, term.Start)
}

// LastItem checks a payment, and returns the item that [item.SignOrder] takes for it. It keeps the nonce as it is given.
func LastItem(network item.Network, sender item.Hash, it item.Item, term item.Term) (item.Body, error) {
	it.Network, it.Sender, it.Expiry, it.Kind = network, sender, term.Deadline, cmp.Or(it.Kind, item.Transaction)
	if err := checkRecipient(it); err != nil {
		return nil, err
	}
	return it.Encode()
}

// An orderErrand is one call of Pay with an order.
//
// Invariant: an item is sent only once each earlier item of the order is known to be in no batch: from the nodes, from
// the record, or, if the nodes have forgotten it, by the caller's word. So payers need share nothing, and any record may be lost or old.
type orderErrand struct {
	wallet  *Wallet
	payment Payment
	term    item.Term
	panels  []panel
	record  *record

	next      int // the first item that may yet be included
	forgotten int // the last item whose ending nobody can tell, or -1
	span      int // how many to ask about
	sending   orderSending
}

// orderSending is how far the item `next` has come.
type orderSending struct {
	proven    Submission // once it is in the record
	tries     int
	due       time.Time
	rejection error // unless some relay has ever answered otherwise
}

// payOrder takes no record for evidence that an order is unpaid, since another payer may have an item on its way.
func (w *Wallet) payOrder(ctx context.Context, p Payment, writer text.Writer) (Fate, error) {
	if err := p.Order.Check(); err != nil {
		return Fate{}, unpaidError{err}
	}
	if err := w.checkOrder(p); err != nil {
		return Fate{}, setupError{err}
	}
	r, err := openRecord(p.Records, p.Records+"/order-"+p.Order.ID().String(), writer)
	if err != nil {
		return Fate{}, setupError{err}
	}
	e := &orderErrand{wallet: w, payment: p, term: p.Order.Term(), record: r, forgotten: -1, span: 1}
	if r.last.body != nil && e.body(e.recorded()).ID() != r.last.ID {
		return Fate{}, setupError{fmt.Errorf("%w: %s has item %v, which is not of this order", ErrNameTaken, r.dir, r.last.ID)}
	}
	if e.follow(); r.last.State != StateIncluded && e.next < e.term.Items() {
		if e.panels, err = w.panels(); err != nil {
			return Fate{}, setupError{err}
		}
	}
	if err = e.run(ctx); errors.Is(err, ErrExpired) || proof.Invalid(err) && r.last.State == "" {
		return Fate{}, unpaidError{err}
	}
	if err != nil {
		return Fate{}, err
	}
	return r.fate(), nil
}

// notePaid claims the item first, so a record that says included is of an order that is paid, whichever release wrote it.
// If the claim fails, the item stays open in the record, and no later one is ever sent.
func (e *orderErrand) notePaid(index int, end Fate) error {
	if err := e.note(index, Fate{State: stateIssued}); err != nil || e.record.last.State == StateIncluded {
		return err
	}
	if err := e.claim(end.ID); err != nil {
		return err
	}
	return e.note(index, end)
}

// claim gives an included item to this order alone. An item shows nothing of its order's term, so equal orders with one nonce can have the same items.
func (e *orderErrand) claim(paid item.ID) error {
	own := e.payment.Order.ID().String()
	path := fmt.Sprintf("%s/%v.order", e.payment.Records, paid)
	if err := e.record.writer.Create(path, []byte(own), 0o666); !errors.Is(err, fs.ErrExist) {
		return err
	}
	written, err := os.ReadFile(path)
	var owner item.Hash
	if err = cmp.Or(err, owner.UnmarshalText(written)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if owner.String() != own {
		return unpaidError{fmt.Errorf("it can't be paid, since its item %v has paid the equal order %v; sign it again with a nonce of its own", paid, owner)}
	}
	return nil
}

func (w *Wallet) checkOrder(p Payment) error {
	switch err, network := w.checkPayer(), p.Order.Last.Network(); {
	case err != nil:
		return err
	case p.Records == "":
		return errors.New("a payment needs a folder for its record")
	case p.Name != "" || p.Lifetime != 0 || p.ZeroNonce || !reflect.ValueOf(p.Item).IsZero():
		return errors.New("an order has all its own terms, and is its own name")
	case network != w.network:
		return fmt.Errorf("the order is for network %v, and this is %v", network, w.network)
	case time.Until(p.UnsentUntil) > orderClockSlack:
		return errors.New("nobody can say that an order is unsent until a time that has yet to come")
	}
	return nil
}

func (e *orderErrand) body(index int) item.Body { return e.payment.Order.Item(index).Body }

// recorded is the index of the record's last item, or -1.
func (e *orderErrand) recorded() int {
	if e.record.last.body == nil {
		return -1
	}
	return e.term.Index(e.record.last.body.Expiry())
}

// follow passes the items that the record has left behind.
func (e *orderErrand) follow() {
	if e.record.last.State == StateNever {
		e.passTo(e.recorded() + 1)
	} else {
		e.passTo(e.recorded())
	}
}

func (e *orderErrand) passTo(index int) {
	if index > e.next {
		e.next, e.sending = index, orderSending{}
	}
}

// current is the index of the item that lives now, by this machine's clock.
func (e *orderErrand) current() int { return e.term.Index(item.TimeOf(time.Now()) + 1) }

func (e *orderErrand) run(ctx context.Context) error {
	said, pause := poll{}, pollInterval
	for first := true; e.record.last.State != StateIncluded; first = false {
		if e.forgotten >= 0 && e.next >= e.current() { // the later items have been searched too
			return e.unvouched()
		}
		if e.next == e.term.Items() {
			return cmp.Or(e.note(e.next-1, Fate{State: StateNever}), fmt.Errorf("%w: %w", ErrLapsed, ErrExpired))
		}
		// Another call may have got the item in, and a question costs less than a proof.
		if !first && !said.carried() && e.forgotten < 0 {
			if err := e.sendIfDue(ctx); err != nil {
				return err
			}
		}
		was, due := e.next, time.Now().Add(pause)
		var err error
		if said, err = e.survey(ctx); err != nil {
			return err
		}
		if pause = min(pause+pause/8, mostPollPause); e.next > was {
			said, pause = poll{}, pollInterval
		} else if !first && e.record.last.State != StateIncluded && !wait.For(ctx, time.Until(due)) {
			return ctx.Err()
		}
	}
	return nil
}

func (e *orderErrand) unvouched() error {
	until := time.UnixMilli(int64(e.term.Expiry(e.forgotten))).UTC().Format(time.RFC3339)
	return fmt.Errorf("%w before %s: %w", ErrUnvouched, until, ErrForgotten)
}

// questions lists a span of items from the next on, and then ever closer ones up to the last that has expired.
func (e *orderErrand) questions() (indices []int, span int) {
	current := e.current()
	for i := e.next; i < e.next+e.span && i <= max(e.next, current); i++ {
		indices = append(indices, i)
	}
	span = len(indices)
	for back := 1; current-back >= e.next+span; back *= 2 {
		indices = slices.Insert(indices, span, current-back)
	}
	return indices, span
}

// survey asks about the order's items, passes those that have ended, and returns what was said of the first.
func (e *orderErrand) survey(ctx context.Context) (poll, error) {
	indices, span := e.questions()
	open := e.record.last.State == stateIssued && e.recorded() == e.next
	q := inquiry{byDates: !open && lifeLeft(e.body(e.next)) < 0} // an item that is known to be issued must end as `never`
	for _, index := range indices {
		q.bodies = append(q.bodies, e.body(index))
	}
	said, err := e.wallet.pollTogether(ctx, e.panels, q)
	if err != nil {
		return nil, err
	}
	if err := said[0].short(e.panels); err != nil {
		return nil, setupError{err}
	}
	if len(said[0]) == 0 { // silence may be a mistake of the caller's
		_, err = e.findRelay(ctx)
		return said[0], err
	}
	for i, index := range indices {
		if end, _ := said[i].ending(e.panels); end.State == StateIncluded {
			return said[0], e.notePaid(index, end)
		}
	}
	if _, ended := said[0].ending(e.panels); open && ended {
		if err := e.note(e.next, Fate{State: StateNever}); err != nil {
			return nil, err
		}
	} else if open && said[0].forgotten(e.panels) {
		return nil, ErrForgotten
	} else if open {
		return said[0], nil
	}
	if rejection := e.sending.rejection; open && rejection != nil && e.recorded()+1 < e.term.Items() {
		return nil, fmt.Errorf("%w, and another would fare no better, though the order holds until its deadline: %w", ErrExpired, rejection)
	}
	e.pass(indices, said, span)
	return said[0], nil
}

// pass moves on past the items that have ended in a row, and past all up to one that is forgotten.
func (e *orderErrand) pass(indices []int, said []poll, span int) {
	for i, index := range indices {
		if _, ended := said[i].ending(e.panels); ended && index == e.next {
			e.passTo(index + 1)
		} else if !ended && said[i].forgotten(e.panels) {
			if e.passTo(index + 1); !e.vouchedFor(index) {
				e.forgotten = index
			}
		}
	}
	if e.next > indices[span-1] {
		e.span = min(spanGrowth*e.span, mostSpan)
	} else {
		e.span = 1
	}
}

// vouchedFor reports whether the caller's word covers all of an item's life. No honest node forgets a recent item, and one that may still live is never passed.
func (e *orderErrand) vouchedFor(index int) bool {
	expiry := time.UnixMilli(int64(e.term.Expiry(index)))
	return !expiry.After(e.payment.UnsentUntil) && time.Since(expiry) > storyRetention/2
}

// note brings the record up to an item's state, unless another process has taken it further. Every earlier item must have ended as `never`.
func (e *orderErrand) note(index int, to Fate) (err error) {
	for r := e.record; err == nil && r.last.State != StateIncluded; {
		switch last, at := r.last, e.recorded(); {
		case at > index, at == index && (last.State == to.State || last.State == StateNever):
			if to.State == StateIncluded {
				return fmt.Errorf("nodes say that item %v is included, and the record says that it never will be", to.ID)
			}
			return nil
		case at == index:
			last.State, last.Height = to.State, to.Height
			err = r.add(last)
		case last.State == stateIssued:
			last.State = StateNever
			err = r.add(last)
		default:
			err = r.add(issueOf(e.body(index)))
		}
	}
	return err
}

// sendIfDue sends the next item while it lives. It fails only if no later try could do better.
func (e *orderErrand) sendIfDue(ctx context.Context) error {
	w, s, body := e.wallet, &e.sending, e.body(e.next)
	if time.Now().Before(s.due) || s.proven.Body != nil && lifeLeft(body) <= w.minLife {
		return nil
	}
	if s.proven.Body == nil {
		s.due = time.Now().Add(patience)
		if issued, err := e.issue(ctx, body); err != nil || !issued {
			return err
		}
	}
	a := w.sendTogether(ctx, parcel{s.proven, s.tries})
	if p := AsProblem(a.err); !a.rejected || slices.Contains([]string{"expired", "expires_too_soon", "expires_too_late"}, p.Code) {
		s.rejection = nil
	} else if w.complain(ctx, a.err); s.tries == 0 {
		s.rejection = a.err
	}
	s.due, s.tries = time.Now().Add(min(patience<<min(s.tries, 8), mostResendPause)), s.tries+1
	return nil
}

// issue proves the next item and records it, if a relay could take it now. The caller's word can speak for no item that is in the record.
func (e *orderErrand) issue(ctx context.Context, body item.Body) (bool, error) {
	w := e.wallet
	if found, err := e.findRelay(ctx); err != nil || !found || lifeLeft(body) <= w.minLife {
		return false, err
	}
	if body.Expiry() <= item.TimeOf(e.payment.UnsentUntil) { // a later call with that word would pass over it
		return false, nil
	}
	if lifeLeft(body) > DefaultLifetime {
		w.complain(ctx, fmt.Errorf("the order can't be sent before %s", time.UnixMilli(int64(body.Expiry().Add(-DefaultLifetime))).UTC().Format(time.RFC3339)))
		return false, nil
	}
	alive, cancel := context.WithTimeout(ctx, lifeLeft(body)-w.minLife) // or a long queue would have the prover make only proofs of expired items
	defer cancel()
	proven, err := w.ProveSigned(alive, e.payment.Order.Item(e.next))
	if proof.Failed(err) {
		w.complain(alive, err)
		return false, nil
	}
	if err == nil {
		err = e.note(e.next, Fate{State: stateIssued})
	}
	if err != nil || e.record.last.State != stateIssued || e.recorded() != e.next {
		e.follow()
		return false, err
	}
	if e.sending.proven = proven; e.payment.OnItem != nil {
		e.payment.OnItem(body)
	}
	return true, nil
}

// A relayFinding is what Wallet.findRelay returns.
type relayFinding struct {
	found bool
	err   error
}

func (e *orderErrand) findRelay(ctx context.Context) (bool, error) {
	f, err := e.wallet.findings.join(ctx, struct{}{}, func(ctx context.Context, callers []struct{}) []relayFinding {
		found, err := e.wallet.findRelay(ctx, func(lead time.Duration) bool { return lead.Abs() <= orderClockSlack })
		return slices.Repeat([]relayFinding{{found, err}}, len(callers))
	})
	return f.found, cmp.Or(err, f.err)
}
