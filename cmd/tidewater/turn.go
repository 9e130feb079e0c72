package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/turn"
	"github.com/tidewater-chain/tidewater/item"
)

func (f *senderFlags) proveOne(ctx context.Context, w *client.Wallet, fields itemFields) (client.Submission, error) {
	return wait.Interruptibly(ctx, func() (client.Submission, error) {
		defer f.finishTurns()
		return proveNow(f.planInTurn(w, fields))
	})
}

// planInTurn gives an item an expiry that no other command with its key file and lifetime gives to an equal payment.
// A nonce that is drawn needs no turn.
func (f *senderFlags) planInTurn(w *client.Wallet, fields itemFields) (plannedItem, error) {
	it, err := fields.item()
	if err != nil {
		return nil, err
	}
	for payment := turn.Place(it); fields.Nonce.stated && fields.Expiry == 0 && f.sharesKey(); {
		taken, err := turn.Take(*f.Sender, payment, f.lastTurn.IsZero())
		if err != nil {
			return nil, fmt.Errorf("--sender: %w", err)
		}
		f.lastTurn = time.Now()
		time.AfterFunc(time.Millisecond, func() { taken.Close() })
		if expiry := item.TimeOf(f.lastTurn.Add(fields.Lifetime)); f.isNew(payment, expiry) {
			fields.Expiry = expiry
		}
	}
	return fields.plan(w)
}

// finishTurns must precede an exit, which would end the last turn early.
func (f *senderFlags) finishTurns() { time.Sleep(time.Until(f.lastTurn.Add(time.Millisecond))) }

// sharesKey reports whether other commands may have the same key file. A pipe is this command's alone.
func (f *keyFlags) sharesKey() bool {
	if f.Sender == nil {
		return false
	}
	info, err := os.Stat(*f.Sender)
	return err == nil && info.Mode().IsRegular()
}

// dated lists the payments that were given one expiry.
type dated struct {
	expiry   item.Time
	payments []int64
}

// isNew notes a payment's expiry. A clock that is set back reads the same milliseconds again.
func (f *senderFlags) isNew(payment int64, expiry item.Time) bool {
	if f.given == nil {
		f.given = map[item.Time]dated{}
	}
	slot := expiry % item.Time(item.MaxLifetime.Milliseconds())
	was := f.given[slot]
	if was.expiry != expiry {
		was.payments = nil
	} else if slices.Contains(was.payments, payment) {
		return false
	}
	f.given[slot] = dated{expiry, append(was.payments, payment)}
	return true
}
