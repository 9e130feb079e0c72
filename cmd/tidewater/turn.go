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

// proveAlone makes a command's only item.
func (f *senderFlags) proveAlone(w *client.Wallet, fields itemFields) (client.Submission, error) {
	now, err := f.ownMillisecond()
	if err != nil {
		return client.Submission{}, err
	}
	fields.Expiry = item.TimeOf(now.Add(fields.Lifetime))
	return fields.prove(w)
}

// ownMillisecond reads the clock in turn with the other commands that have the same key file. Equal payments of one millisecond would be one item.
func (f *senderFlags) ownMillisecond() (time.Time, error) {
	if f.Sender == nil {
		return time.Now(), nil
	}
	if info, err := os.Stat(*f.Sender); err != nil || !info.Mode().IsRegular() { // a pipe is this command's alone
		return time.Now(), err
	}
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
