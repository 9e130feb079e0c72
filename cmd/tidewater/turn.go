package main

import (
	"fmt"
	"os"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/item"
)

// turnPatience is thousands of turns. It runs out only if a command was suspended during its own.
const turnPatience = 10 * time.Second

// proveInTurn gives an item an expiry that no other command with its key file and lifetime gives.
func (f *senderFlags) proveInTurn(w *client.Wallet, fields itemFields) (client.Submission, error) {
	for fields.Expiry == 0 && f.sharesKey() {
		now, err := f.ownMillisecond()
		if err != nil {
			return client.Submission{}, err
		}
		if expiry := item.TimeOf(now.Add(fields.Lifetime)); f.isNew(expiry) {
			fields.Expiry = expiry
		}
	}
	return fields.prove(w)
}

// sharesKey reports whether other commands may have the same key file. A pipe is this command's alone.
func (f *senderFlags) sharesKey() bool {
	if f.Sender == nil {
		return false
	}
	info, err := os.Stat(*f.Sender)
	return err == nil && info.Mode().IsRegular()
}

// isNew notes an expiry. A clock that is set back reads the same milliseconds again.
func (f *senderFlags) isNew(expiry item.Time) bool {
	if f.given == nil {
		f.given = map[item.Time]item.Time{}
	}
	place := expiry % item.Time(item.MaxLifetime.Milliseconds())
	was := f.given[place]
	f.given[place] = expiry
	return was != expiry
}

// ownMillisecond reads the clock in turn with the other commands that have the same key file. Equal payments of one millisecond would be one item.
func (f *senderFlags) ownMillisecond() (time.Time, error) {
	key, err := os.Open(*f.Sender)
	if err != nil {
		return time.Time{}, err
	}
	defer key.Close() // which ends the turn
	for began := time.Now(); !takeTurn(key); time.Sleep(time.Millisecond) {
		if time.Since(began) > turnPatience {
			return time.Time{}, fmt.Errorf("--sender: another process has kept %s locked for %v; nothing was signed", *f.Sender, turnPatience)
		}
	}
	defer time.Sleep(time.Millisecond)
	return time.Now(), nil
}
