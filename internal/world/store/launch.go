package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A builder can't tell a launch from the loss of every disk, so it begins a chain only on its operator's word.
//
// Invariant: a word serves one launch. It lies in the builder's own folder, so it is lost with the chain that it began.
// And it names its own file's Birth, so no copy or backup of it counts.

const launchFile = "LAUNCH"

func (d folder) launchText() string {
	return fmt.Sprint("launch, given at ", Birth(d.fs, d.join(launchFile)))
}

// GiveLaunch puts the word in a builder's folder, which it makes if need be. The builder may be running.
func GiveLaunch(disk vfs.FS, path string) error {
	dir := folder{disk, path}
	if err := dir.make(); err != nil {
		return err
	}
	file, err := disk.Create(dir.join(launchFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(writeSynced(file, []byte(markLine(dir.launchText()))), file.Close(), dir.sync())
}

// HasLaunch reports whether a folder has a word that was given there.
func HasLaunch(disk vfs.FS, path string) bool {
	dir := folder{disk, path}
	text, _ := dir.mark(launchFile) // one that can't be read is none
	return text == dir.launchText()
}

// EndLaunch takes the word away, if there is one. It spoils the text first, since a backup may be a hard link to that file.
func EndLaunch(disk vfs.FS, path string) error {
	dir := folder{disk, path}
	if _, err := disk.Stat(dir.join(launchFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	file, err := disk.OpenReadWrite(dir.join(launchFile), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(writeSynced(file, []byte("served")), file.Close())
	}
	if errors.Is(err, fs.ErrPermission) { // root gave it, and the builder is another user
		err = nil
	}
	return errors.Join(err, disk.Remove(dir.join(launchFile)), dir.sync())
}
