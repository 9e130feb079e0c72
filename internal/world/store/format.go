package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/item"
)

// Format is the version of all that a node keeps in its folder. It rises with any change that an older program would misread.
// docs/operations.md names a commit for each.
const Format = 8

// oldestFormat is the oldest that this program opens. Its files are read as they are.
const oldestFormat = 1

// A mark is a file of one line of text, which no later format need change. One that is damaged
// or can't be written keeps no node from starting: every record has checks of its own.
const (
	formatFile = "FORMAT"
	seatFile   = "SEAT"
)

// ErrWrongFolder means that a folder has data which this node must not use.
var ErrWrongFolder = errors.New("use another folder")

// markLine has a checksum, which tells another text from a flipped bit.
func markLine(text string) string {
	return fmt.Sprintf("%s, checksum %08x\n", text, crc32.ChecksumIEEE([]byte(text)))
}

// label is mark for the format and the seat, which a node can do without. A bad sector there is damage like any other.
func (d folder) label(name string) (string, error) {
	text, err := d.mark(name)
	if IsUnread(err) {
		return "", nil
	}
	return text, err
}

// mark returns a mark's text, or "" if it is missing or garbled. It fails if the mark can't be read.
func (d folder) mark(name string) (string, error) {
	data, err := d.read(name)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	if text, _, _ := strings.Cut(string(data), ", checksum "); markLine(text) == string(data) {
		return text, nil
	}
	return "", err
}

// setMark leaves the old mark if it fails.
func (d folder) setMark(name, text string) error {
	return d.install(name+"."+partial, name, []byte(markLine(text)))
}

const formatText = "tidewater data format %d"

// CheckFormat fails if this program can't read a node's folder. It writes nothing.
func CheckFormat(disk vfs.FS, path string) error {
	dir := folder{disk, path}
	text, err := dir.label(formatFile)
	if err != nil || text == fmt.Sprintf(formatText, Format) {
		return err
	}
	var format int
	if _, err := fmt.Sscanf(text, formatText, &format); text != "" && (err != nil || format < oldestFormat || format > Format) {
		return fmt.Errorf("it has %s, and this program reads formats %d to %d: run the release that wrote it, or %w", text, oldestFormat, Format, ErrWrongFolder)
	}
	return dir.refuseEarly()
}

// MarkFormat marks a folder that has passed CheckFormat as of this version, which keeps older programs from misreading what is written next.
// The caller has the folder's lock, and has found no reason not to start.
func MarkFormat(disk vfs.FS, path string, logger *slog.Logger) error {
	dir, ours := folder{disk, path}, fmt.Sprintf(formatText, Format)
	text, err := dir.label(formatFile)
	if err != nil || text == ours {
		return err
	}
	switch err := dir.setMark(formatFile, ours); {
	case err != nil && text != "":
		return fmt.Errorf("mark it as of format %d: %w", Format, err)
	case err != nil:
		logger.Warn("cannot mark the folder's format", "err", err)
	}
	return nil
}

// An Owner is the seat whose data a folder has. Its keys may change.
type Owner struct {
	Network item.Network
	// Seat is such as "relay 7". A node that has yet to find its seat gives only its role, or nothing.
	Seat string
}

func (o Owner) String() string { return fmt.Sprintf("%s of network %v", o.Seat, o.Network) }

// Check fails if a folder is marked as another's. It writes nothing.
func (o Owner) Check(disk vfs.FS, path string) error {
	text, err := folder{disk, path}.label(seatFile)
	seat, network, _ := strings.Cut(text, " of network ")
	role, _, _ := strings.Cut(seat, " ")
	switch {
	case text == "":
		return err
	case network != o.Network.String():
		return fmt.Errorf("it belongs to network %s, and this is %v: %w", network, o.Network, ErrWrongFolder)
	case o.Seat != seat && o.Seat != role && o.Seat != "":
		return fmt.Errorf("it belongs to %s, and this is %s: %w", seat, o.Seat, ErrWrongFolder)
	}
	return nil
}

// Claimed reports whether some node has run on a folder.
func Claimed(disk vfs.FS, path string) bool {
	text, _ := folder{disk, path}.label(seatFile) // Check reports any error
	return text != ""
}

// Claim marks a folder that has passed Check, unless it is marked.
func (o Owner) Claim(disk vfs.FS, path string) error {
	dir := folder{disk, path}
	if text, err := dir.label(seatFile); text != "" || err != nil {
		return err
	}
	return dir.setMark(seatFile, o.String())
}
