package node

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
)

func TestABuildersStatusAndProbeAgreeThatItsDiskFails(t *testing.T) {
	w := newChainOfTwo(t)
	full := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && strings.Contains(op.Path, "signed") {
			return syscall.ENOSPC
		}
		return nil
	})}
	builder, _ := w.start(theBuilder, errorfs.Wrap(vfs.NewMem(), full))
	w.start(0, vfs.NewMem())
	w.awaitFile(builder, 2)
	full.On()
	defer full.Off()
	w.awaitStatus("its reason", builder, func(s client.Status) bool { return !s.Ready && strings.HasPrefix(s.NotReady, core.DiskFailing) })
	if problem := client.AsProblem(builder.Ready(t.Context())); problem == nil || !problem.Refused() || problem.Code != string(core.CodeDisk) {
		t.Errorf("/readyz says %v", problem)
	}
}
