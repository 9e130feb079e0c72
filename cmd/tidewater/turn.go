package main

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/item"
)

// turnPatience is thousands of turns. It runs out only if a command was suspended during its own.
const turnPatience = 10 * time.Second

// proveInTurn gives an item an expiry that no other command with its key file and lifetime gives to an equal payment.
func (f *senderFlags) proveInTurn(w *client.Wallet, fields itemFields) (client.Submission, error) {
	for payment := fields.place(); fields.Expiry == 0 && f.sharesKey(); {
		now, err := ownMillisecond(*f.Sender, payment, f.lastTurn.IsZero())
		if err != nil {
			return client.Submission{}, err
		}
		f.lastTurn = now
		if expiry := item.TimeOf(now.Add(fields.Lifetime)); f.isNew(payment, expiry) {
			fields.Expiry = expiry
		}
	}
	return fields.prove(w)
}

// finishTurns must precede an exit, which would end the last turn early.
func (f *senderFlags) finishTurns() { time.Sleep(time.Until(f.lastTurn.Add(time.Millisecond))) }

// place is the byte of the key file that equal payments lock. Python's client chooses the same.
func (f itemFields) place() int64 {
	payload, _ := text.Hex(f.Payload) // prove reports a bad one
	return int64(crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d %d %x %x", f.Nonce, f.Fee, f.Amount, f.Target[:], payload)))
}

// sharesKey reports whether other commands may have the same key file. A pipe is this command's alone.
func (f *senderFlags) sharesKey() bool {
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

// ownMillisecond reads the clock in turn with those that have the same key file and payment. The turn outlasts the call by a millisecond.
func ownMillisecond(keyFile string, payment int64, first bool) (time.Time, error) {
	key, err := os.Open(keyFile)
	if err != nil {
		return time.Time{}, err
	}
	defer time.AfterFunc(time.Millisecond, func() { key.Close() }) // which ends the turn
	for began := time.Now(); !takeTurn(key, payment, first); time.Sleep(rand.N(2 * time.Millisecond)) {
		if time.Since(began) > turnPatience {
			return time.Time{}, fmt.Errorf("--sender: a process with an equal payment has kept %s locked for %v; nothing was signed", keyFile, turnPatience)
		}
	}
	return time.Now(), nil
}
