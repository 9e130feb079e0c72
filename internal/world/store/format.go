package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Format is the version of all that a node keeps in its folder. It rises with any change that an older program would misread.
const Format = 1

const formatFile = "FORMAT"

// formatLine is text, which no later format need change. Its checksum tells another version from a flipped bit.
func formatLine(version int) string {
	line := fmt.Sprint("tidewater data format ", version)
	return fmt.Sprintf("%s, checksum %08x\n", line, crc32.ChecksumIEEE([]byte(line)))
}

// CheckFormat fails if a node's folder is of another version, and otherwise
// marks it as of this one. A mark that is damaged or can't be written keeps no
// node from starting: every record has checks of its own.
func CheckFormat(disk vfs.FS, path string, logger *slog.Logger) error {
	dir := folder{disk, path}
	data, err := dir.read(formatFile)
	var version int
	_, _ = fmt.Sscanf(string(data), "tidewater data format %d,", &version) // the comparison below checks it
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case string(data) != formatLine(version):
		logger.Warn("the folder's format mark is damaged, and is written again", "file", dir.join(formatFile))
	case version != Format:
		return fmt.Errorf("its data is in format %d, and this program reads only format %d: run the release that wrote it, or use an empty folder", version, Format)
	default:
		return nil
	}
	if err := dir.make(); err != nil {
		return err
	}
	if err := dir.write(formatFile, []byte(formatLine(Format))); err != nil {
		logger.Warn("cannot mark the folder's format", "err", err)
	}
	return nil
}
