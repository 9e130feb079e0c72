// Package version says which source a binary was built from, and what it speaks.
package version

import "runtime/debug"

// The versions of the protocol between peers that this build speaks. Two nodes
// use the newest that both do. docs/protocol.md says when each must rise.
const (
	OldestProtocol = 5 // version 4 has other vouchers, pledges and rules for a batch, so the two can't share a network
	Protocol       = 5
)

// stamp is the commit as '.ci/run build' gives it to the linker. The toolchain's own
// record is missing in a linked worktree, and wherever -buildvcs is off.
var stamp string

// Commit returns the abbreviated commit hash, followed by "-dirty" if the tree
// had uncommitted changes. It returns "unknown" when none was recorded,
// as under `go run` and `go test`.
func Commit() string {
	if stamp != "" {
		return stamp
	}
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return "unknown"
	}
	commit, suffix := "unknown", ""
	for _, s := range info.Settings {
		switch {
		case s.Key == "vcs.revision":
			commit = s.Value[:min(len(s.Value), 12)]
		case s.Key == "vcs.modified" && s.Value == "true":
			suffix = "-dirty"
		}
	}
	return commit + suffix
}
