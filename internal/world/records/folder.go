// Package records finds the record of a named payment, as docs/paying.md lays it out. Python's client follows the same rules.
//
// Invariant: a payment with no record counts as unpaid only in a folder that was begun on purpose. A folder that is missing or empty
// may be a fresh container's, or be beside a copy of the key. A new key begins one folder by itself, and a person begins any other.
package records

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/sys/unix"
)

const (
	// Mark is the file by which a folder has been begun. No record has a dot in its name.
	Mark = "begun.txt"
	// unusedSuffix ends the name of the file that says that a key has yet to begin a folder.
	unusedSuffix = ".unused"
	folderSuffix = ".payments"
	// mostLinks is what Linux follows in a path.
	mostLinks = 40
)

// ofAnOrder matches the record of an order, which is made in any folder.
var ofAnOrder = regexp.MustCompile(`^order-[0-9a-f]{64}$`)

// CheckBegun fails unless a folder has the mark, or has a named payment's record, as those of earlier releases do.
func CheckBegun(folder string) error {
	if _, err := os.Stat(folder + "/" + Mark); err == nil || hasNamedRecord(folder) {
		return nil
	}
	return fmt.Errorf("%[1]s has no records, so nothing shows what is paid already. Find the folder that this sender has used. "+
		"Only if there has never been one, begin it by hand, and not in a script: mkdir -p %[1]q && touch %[2]q", folder, folder+"/"+Mark)
}

func hasNamedRecord(folder string) bool {
	dir, err := os.Open(folder)
	if err != nil {
		return false
	}
	defer dir.Close()
	for {
		names, err := dir.Readdirnames(64) // the folder may have millions, and the first is nearly always enough
		for _, name := range names {
			if _, err := os.Stat(folder + "/" + name + "/1.json"); err == nil && !ofAnOrder.MatchString(name) {
				return true
			}
		}
		if err != nil {
			return false
		}
	}
}

// MarkUnused notes beside a key that was just made that it has paid nothing. The identity is of that key in that very file,
// so that a copy of both files begins nothing. The note is written in place, since isOriginal would notice a renaming.
func MarkUnused(keyFile, identity string) error {
	note := []byte(identity + "\nThis sender's first payment moves this file into its folder of records.\n")
	return os.WriteFile(keyFile+unusedSuffix, note, 0o644)
}

// BeginIfUnused begins a folder for a key that has begun none. Its note becomes the mark in one step, so it serves once.
// If that fails, CheckBegun says what to do.
func BeginIfUnused(folder, keyFile, identity string) {
	note := followed(keyFile) + unusedSuffix
	if said, err := os.ReadFile(note); err != nil || !bytes.HasPrefix(said, []byte(identity+"\n")) || !isOriginal(note) {
		return
	}
	_ = os.Mkdir(folder, 0o777)
	if os.Rename(note, folder+"/"+Mark) != nil && CheckBegun(folder) == nil { // on another file system, and begun by hand
		_ = os.Remove(note)
	}
}

// isOriginal reports whether nothing has happened to a note since it was written. Some copies keep the key's inode, but they change the note's status.
// Opening it to write makes a container copy it out of its image, which is such a change.
func isOriginal(note string) bool {
	file, err := os.OpenFile(note, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	var info unix.Stat_t
	return unix.Fstat(int(file.Fd()), &info) == nil && info.Nlink == 1 && info.Ctim == info.Mtim
}

// paths are a file's as it is given, and after each symbolic link that leads on from there.
func paths(file string) []string {
	all := []string{file}
	for range mostLinks {
		target, err := os.Readlink(file)
		if err != nil {
			break
		}
		if dir, _ := filepath.Split(file); !filepath.IsAbs(target) {
			target = dir + target
		}
		file, all = target, append(all, target)
	}
	return all
}

// followed returns the path that a file's symbolic links lead to.
func followed(file string) string {
	all := paths(file)
	return all[len(all)-1]
}

// Beside returns the folder for a payment of the key in a file. That is beside the file itself, but earlier releases put it beside the link that they were given.
func Beside(keyFile, name string) (string, error) {
	var found string
	chosen := followed(keyFile) + folderSuffix
	for _, path := range paths(keyFile) {
		folder := path + folderSuffix
		_, used, err := Locate(folder, name)
		switch {
		case isOfTheDisk(err):
			return "", err
		case used && found != "" && !isSame(found, folder):
			return "", fmt.Errorf("both %s and %s have a record of %q; name the folder that is right", found, folder, name)
		case used:
			found = folder
		case CheckBegun(folder) == nil:
			chosen = folder
		}
	}
	return cmp.Or(found, chosen), nil
}

func isOfTheDisk(err error) bool {
	_, is := errors.AsType[*os.PathError](err)
	return is
}

func isSame(a, b string) bool {
	first, _ := os.Stat(a)
	second, _ := os.Stat(b)
	return os.SameFile(first, second)
}
