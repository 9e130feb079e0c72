//go:build !realtime

package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// failingReads fails every read of the files with a suffix, until it is turned off.
func failingReads(suffix string) *errorfs.Toggle {
	bad := &errorfs.Toggle{Injector: fixture.FailReads(suffix)}
	bad.On()
	return bad
}

// countingLives calls a function as each life of a node has read its disk.
func countingLives(begun func()) func(*Options) {
	return func(o *Options) {
		o.Machine = func(m core.Machine, _ core.Config) core.Machine {
			begun()
			return m
		}
	}
}

func TestARunningRelayTakesUpAFileWhoseReadErrorHasPassed(t *testing.T) {
	for _, file := range []string{".items", "checkpoint"} {
		t.Run(file, func(t *testing.T) {
			w, disk := newNetwork(t), vfs.NewCrashableMem()
			relay, stopRelay := w.start(0, disk)
			_, stopBuilder := w.start(theBuilder, vfs.NewMem())
			id := w.submit(relay.WithAck(client.AckLogged))
			w.eventually("the item's place", func(context.Context) error {
				logged := slices.ContainsFunc(fixture.Must(disk.List(w.folder(0))), func(name string) bool { return filepath.Ext(name) == ".items" })
				if logged != (file == ".items") {
					return errUnready
				}
				return nil
			})
			only, bad := disk.CrashClone(vfs.CrashCloneCfg{}), failingReads(file)
			stopRelay()
			stopBuilder()
			if file == "checkpoint" {
				only = disk // a power cut would bring the deleted log back
			}

			relay, _ = w.start(0, errorfs.Wrap(only, bad))
			builder, _ := w.start(theBuilder, w.wipe(theBuilder))
			w.awaitStatus("its damage", relay, func(s client.Status) bool { return s.Ready && s.Damage > 0 })
			time.Sleep(20 * time.Second) // and so several checkpoints
			if _, err := builder.Story(t.Context(), id); err == nil {
				t.Fatal("the item came without the file")
			}
			bad.Off()
			w.awaitCovered(builder, id)
		})
	}
}

func TestARunningBuilderTakesUpReplicasWhoseReadErrorHasPassed(t *testing.T) {
	w, disk := newNetwork(t), vfs.NewMem()
	relay, stopRelay := w.start(0, vfs.NewMem())
	_, stopBuilder := w.start(theBuilder, disk)
	id, bad := w.submit(relay), failingReads(".replicas")
	stopRelay()
	stopBuilder()

	w.start(1, vfs.NewMem())
	builder, _ := w.start(theBuilder, errorfs.Wrap(disk, bad))
	time.Sleep(10 * time.Second)
	if _, err := builder.Story(t.Context(), id); err == nil {
		t.Fatal("it has the item without the file")
	}
	bad.Off()
	w.awaitCovered(builder, id)
}

func TestAFileThatFailsAtEveryStartDoesNotKeepARelayFromServing(t *testing.T) {
	w, disk := newNetwork(t), vfs.NewCrashableMem()
	relay, stop := w.start(0, disk)
	w.start(theBuilder, vfs.NewMem())
	w.submit(relay.WithAck(client.AckLogged))
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	stop()

	var lives atomic.Int32
	bad := failingReads(".items")
	atEachStart := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLock {
			bad.On()
		}
		return bad.MaybeError(op)
	})
	relay, _ = w.start(0, errorfs.Wrap(crashed, atEachStart), countingLives(func() {
		lives.Add(1)
		bad.Off()
	}))
	time.Sleep(2 * time.Minute)
	if n := lives.Load(); n < 3 || n > 7 { // pauses of 1, 2, 4 ... 64 s don't fit
		t.Errorf("it has had %d lives", n)
	}
	w.submit(relay)
}

func TestANodeWhoseSyncsFailAsItStartsResumesByItself(t *testing.T) {
	for _, fault := range []syscall.Errno{syscall.EIO, syscall.ENOSPC, syscall.EROFS} {
		t.Run(fault.Error(), func(t *testing.T) {
			w := newChainOfTwo(t)
			bad := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
					return fault
				}
				return nil
			})}
			bad.On()
			relay, _ := w.start(0, errorfs.Wrap(vfs.NewMem(), bad))
			builder, _ := w.start(theBuilder, errorfs.Wrap(vfs.NewMem(), bad))
			time.Sleep(10 * time.Second)
			bad.Off()
			w.awaitFinal(builder, w.submit(relay))
		})
	}
}

func TestABuilderMendsABitThatFlippedUnseen(t *testing.T) {
	w := newChainOfTwo(t)
	w.start(0, vfs.NewMem())
	builder, _ := w.start(theBuilder, vfs.Default)
	w.awaitFile(builder, 6)
	w.eventually("/syncz", builder.Synced)
	path := filepath.Join(w.folder(theBuilder), fmt.Sprintf("%020d.batch", 2))
	was, date := fixture.Must(os.ReadFile(path)), fixture.Must(os.Stat(path)).ModTime()
	flipped := slices.Clone(was)
	flipped[len(was)/2] ^= 1
	fixture.Must(0, errors.Join(os.WriteFile(path, flipped, 0o600), os.Chtimes(path, time.Time{}, date)))
	w.eventually("the batch's file", func(context.Context) error {
		if now, _ := os.ReadFile(path); !slices.Equal(now, was) {
			return errUnready
		}
		return nil
	})
}
