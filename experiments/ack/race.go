package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// config is one run.
type config struct {
	design    design
	profile   string
	cores     int
	perSecond float64 // Poisson arrivals, open loop
	syncDelay time.Duration
	length    time.Duration
	dir       string
}

// backlog is the most items that may wait to be folded: a second of the rated prover.
func (c config) backlog() int { return 150 * c.cores }

// result is what a run measured. Rates and answers leave out its first quarter.
type result struct {
	acceptedPerS  float64
	answers       []time.Duration // from the intended time of sending, sorted
	diskBytesPerS float64
	restart       time.Duration // to reopen the log and have everything under one proof
}

func (r result) answer(quantile float64) time.Duration {
	if len(r.answers) == 0 {
		return 0
	}
	return r.answers[int(quantile*float64(len(r.answers)-1))]
}

// race runs a relay under load, stops it with no warning, and restarts it on
// what afterStop leaves of the disk. It fails if an answered item is gone.
func race(c config, disk vfs.FS, afterStop func() vfs.FS) (result, error) {
	n, metered := fixture.NewNetwork(1, c.profile), &meteredFS{FS: disk, syncDelay: c.syncDelay}
	r, err := openRelay(c, n, metered)
	if err != nil {
		return result{}, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), c.length)
	defer cancel()
	load := clients{config: c, network: n, start: time.Now()}
	var running sync.WaitGroup
	running.Go(func() { r.foldUntil(ctx, load.clock) })
	running.Go(func() { r.meshUntil(ctx, n.Aggregate()) })
	var warm int64
	running.Go(func() { time.Sleep(c.length / 4); warm = metered.written.Load() })
	load.sendUntil(ctx, r)
	left, written := afterStop(), metered.written.Load()
	running.Wait()
	err = r.log.Close()
	r.bundling.Wait()
	stopped, restart := load.clock(), time.Now()
	r, reopenErr := openRelay(c, n, left)
	if err := errors.Join(err, reopenErr, load.failure); err != nil {
		return result{}, err
	}
	seconds := c.length.Seconds() * 3 / 4
	slices.Sort(load.answers)
	res := result{float64(len(load.answers)) / seconds, load.answers, float64(written-warm) / seconds, time.Since(restart)}
	return res, errors.Join(load.checkKept(r, stopped), r.log.Close())
}

// clients sends a run's load and keeps the answers.
type clients struct {
	config
	network *fixture.Network
	start   time.Time

	mu       sync.Mutex
	accepted []item.Body
	answers  []time.Duration
	failure  error
}

func (l *clients) clock() item.Time { return fixture.Now.Add(time.Since(l.start)) }

func (l *clients) sendUntil(ctx context.Context, r *relay) {
	const headStart = 20 * time.Millisecond // to sign and prove, which is the user's cost
	var sending sync.WaitGroup
	defer sending.Wait()
	rng := rand.New(rand.NewPCG(1, 1))
	for nonce, at := 0, headStart; at < l.length; nonce++ {
		due := l.start.Add(at)
		time.Sleep(time.Until(due) - headStart)
		sending.Go(func() { l.send(ctx, r, nonce, due) })
		at += time.Duration(rng.ExpFloat64() / l.perSecond * float64(time.Second))
	}
	<-ctx.Done()
}

func (l *clients) send(ctx context.Context, r *relay, nonce int, due time.Time) {
	it := l.network.Body(nonce).Decode()
	it.Expiry = fixture.Now.Add(due.Sub(l.start) + pendingFor)
	body := fixture.Must(it.Encode())
	part := l.network.Part(body)
	time.Sleep(time.Until(due))
	err := r.submit(ctx, body, part.Proof)
	took := time.Since(due)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case err == nil:
		l.accepted = append(l.accepted, body)
		if time.Since(l.start) >= l.length/4 {
			l.answers = append(l.answers, took)
		}
	case !errors.Is(err, errBusy) && ctx.Err() == nil:
		l.failure = err
	}
}

func (l *clients) checkKept(r *relay, now item.Time) error {
	kept := make(map[item.ID]bool)
	for s := range r.column.Set.Segments() {
		for _, id := range s.IDs() {
			kept[id] = true
		}
	}
	for _, body := range l.accepted {
		if body.Expiry() > now && !kept[body.ID()] {
			return fmt.Errorf("item %d was accepted, and is gone after the restart", body.Decode().Nonce)
		}
	}
	if len(kept) == 0 {
		return nil
	}
	return l.network.Prover.Verify(r.column.Statement(), r.column.Proof)
}

// meteredFS counts the bytes written to new files, and can slow their syncs.
type meteredFS struct {
	vfs.FS
	syncDelay time.Duration
	written   atomic.Int64
}

type meteredFile struct {
	vfs.File
	fs *meteredFS
}

func (m *meteredFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.meter(m.FS.Create(name, category))
}

func (m *meteredFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.meter(m.FS.ReuseForWrite(old, name, category))
}

func (m *meteredFS) OpenDir(name string) (vfs.File, error) { return m.meter(m.FS.OpenDir(name)) }

func (m *meteredFS) meter(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return meteredFile{file, m}, nil
}

func (f meteredFile) Write(p []byte) (int, error) {
	f.fs.written.Add(int64(len(p)))
	return f.File.Write(p)
}

func (f meteredFile) Sync() error {
	time.Sleep(f.fs.syncDelay)
	return f.File.Sync()
}

func (f meteredFile) SyncData() error {
	time.Sleep(f.fs.syncDelay)
	return f.File.SyncData()
}
