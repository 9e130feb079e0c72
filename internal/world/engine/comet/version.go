package comet

import (
	"cmp"
	"fmt"
	"runtime/debug"
)

// This package relies on CometBFT's private names, on a message in its log, and on when it calls out: its README
// lists them all. A program that embeds a node chooses the version itself, and another might compile and then vote wrongly.
const cometModule, cometVersion = "github.com/cometbft/cometbft", "v0.40.1"

// checkVersion goes by the build's list of modules, since CometBFT's own constant is not kept up. It passes a build that has no list.
func checkVersion(build *debug.BuildInfo, listed bool) error {
	if !listed {
		return nil
	}
	for _, module := range build.Deps {
		if linked := cmp.Or(module.Replace, module); module.Path == cometModule && (linked.Path != cometModule || linked.Version != cometVersion) {
			return fmt.Errorf("this program is built with %s %s, and a builder runs only on %s %s: pin that in go.mod", linked.Path, linked.Version, cometModule, cometVersion)
		}
	}
	return nil
}
