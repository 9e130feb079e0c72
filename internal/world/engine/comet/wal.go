package comet

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/cometbft/cometbft/consensus"
)

// CometBFT logs every message that it handles, and a mark at the end of each
// height. At a start it replays what follows the mark of the tip. That is safe
// only for an unbroken run of one height's messages: with a gap, it may panic.

// A stretch is what can be read of a log after one height's mark.
type stretch struct {
	messages []consensus.WALMessage
	decided  bool // it ends at the next mark
	last     bool // it ends, undamaged, where the log does
}

func readStretch(path string, height int64) (s stretch, err error) {
	wal, err := consensus.NewWAL(path)
	if err != nil {
		return s, err
	}
	defer func() { err = closeLog(wal) }()
	rest, found, _ := wal.SearchForEndHeight(height, &consensus.WALSearchOptions{IgnoreDataCorruptionErrors: true})
	if !found {
		return s, nil
	}
	defer rest.Close()
	for decoder := consensus.NewWALDecoder(rest); ; {
		entry, err := decoder.Decode()
		if err != nil {
			s.last = err == io.EOF
			return s, nil
		}
		if _, s.decided = entry.Msg.(consensus.EndHeightMessage); s.decided {
			return s, nil
		}
		s.messages = append(s.messages, entry.Msg)
	}
}

// write makes a log of a height's mark and the stretch, in place of any other.
func (s stretch) write(path string, height int64) error {
	if err := errors.Join(removeOldLogs(path), os.RemoveAll(path)); err != nil {
		return err
	}
	wal, err := consensus.NewWAL(path)
	if err != nil {
		return err
	}
	err = wal.Write(consensus.EndHeightMessage{Height: height})
	for _, message := range s.messages {
		err = errors.Join(err, wal.Write(message))
	}
	return errors.Join(err, wal.FlushAndSync(), closeLog(wal))
}

// closeLog first takes SIGHUP away from every log. Each asks for it, and closes
// its channel without giving it up, so that the next one would panic.
func closeLog(wal *consensus.BaseWAL) error {
	signal.Ignore(syscall.SIGHUP)
	wal.Group().Close()
	return wal.Group().Head.Close()
}

// alignLog makes the log end with the stretch after the tip, which may be empty.
func alignLog(path string, tip int64) error {
	s, err := readStretch(path, tip)
	if err != nil || s.last {
		return err
	}
	return s.write(path, tip)
}

// decideAgain finalizes the heights that the log has and the App has lost. Each is
// replayed from a copy, since CometBFT would append its mark after later heights' votes.
func (e *Engine) decideAgain(ctx context.Context, path string) error {
	scratch := filepath.Join(e.Dir, "again")
	for ctx.Err() == nil {
		tip := e.App.Tip().Height()
		s, err := readStretch(path, int64(tip))
		if err != nil || !s.decided {
			return err
		}
		if err := s.write(scratch, int64(tip)); err != nil {
			return err
		}
		alone, err := e.replay(ctx, scratch, false)
		if err != nil {
			return err
		}
		if err := errors.Join(alone.stop(), os.Remove(scratch)); err != nil || e.App.Tip().Height() == tip {
			return err
		}
	}
	return ctx.Err()
}

// removeOldLogs deletes the files that the log has rotated out. CometBFT would
// keep a gigabyte, and read through it at each start.
func removeOldLogs(path string) error {
	old, err := filepath.Glob(path + ".*")
	for _, name := range old {
		err = errors.Join(err, os.Remove(name))
	}
	return err
}
