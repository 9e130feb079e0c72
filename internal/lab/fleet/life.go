package fleet

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/labnode"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
)

// A life is one run of a node's process.
type life struct {
	process *launch.Process
	in      io.Writer
	notes   *os.File
	started time.Time
	ready   chan struct{} // closed once readyAt is set
	readyAt time.Time

	stopWatching context.CancelFunc
	watchers     sync.WaitGroup
}

func start(command []string, m Member) (*life, error) {
	log, err := os.OpenFile(m.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	// Not StdoutPipe: that closes when the process ends, with its last notes unread.
	notes, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer out.Close()

	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr = out, log
	l := &life{notes: notes, started: time.Now(), ready: make(chan struct{})}
	if l.in, err = cmd.StdinPipe(); err == nil {
		l.process, err = launch.Start(cmd)
	}
	if err != nil {
		notes.Close()
		return nil, err
	}
	l.tell(m.Spec)
	go func() {
		if l.process.AwaitReady(context.Background(), m.Client) {
			l.readyAt = time.Now()
			close(l.ready)
		}
	}()
	return l, nil
}

// tell fails only if the process has ended, which is noticed elsewhere.
func (l *life) tell(value any) { _ = json.NewEncoder(l.in).Encode(value) }

func (l *life) isReady() bool {
	select {
	case <-l.ready:
		return true
	default:
		return false
	}
}

// watch records the node's present life until unwatch.
func (n *node) watch(ctx context.Context) {
	l, id := n.life, n.Spec.Node
	n.Recorder.Started(id, n.Clock.Of(l.started))
	ctx, l.stopWatching = context.WithCancel(ctx)
	l.watchers.Go(func() { n.Observe(ctx, id) })
	l.watchers.Go(func() { n.copyNotes(l.notes) })
	l.watchers.Go(func() {
		select {
		case <-l.ready:
		case <-ctx.Done():
		}
		if l.isReady() {
			n.Recorder.Ready(id, n.Clock.Of(l.readyAt))
		}
	})
}

// notesGrace is how long unwatch keeps reading the notes of a process that lives on.
const notesGrace = 100 * time.Millisecond

// unwatch returns once nothing more will be recorded about the life.
func (l *life) unwatch() {
	l.stopWatching()
	_ = l.notes.SetReadDeadline(time.Now().Add(notesGrace)) // a pipe supports deadlines
	l.watchers.Wait()
	// The pipe stays open and drained, or a node that lives on would die of SIGPIPE.
	go func() {
		defer l.notes.Close()
		_ = l.notes.SetReadDeadline(time.Time{})
		_, _ = io.Copy(io.Discard, l.notes)
	}()
}

func (n *node) copyNotes(from io.Reader) {
	id := n.Spec.Node
	for decoder := json.NewDecoder(from); ; {
		var notes []labnode.Note
		if decoder.Decode(&notes) != nil {
			return
		}
		for _, note := range notes {
			switch note.Kind {
			case labnode.LinkUp:
				n.Recorder.LinkUp(id, note.Peer, note.At)
			case labnode.LinkDown:
				n.Recorder.LinkDown(id, note.Peer, note.At)
			case labnode.ProofSent, labnode.ItemProofSent:
				n.Recorder.ProofSent(id, note.Peer, note.At, note.Kind == labnode.ItemProofSent)
			case labnode.SetSent:
				n.Recorder.SetSent(id, note.Peer, note.At, note.Bytes)
			case labnode.Sealed:
				n.Sealed(id, note.Claimed, note.At)
			case labnode.Amended:
				n.Recorder.Amended(id, note.At, *note.Amendment)
			case labnode.Traced:
				n.Recorder.Trace(*note.Trace)
			case labnode.Sampled:
				n.Recorder.Sample(*note.Sample)
			}
		}
	}
}
