package main

import (
	"fmt"
	"hash/crc32"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// lineReader stands for one run of prove --stdin.
func lineReader() func(line string) (item.Body, error) {
	f := senderFlags{Genesis: "genesis.json", keyFlags: keyFlags{Sender: new("sender.key")}}
	wallet := fixture.Must(f.wallet())
	return func(line string) (item.Body, error) {
		s, err := f.proveLine(wallet, itemFields{Lifetime: time.Minute}, []byte(line))
		return s.Body, err
	}
}

func TestCommandsThatReadLinesTakeTurnsOnlyForEqualPayments(t *testing.T) {
	inPayersFolder(t)
	mustExecute(t, "keygen", "sender")
	const commands, lines = 3, 5
	for step, want := range []int{commands * lines, 1} { // between nonces
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Millisecond)
			made := make(chan item.Time)
			for command := range commands {
				go func() {
					prove := lineReader()
					for line := range lines {
						made <- fixture.Must(prove(fmt.Sprintf(`{"nonce": %d}`, step*(command*lines+line)))).Expiry()
					}
				}()
			}
			expiries := map[item.Time]bool{}
			for range commands * lines {
				expiry := <-made
				if expiries[expiry] = true; expiry > item.TimeOf(time.Now().Add(time.Minute)) {
					t.Error("a line took a millisecond that another process may yet take")
				}
			}
			if len(expiries) != want {
				t.Errorf("with nonces %d apart, the lines took %d milliseconds, want %d", step, len(expiries), want)
			}
		})
	}
}

func TestOnlyASignersLockOnTheKeyFileHoldsUpACommand(t *testing.T) {
	const line = `{"nonce": 1, "fee": 2, "amount": 3, "payload": "CAFE"}`
	place := int64(crc32.ChecksumIEEE([]byte("1 2 3 " + strings.Repeat("0", 64) + " cafe"))) // as in Python's test
	for name, lock := range map[string]func(fd uintptr) error{
		"flock": func(fd uintptr) error { return unix.Flock(int(fd), unix.LOCK_EX) },
		"lockf": func(fd uintptr) error {
			return unix.FcntlFlock(fd, unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
		},
		"shared": func(fd uintptr) error {
			return unix.FcntlFlock(fd, unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
		},
		"signer": func(fd uintptr) error {
			return unix.FcntlFlock(fd, unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: place, Len: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inPayersFolder(t)
			mustExecute(t, "keygen", "sender")
			key := fixture.Must(os.OpenFile("sender.key", os.O_RDWR, 0))
			defer key.Close()
			if err := lock(key.Fd()); err != nil {
				t.Fatal(err)
			}
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Millisecond)
				if _, err := lineReader()(line); (err != nil) != (name == "signer") {
					t.Errorf("error: %v", err)
				}
			})
		})
	}
}
