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

	"golang.org/x/text/unicode/norm"
)

// maxNameBytes keeps an escaped name within the 255 bytes that a file system allows.
const maxNameBytes = 80

var (
	number = regexp.MustCompile(`^[0-9]+$`)
	// unseen matches what a reader can't tell from nothing, or from one space. U+FFFD also stands for any byte that is not UTF-8.
	unseen = regexp.MustCompile(`[\p{Cc}\p{Cf}\x{fffd}]|[^\P{Z} ]|^ | $|  `)
)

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
	for _, spelling := range spellings(name) {
		dir = folder + "/" + escape(spelling) // not cleaned, since ".." may follow a symbolic link
		if used, err = hasPage(dir); used || err != nil {
			return dir, used, err
		}
	}
	if unseen.MatchString(name) || !norm.NFC.IsNormalString(name) {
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

// spellings are the name as it is given, with what files and scripts often leave around it, and with any leading zeros.
func spellings(name string) []string {
	all := []string{name, name + "\r", name + "\n", name + "\r\n", name + " ", name + "\t", " " + name, "\ufeff" + name, "\ufeff" + name + "\r", norm.NFD.String(name)}
	for padded := shortest(name); number.MatchString(name) && len(padded) <= maxNameBytes; padded = "0" + padded {
		all = append(all, padded)
	}
	return slices.DeleteFunc(all, func(spelling string) bool { return len(spelling) > maxNameBytes })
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
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return false, nil
	}
	return slices.ContainsFunc(files, func(f fs.DirEntry) bool { return strings.HasSuffix(f.Name(), ".json") }), err
}
