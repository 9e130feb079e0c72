// Package turn has processes read the clock in turn, by locks on a file or folder that they share.
// Equal payments that state one nonce differ only in their expiries, so two of one millisecond would be one item.
package turn

import (
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

// patience is thousands of turns. It runs out only if a process was suspended during its own.
const patience = 10 * time.Second

// Place is the byte that equal payments lock. Python's client chooses the same.
func Place(it item.Item) int64 {
	return int64(crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d %d %x %x", it.Nonce, it.Fee, it.Amount, it.Target[:], it.Payload)))
}

// Take waits for a turn at a place. The caller reads the clock, and ends the turn a millisecond later.
// first is false if the process has had a turn before, and is to take no more where a lock holds up unequal payments too.
func Take(path string, place int64, first bool) (io.Closer, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	for began := time.Now(); !try(file, place, first); time.Sleep(rand.N(2 * time.Millisecond)) {
		if time.Since(began) > patience {
			_ = file.Close() // it was only read
			return nil, fmt.Errorf("a process with an equal payment has kept %s locked for %v; nothing was signed", path, patience)
		}
	}
	return file, nil
}
