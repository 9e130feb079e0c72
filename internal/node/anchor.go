package node

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

// anchorSlack is how far a builder's time may drift from what its disk says, before that is written again.
const anchorSlack = 100 * time.Millisecond

// anchorFile keeps when a builder's machine started, by a time that it was anchored to. A later life in the
// same boot then knows how long it was down, so it can tell an outage from a step of the wall clock.
//
// Invariant: it only ever bears a time out. A machine that was paused has counted too little, so a wall clock that is ahead of it may be right.
type anchorFile struct {
	cell    *store.Cell
	writer  sync.WaitGroup
	writing atomic.Bool
	saved   item.Time // the time at the steady clock's zero; it belongs to the loop
}

// systemUptime is Seams.Uptime. It fails on any system but Linux.
func systemUptime() (boot string, up time.Duration, err error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", 0, err
	}
	text, err := os.ReadFile("/proc/uptime")
	if err != nil {
		return "", 0, err
	}
	seconds, _, _ := strings.Cut(string(text), " ")
	up, err = time.ParseDuration(seconds + "s")
	return strings.TrimSpace(string(id)), up, err
}

// openAnchor returns core.Config's Anchor. A delay between two readings, here or in saveAnchor, only makes that earlier.
func (n *node) openAnchor() (_ item.Time, err error) {
	f := &n.anchor
	if f.cell, err = store.OpenCell(n.opts.FS, filepath.Join(n.opts.Dir, "chain", "anchor")); err != nil {
		return 0, err
	}
	text, err := f.cell.Load()
	if err != nil {
		n.noteDamage("when the machine started", err)
	}
	var savedIn string
	var booted item.Time
	if _, err := fmt.Sscan(string(text), &savedIn, &booted); err == nil {
		if boot, up, err := n.opts.Uptime(); err == nil && boot == savedIn {
			f.saved = booted.Add(up - n.now().Steady)
		}
	}
	return f.saved, nil
}

// saveAnchor is called on the loop while the builder is anchored, with the time at the steady clock's zero, and starts a write if one is due.
func (n *node) saveAnchor(zero item.Time) {
	f := &n.anchor
	if zero.Sub(f.saved).Abs() <= anchorSlack || f.writing.Swap(true) {
		return
	}
	f.saved = zero
	f.writer.Go(func() {
		defer f.writing.Store(false)
		now := zero.Add(n.now().Steady)
		if boot, up, err := n.opts.Uptime(); err == nil {
			_ = f.cell.Save(fmt.Appendf(nil, "%s %d", boot, now.Add(-up))) // without it, the next life only waits longer
		}
	})
}

func (f *anchorFile) close() error {
	if f.writer.Wait(); f.cell == nil {
		return nil
	}
	return f.cell.Close()
}
