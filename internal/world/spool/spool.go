// Package spool stands between a node and its log, so that whatever reads the log can't hold the node up.
//
// Invariant: logging never waits. A line is dropped only if the queue is full, and the log then says how many were.
package spool

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// maxLines take about 1 MB. A healthy node logs as many in days.
	maxLines = 2048
	// closePatience is how long a node that is ending waits for its last lines to be read.
	closePatience = time.Second
)

// A Spool writes a logger's lines from a goroutine of its own.
type Spool struct {
	to      slog.Handler
	lines   chan *line
	dropped atomic.Uint64
	closing chan struct{}
	closed  chan struct{}
}

type line struct {
	to     slog.Handler
	record slog.Record
}

// Start returns a spool in front of a logger.
func Start(log *slog.Logger) *Spool {
	s := &Spool{to: log.Handler(), lines: make(chan *line, maxLines), closing: make(chan struct{}), closed: make(chan struct{})}
	go s.write()
	return s
}

// Logger returns the logger that never waits.
func (s *Spool) Logger() *slog.Logger { return slog.New(handler{s.to, s}) }

// Dropped counts the lines for which a spool's logger has had no room. It is 0 for any other logger.
func Dropped(log *slog.Logger) uint64 {
	if h, ok := log.Handler().(handler); ok {
		return h.spool.dropped.Load()
	}
	return 0
}

// Close writes the lines that are left, unless their reader has stalled.
func (s *Spool) Close() {
	close(s.closing)
	select {
	case <-s.closed:
	case <-time.After(closePatience):
	}
}

func (s *Spool) write() {
	defer close(s.closed)
	for told := uint64(0); ; {
		select {
		case l := <-s.lines:
			_ = l.to.Handle(context.Background(), l.record) // there is nowhere else to say that the log fails
		case <-s.closing:
			if len(s.lines) == 0 {
				return
			}
		}
		if dropped := s.dropped.Load(); dropped > told && len(s.lines) == 0 {
			slog.New(s.to).Warn("lines were dropped, since the log was not read in time", "lines", dropped-told)
			told = dropped
		}
	}
}

type handler struct {
	slog.Handler
	spool *Spool
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attrs), h.spool}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.spool}
}

func (h handler) Handle(_ context.Context, r slog.Record) error {
	l := &line{h.Handler, slog.NewRecord(r.Time, r.Level, r.Message, r.PC)}
	for attr := range r.Attrs {
		l.record.AddAttrs(frozen(attr))
	}
	select {
	case h.spool.lines <- l:
	default:
		h.spool.dropped.Add(1)
	}
	return nil
}

// frozen turns a value into text if its owner could change it before it is written.
func frozen(attr slog.Attr) slog.Attr {
	attr.Value = attr.Value.Resolve()
	if kind := attr.Value.Kind(); kind != slog.KindAny && kind != slog.KindGroup {
		return attr
	}
	return slog.String(attr.Key, fmt.Sprintf("%+v", attr.Value.Any()))
}
