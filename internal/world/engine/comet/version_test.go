package comet

import (
	"os"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestAnotherVersionOfCometBFTIsRefused(t *testing.T) {
	if mod := fixture.Must(os.ReadFile("../../../../go.mod")); !strings.Contains(string(mod), cometModule+" "+cometVersion+"\n") {
		t.Error("go.mod has another version: check each departure in this package's README against it, and then change cometVersion")
	}
	pinned := debug.Module{Path: cometModule, Version: cometVersion}
	for module, want := range map[*debug.Module]bool{
		&pinned:                                 true,
		{Path: cometModule, Version: "v0.40.2"}: false,
		{Path: cometModule, Version: "v0.41.0", Replace: &pinned}:                                                           true,
		{Path: cometModule, Version: cometVersion, Replace: &debug.Module{Path: "example.org/fork", Version: cometVersion}}: false,
	} {
		if err := checkVersion(&debug.BuildInfo{Deps: []*debug.Module{{Path: cometModule + "-db"}, module}}, true); (err == nil) != want {
			t.Errorf("%+v: %v", module, err)
		}
	}
}
