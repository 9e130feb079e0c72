package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	pool "github.com/libp2p/go-buffer-pool"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	replicaSuffix = ".replicas"
	// replicaFileBytes is about a second of a builder's replicas at 20,000 items a second. It is also what one Read holds.
	replicaFileBytes = 16 << 20
)

// Replicas is a journal of what a builder has covered, in a folder of its own. It is a core.ReplicaLog, and safe for concurrent use.
//
// It may have gigabytes, so a start reads only the last file. Each file is numbered by the Seq of its first replica, which says what the file before may hold.
// If the last can't be read, the manifest says how far its numbers went.
type Replicas struct {
	journal    *journal
	logger     *slog.Logger
	last       uint64
	through    atomic.Uint64
	pruning    atomic.Bool
	passedOver unreadFiles
	sound      bool // the writer's: its last group was synced, so the folder is there, and its name needs no sync

	mu      sync.Mutex
	waiting []replicaRequest // the machine bounds them
	unread  uint64           // the number of the first file that could not be read, or 0
	writing bool
	closed  bool
	running sync.WaitGroup
}

type replicaRequest struct {
	core.Replica
	done func(error)
}

// OpenReplicas writes nothing, so a builder can start on a full disk, and takes no lock: the caller has that of the folder above.
func OpenReplicas(disk vfs.FS, path string, logger *slog.Logger) (*Replicas, error) {
	dir := folder{disk, path}
	r := &Replicas{logger: logger, journal: &journal{dir: dir, manifest: &manifest{dir: dir}, suffix: replicaSuffix, fileBytes: replicaFileBytes}}
	if err := r.open(); err != nil {
		return nil, fmt.Errorf("open the replicas in %s: %w", path, err)
	}
	return r, nil
}

func (r *Replicas) open() error {
	j := r.journal
	if err := j.manifest.load(); err != nil && !isDamage(err) {
		return err
	}
	files, err := r.files()
	if err != nil {
		return err
	}
	for _, number := range j.manifest.listed(j.index) {
		if !slices.ContainsFunc(files, func(f journalFile) bool { return f.id.number == number }) {
			r.logDamage(fmt.Errorf("%s is gone", j.dir.join(fileName(number, "*", j.suffix))))
			delete(j.manifest.lengths, fileID{j.index, number})
		}
	}
	if j.closed, r.last = files, j.manifest.last; len(files) == 0 {
		return nil
	}
	newest := &files[len(files)-1]
	replicas, err := r.readFile(*newest)
	r.last = max(r.last, newest.id.number)
	for _, one := range replicas {
		r.last = max(r.last, one.Seq)
		r.through.Store(one.Through)
	}
	newest.rank = r.last
	return err
}

// files lists the files in order. Each but the last has the highest rank that it may hold.
func (r *Replicas) files() ([]journalFile, error) {
	files, err := r.journal.list()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for i := range files {
		if files[i].rank = math.MaxUint64; i > 0 {
			files[i-1].rank = files[i].id.number - 1
		}
	}
	return files, nil
}

// Last implements core.ReplicaLog.
func (r *Replicas) Last() uint64 { return r.last }

// Read implements core.ReplicaLog.
func (r *Replicas) Read(after uint64) ([]core.Replica, error) {
	after = max(after, r.through.Load())
	files, err := r.files()
	for _, file := range files {
		if file.rank <= after {
			continue
		}
		// If the manifest failed together with this file, its last numbers were given out again. They must not hide the next file's.
		replicas, err := r.readFile(file)
		if replicas = slices.DeleteFunc(replicas, func(one core.Replica) bool { return one.Seq <= after || one.Seq > file.rank }); err != nil || len(replicas) > 0 {
			return replicas, err
		}
	}
	return nil, err
}

// readFile logs damage and passes over it. It may return replicas whose sync never ended: the builder vouches only for what it writes again.
func (r *Replicas) readFile(file journalFile) (replicas []core.Replica, _ error) {
	j := r.journal
	f := newFramer(file.name)
	f.synced = j.manifest.length(file.id) // before the read, since the file may be growing
	data, err := j.dir.read(file.name)
	switch {
	case IsUnread(err):
		r.spare(file)
		r.logDamage(err)
	case errors.Is(err, fs.ErrNotExist): // it has just been pruned
		return nil, nil
	case err != nil:
		return nil, err
	}
	frames, corrupt := f.scan(data)
	if size := int64(len(data)); size < f.synced {
		corrupt = append(corrupt, span{size, f.synced})
	}
	for _, frame := range frames {
		if one, err := decodeReplica(frame.payload); err == nil {
			replicas = append(replicas, one)
		} else {
			corrupt = append(corrupt, span{frame.offset, frame.offset + headerBytes + int64(len(frame.payload))})
		}
	}
	for _, s := range corrupt {
		r.logDamage(&CorruptError{File: j.dir.join(file.name), Offset: s.start, Bytes: s.end - s.start})
	}
	return replicas, nil
}

// spare keeps a file that could not be read from being forgotten, since the next start may be able to.
func (r *Replicas) spare(file journalFile) {
	r.passedOver.add(file.name)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unread = min(cmp.Or(r.unread, file.id.number), file.id.number)
}

func (r *Replicas) logDamage(err error) {
	r.logger.Error("the disk lost replicas of pending items", "error", err)
}

// Append syncs a replica, together with all that are waiting. It doesn't block: done is called once, on another goroutine.
func (r *Replicas) Append(one core.Replica, done func(error)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		go done(ErrClosed)
		return
	}
	if r.unread > 0 && one.Seq-r.last <= uint64(item.MaxLifetime.Milliseconds()) { // a Seq counts the builder's milliseconds
		one.Through = min(one.Through, r.unread-1)
	}
	if r.waiting = append(r.waiting, replicaRequest{one, done}); !r.writing {
		r.writing = true
		r.running.Go(func() {
			for group := r.next(); len(group) > 0; group = r.next() {
				r.commit(group)
			}
		})
	}
}

func (r *Replicas) next() (group []replicaRequest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	group, r.waiting, r.writing = r.waiting, nil, len(r.waiting) > 0
	return group
}

// commit gives space back even when it fails, or else a disk that the replicas had filled would stay full.
func (r *Replicas) commit(group []replicaRequest) {
	records := make([]record, len(group))
	for i, request := range group {
		records[i] = replicaRecord(request.Replica)
		defer pool.Put(records[i].parts[0])
	}
	var err error
	if !r.sound {
		err = r.journal.dir.make()
	}
	if err == nil {
		r.journal.manifest.setLast(group[len(group)-1].Seq)
		r.journal.number = group[0].Seq - 1 // in case this begins a file
		err = r.journal.append(records)
	}
	r.sound = err == nil
	for _, request := range group {
		request.done(err)
	}
	if through := group[len(group)-1].Through; through > r.through.Load() {
		r.through.Store(through)
		r.startPruning()
	}
}

// startPruning deletes files on a goroutine of its own, since clients wait for the next sync.
func (r *Replicas) startPruning() {
	if r.pruning.Swap(true) {
		return
	}
	r.running.Go(func() {
		through := r.through.Load()
		r.prune(through)
		if r.pruning.Store(false); r.through.Load() > through {
			r.startPruning()
		}
	})
}

// prune has no use for errors: a file that stays is deleted next time, and one that is still listed is only reported as lost.
func (r *Replicas) prune(through uint64) {
	j := r.journal
	if spent := j.spent(through); len(spent) > 0 {
		_ = j.manifest.commit(func() {
			for _, file := range spent {
				delete(j.manifest.lengths, file.id)
			}
		})
		_ = j.remove(spent)
		_ = j.dir.sync() // or a power cut would bring them back
	}
}

// Close finishes the writes that are waiting. Their done functions must not be blocked on the caller.
func (r *Replicas) Close() {
	r.mu.Lock()
	r.closed = true
	r.mu.Unlock()
	r.running.Wait()
	r.journal.close()
	r.journal.manifest.close()
}

// replicaRecord has the proof last, so that it is copied only once. The rest is in a buffer from the pool.
func replicaRecord(one core.Replica) record {
	in := codec.OpeningOf(one.Input, one.Segments)
	write := func(w *codec.Writer) {
		w.Uint(one.Seq)
		w.Uint(one.Through)
		w.Opening(in)
	}
	size := codec.Measure()
	write(&size)
	w := codec.AppendTo(pool.Get(size.Len())[:0])
	write(&w)
	return record{rank: one.Seq, parts: [][]byte{w.Buffer(), one.Proof}}
}

func decodeReplica(payload []byte) (one core.Replica, _ error) {
	r := codec.NewReader(payload)
	one.Seq, one.Through = r.Uint(), r.Uint()
	one.Input = r.Opening()
	one.Proof = slices.Clone(r.Rest())
	one.Segments = slices.DeleteFunc(slices.Collect(one.Open.Segments()), (*set.Segment).IsStub)
	return one, r.Finish()
}
