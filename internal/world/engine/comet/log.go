package comet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	cmtlog "github.com/cometbft/cometbft/libs/log"
)

// logger passes on what CometBFT logs. Its running commentary, a dozen lines a
// block, becomes debug output. So do its errors, which are mostly peers that
// left and votes that were not cast, and which this package reports in its own
// words. A panic is the exception: consensus recovers from it by stopping,
// and the logger is the only one that it tells why.
type logger struct {
	log    *slog.Logger
	failed func(error)
}

func (l logger) Debug(string, ...any)          {}
func (l logger) Info(msg string, attrs ...any) { l.log.Debug(msg, attrs...) }
func (l logger) Warn(msg string, attrs ...any) { l.log.Debug(msg, attrs...) }

// With is called at every poll of every peer, and formats its attributes at once.
func (l logger) With(attrs ...any) cmtlog.Logger {
	if l.log.Enabled(context.Background(), slog.LevelDebug) {
		l.log = l.log.With(attrs...)
	}
	return l
}

func (l logger) Error(msg string, attrs ...any) {
	l.log.Debug(msg, attrs...)
	if strings.HasPrefix(msg, "CONSENSUS FAILURE") {
		l.failed(errors.New(brief(fmt.Sprint(attrs[1]))))
	}
}

// survive is deferred, and turns a panic into an error.
func survive(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("panicked: %s", brief(fmt.Sprint(cause)))
	}
}

// brief cuts the middle out of a panic's text, which may quote a whole vote before it comes to the cause.
func brief(text string) string {
	const start, end = 40, 240
	if len(text) <= start+end {
		return text
	}
	return text[:start] + " ... " + text[len(text)-end:]
}
