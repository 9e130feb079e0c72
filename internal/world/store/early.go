package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// ErrEarlyFolder means that a folder is marked as of format 1, and is older than that format. Its headers lack
// a field that builders now sign, so nothing can convert it. A node that opened it would discard them as damaged.
var ErrEarlyFolder = fmt.Errorf("it is older than data format 1, and only commit 2efa78f reads it: run that, or start a new network and %w", ErrWrongFolder)

// refuseEarly looks where such a folder has the records that differ. It only reads.
func (d folder) refuseEarly() error {
	tip, notices := folder{d.fs, d.join("tip")}, folder{d.fs, d.fs.PathJoin(d.path, "chain", "notices")}
	heights, err := notices.list(batchSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, place := range []struct {
		folder
		names []string
		early func(record []byte) bool
	}{
		{notices, heights, chain.IsEarlyNotice},
		{tip, []string{cellName}, chain.IsEarlyNotice},
		{d, []string{checkpointFile}, isEarlyCheckpoint},
	} {
		switch record, err := place.lastIntact(place.names); {
		case err != nil:
			return err
		case record != nil && place.early(record):
			return ErrEarlyFolder
		}
	}
	return nil
}

// lastIntact returns the record in the last of some files that is not damaged, or nil.
func (d folder) lastIntact(names []string) ([]byte, error) {
	for _, name := range slices.Backward(names) {
		if record, err := d.load(name); !isDamage(err) {
			return record, err
		}
	}
	return nil, nil
}

// isEarlyCheckpoint takes a record whose checksum holds, so one that doesn't decode was written in another layout.
func isEarlyCheckpoint(record []byte) bool {
	_, _, err := decodeCheckpoint(record)
	return err != nil
}
