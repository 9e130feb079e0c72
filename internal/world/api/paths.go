package api

import (
	"path/filepath"
	"strings"
)

// withoutFolders returns a replacer that leaves only the last name of each local path. Errors of the
// disk and of sockets become reasons that anybody may read, and no part that makes one need know that.
func withoutFolders(paths []string) *strings.Replacer {
	var pairs []string
	for _, path := range paths {
		whole, _ := filepath.Abs(path) // it fails only with no working folder, which no error can name then
		for _, form := range []string{whole, filepath.Clean(path)} {
			if folder := filepath.Dir(form); path != "" && len(folder) > 1 {
				pairs = append(pairs, form, filepath.Base(form))
			}
		}
	}
	return strings.NewReplacer(pairs...)
}
