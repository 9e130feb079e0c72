package records

import (
	"errors"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"
)

// largeFolder is how many entries take about as long to list as a page takes to sync.
const largeFolder = 1000

var (
	blank  = regexp.MustCompile(`[\p{Z}\t-\r]`)
	unseen = regexp.MustCompile(`[\p{Cc}\p{Cf}]`)
	// mayBeOdd matches an escaped name that has a stray space, or a byte that is not printable ASCII.
	mayBeOdd = regexp.MustCompile(`%[0189A-F]|%7F|^%20|%20$|%20%20`)
	// listed has the odd names of large folders, by absolute path. Only earlier releases make such names, so a process lists each once.
	listed sync.Map
)

// mended is the name that a reader sees.
func mended(name string) string {
	words := strings.Fields(unseen.ReplaceAllString(blank.ReplaceAllString(name, " "), ""))
	return norm.NFC.String(strings.Join(words, " "))
}

// isOdd reports whether a name could be taken for another. U+FFFD also stands for any byte that is not UTF-8.
func isOdd(name string) bool { return mended(name) != name || strings.ContainsRune(name, '\ufffd') }

// oddNames returns a folder's odd names, by the name that each has once it is mended.
func oddNames(folder string) (map[string][]string, error) {
	path, err := filepath.Abs(folder)
	if err != nil {
		return nil, err
	}
	if known, ok := listed.Load(path); ok {
		return known.(map[string][]string), nil
	}
	dir, err := os.Open(folder)
	odd, entries := map[string][]string{}, 0
	if err == nil {
		defer dir.Close()
	}
	for err == nil {
		var some []string
		some, err = dir.Readdirnames(largeFolder)
		entries += len(some)
		for _, entry := range some {
			if name, err := url.PathUnescape(entry); err == nil && name != entry && mayBeOdd.MatchString(entry) && isOdd(name) {
				plain := shortest(mended(name))
				odd[plain] = append(odd[plain], name)
				slices.Sort(odd[plain]) // so that all payers choose alike
			}
		}
	}
	if isMissing(err) {
		return nil, nil
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	if entries > largeFolder {
		listed.Store(path, odd)
	}
	return odd, nil
}
