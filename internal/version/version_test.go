package version

import (
	"runtime/debug"
	"testing"
)

func TestABuildIsNamedByWhatTheToolchainRecorded(t *testing.T) {
	checkout := []debug.BuildSetting{{Key: "vcs.revision", Value: "0123456789abcdef"}, {Key: "vcs.modified", Value: "true"}}
	for want, info := range map[string]debug.BuildInfo{
		"0123456789ab-dirty": {Main: debug.Module{Version: "v0.0.0-20270101000000-0123456789ab+dirty"}, Settings: checkout},
		"0123456789ab":       {Main: debug.Module{Version: "v0.0.0-20270101000000-0123456789ab"}},
		"ba9876543210":       {Main: debug.Module{Version: "v1.2.4-0.20270101000000-ba9876543210"}},
		"v1.2.3-rc.1":        {Main: debug.Module{Version: "v1.2.3-rc.1"}},
		"unknown":            {Main: debug.Module{Version: "(devel)"}},
		"v1.2.3":             {Main: debug.Module{Version: "v9.0.0"}, Settings: checkout, Deps: []*debug.Module{{Path: module, Version: "v1.2.3"}}},
	} {
		if got := nameOf(&info); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
