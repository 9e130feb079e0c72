package store

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// A release of format 5 knows of no era, and no checkpoint that is set aside. It would pass over their items.
func TestAFolderOfFormatFiveIsMarkedSoThatItsOwnReleaseRefusesIt(t *testing.T) {
	disk := diskOf(map[string][]byte{formatFile: []byte(formatLine(5))})
	fixture.Must(0, CheckFormat(disk, dir))
	fixture.Must(0, MarkFormat(disk, dir, quiet))
	if now := string(fixture.Must(folder{disk, dir}.read(formatFile))); now == formatLine(5) || now != formatLine(Format) {
		t.Errorf("the mark is %q", now)
	}
}

func TestAnOperatorsFileIsNoCheckpointThatWasSetAside(t *testing.T) {
	disk := diskOf(map[string][]byte{"trusted.checkpoint": []byte("the operator's own")})
	l, got := open(t, disk)
	fixture.Must(0, l.checkpoint(core.Checkpoint{}, 0))
	if left := files(disk, asideSuffix); got.Damage > 0 || len(left) != 1 {
		t.Errorf("the log has %d damaged places, and has left %v", got.Damage, left)
	}
}
