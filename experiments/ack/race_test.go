//go:build realtime

package main

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A design that lost answered items could win any race, so each must survive power loss under load.
func TestEveryDesignKeepsWhatItAnswered(t *testing.T) {
	for _, d := range designs {
		t.Run(d.name, func(t *testing.T) {
			t.Parallel()
			disk := vfs.NewCrashableMem()
			c := config{design: d, profile: "free", cores: 2, perSecond: 50, length: 2700 * time.Millisecond, dir: "log"}
			res, err := race(c, disk, func() vfs.FS { return disk.CrashClone(vfs.CrashCloneCfg{}) })
			if err != nil || len(res.answers) == 0 {
				t.Errorf("%d items answered: %v", len(res.answers), err)
			}
		})
	}
}

func TestTheRaceNoticesLostItems(t *testing.T) {
	c := config{design: designs[0], profile: "free", cores: 1, perSecond: 20, length: 2 * time.Second, dir: "log"}
	if _, err := race(c, vfs.NewMem(), func() vfs.FS { return vfs.NewMem() }); err == nil {
		t.Error("a relay restarted on an empty disk, and passed")
	}
}
