package api

import (
	"encoding/binary"
	"net/http"
	"time"
)

const (
	// Anybody may subscribe, and replay the whole feed again and again. So each readBytes that a subscriber gets take one of
	// subscriberTurns for subscriberTime, shared by source. That is 16 times the rated load, and a tick of it for six without a wait.
	subscriberTurns = 96
	subscriberTime  = 250 * time.Millisecond
)

// frames writes a binary stream to one reader.
type frames struct {
	write func([]byte) error
	pay   func() error // for readBytes
	owed  int          // bytes' worth of work that it has not paid for
	piece []byte
	sent  int // frames
}

// frames gives a follower's subscribers a builder's bytes for each of its cores.
func (s *Server) frames(r *http.Request, write func([]byte) error) *frames {
	hold := subscriberTime / time.Duration(max(1, s.Limits.ReadingCores))
	return &frames{write: write, pay: func() error { return s.Feed.turns.Load().TakeFor(r.Context(), callerOf(r).address, hold) }}
}

// header begins a frame whose data has so many bytes.
func (f *frames) header(name, cursor string, data int) []byte {
	f.sent++
	b := binary.BigEndian.AppendUint32(f.piece[:0], uint32(2+len(name)+len(cursor)+data))
	b = append(append(b, byte(len(name))), name...)
	return append(append(b, byte(len(cursor))), cursor...)
}

func (f *frames) alive(cursor string) error { return f.write(f.header("alive", cursor, 0)) }

// plain sends an event's JSON.
func (f *frames) plain(e *event) error {
	e.frame.Do(func() {
		data := e.json(nil)
		e.framed = append(new(frames).header(e.name, e.cursor(), len(data)), data...)
	})
	return f.write(e.framed)
}

// charge waits until the reader may have so many bytes' worth of work.
func (f *frames) charge(bytes int) error {
	for f.owed += bytes; f.owed >= readBytes; f.owed -= readBytes {
		if err := f.pay(); err != nil {
			return err
		}
	}
	return nil
}
