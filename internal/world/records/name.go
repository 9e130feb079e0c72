package records

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

// maxNameBytes keeps an escaped name within the 255 bytes that a file system allows.
const maxNameBytes = 80

var number = regexp.MustCompile(`^[0-9]+$`)

// Locate returns where a folder has the record of a name, or is to have it, and whether any item is in that record.
//
// A payment must have one name. So a number is the same with any leading zeros, and a name that looks just like another is refused.
// Earlier releases took each spelling for a name of its own, so their records are looked for first.
func Locate(folder, name string) (dir string, used bool, err error) {
	if folder == "" {
		return "", false, errors.New("a payment needs a folder for its record")
	}
	if name == "" || len(name) > maxNameBytes {
		return "", false, fmt.Errorf("a payment needs a name of 1 to %d bytes, and this has %d", maxNameBytes, len(name))
	}
	if dir, used, err = firstUsed(folder, spellings(name)); used || err != nil {
		return dir, used, err
	}
	odd, err := oddNames(folder)
	if err != nil {
		return "", false, err
	}
	if dir, used, err = firstUsed(folder, odd[shortest(name)]); used || err != nil {
		return dir, used, err
	}
	if isOdd(name) {
		return "", false, fmt.Errorf("the name %+q could be taken for another: it must be UTF-8 in the form NFC, with no unseen character, and no space but one between words", name)
	}
	return folder + "/" + escape(shortest(name)), false, nil
}

func shortest(name string) string {
	if !number.MatchString(name) {
		return name
	}
	return strings.TrimLeft(name[:len(name)-1], "0") + name[len(name)-1:]
}

func firstUsed(folder string, names []string) (dir string, used bool, err error) {
	for _, name := range names {
		dir = folder + "/" + escape(name) // not cleaned, since ".." may follow a symbolic link
		if used, err = hasPage(dir); used || err != nil {
			break
		}
	}
	return dir, used, err
}

// spellings are the name as it is given, and with any leading zeros.
func spellings(name string) []string {
	all := []string{name}
	for padded := shortest(name); number.MatchString(name) && len(padded) <= maxNameBytes; padded = "0" + padded {
		all = append(all, padded)
	}
	return all
}

// escape escapes capitals too, since some file systems take them for small letters.
func escape(name string) string {
	var escaped strings.Builder
	for _, c := range []byte(name) {
		if 'a' <= c && c <= 'z' || '0' <= c && c <= '9' || c == '-' || c == '_' {
			escaped.WriteByte(c)
		} else {
			fmt.Fprintf(&escaped, "%%%02X", c)
		}
	}
	return escaped.String()
}

// hasPage goes by any page, so that a record which has lost its first is found, and stops its payment.
func hasPage(dir string) (bool, error) {
	files, err := os.ReadDir(dir)
	if isMissing(err) {
		return false, nil
	}
	return slices.ContainsFunc(files, func(f fs.DirEntry) bool { return strings.HasSuffix(f.Name(), ".json") }), err
}

func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}
