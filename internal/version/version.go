// Package version says which source a binary was built from, and what it speaks.
package version

import (
	"cmp"
	"regexp"
	"runtime/debug"
	"strings"
	"sync"
)

// Protocol is the one version of the protocol between peers that this build speaks. docs/protocol/links.md says when it must rise.
const Protocol = 10

// stamp is the commit as '.ci/run build' gives it to the linker. The toolchain's own
// record is missing in a linked worktree, and wherever -buildvcs is off.
var stamp string

const module = "github.com/tidewater-chain/tidewater"

// pseudoVersion is how Go names a commit that has no tag.
var pseudoVersion = regexp.MustCompile(`^v.*\d{14}-([0-9a-f]{12})$`)

// Commit returns the abbreviated commit hash, followed by "-dirty" if the tree had uncommitted changes;
// or the tag that `go install` was given. It returns "unknown" when neither was recorded, as under `go run` and `go test`.
func Commit() string { return commit() }

var commit = sync.OnceValue(func() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		info = new(debug.BuildInfo)
	}
	return cmp.Or(stamp, nameOf(info))
})

func nameOf(info *debug.BuildInfo) string {
	for _, dependency := range info.Deps {
		if dependency.Path == module { // the rest is about the program that embeds a node
			return nameOfVersion(cmp.Or(dependency.Replace, dependency).Version)
		}
	}
	name, suffix := nameOfVersion(info.Main.Version), ""
	for _, s := range info.Settings {
		switch {
		case s.Key == "vcs.revision":
			name = s.Value[:min(len(s.Value), 12)]
		case s.Key == "vcs.modified" && s.Value == "true":
			suffix = "-dirty"
		}
	}
	return name + suffix
}

func nameOfVersion(version string) string {
	if !strings.HasPrefix(version, "v") {
		return "unknown"
	}
	return pseudoVersion.ReplaceAllString(version, "$1")
}
