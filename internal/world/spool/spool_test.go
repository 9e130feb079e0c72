package spool

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

func TestAStalledReaderHoldsNothingUpAndIsToldWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		s := Start(slog.New(slog.NewTextHandler(writer, nil)))
		log, changing := s.Logger().With("node", "relay0"), []int{0}
		log.Info("first")
		synctest.Wait()
		for changing[0] = range maxLines + 7 {
			log.Info("more", "value", changing)
		}
		s.Close()
		go func() { <-s.closed; writer.Close() }()
		read, _ := io.ReadAll(reader)
		lines := strings.Split(strings.TrimSpace(string(read)), "\n")
		if len(lines) != maxLines+2 || !strings.HasSuffix(lines[2], "node=relay0 value=[1]") || !strings.HasSuffix(lines[maxLines+1], "lines=7") || Dropped(log) != 7 {
			t.Errorf("%d were dropped, and it wrote %d lines: %q ... %q", Dropped(log), len(lines), lines[:3], lines[len(lines)-1])
		}
	})
}
