package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestDamageAfterAPowerCutNeverBringsBackACellsOlderValue(t *testing.T) {
	disk := vfs.NewCrashableMem()
	c := fixture.Must(OpenCell(disk, "/cell"))
	for _, value := range []string{"the first vote", "the second vote"} {
		if err := c.Save([]byte(value)); err != nil {
			t.Fatal(err)
		}
	}
	after := folder{disk.CrashClone(vfs.CrashCloneCfg{}), "/cell"}
	for _, name := range fixture.Must(after.fs.List("/cell")) {
		if data := fixture.Must(after.read(name)); bytes.Contains(data, []byte("second")) {
			if err := after.write(name, bytes.Replace(data, []byte("second"), []byte("secont"), 1)); err != nil {
				t.Fatal(err)
			}
		}
	}
	if value, err := fixture.Must(OpenCell(after.fs, "/cell")).Load(); !isCorrupt(err) {
		t.Errorf("it loads %q and %v, and not a report of damage", value, err)
	}
}
