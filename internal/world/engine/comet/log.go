package comet

import (
	"context"
	"log/slog"
	"strings"

	cmtlog "github.com/cometbft/cometbft/libs/log"
)

// logger passes on what CometBFT logs. Its running commentary, a dozen lines a
// block, becomes debug output. So do its errors, which are mostly peers that
// left and votes that were not cast, and which this package reports in its own
// words. A panic is the exception.
type logger struct{ log *slog.Logger }

func (l logger) Debug(string, ...any)            {}
func (l logger) Info(msg string, attrs ...any)   { l.log.Debug(msg, attrs...) }
func (l logger) Warn(msg string, attrs ...any)   { l.log.Debug(msg, attrs...) }
func (l logger) With(attrs ...any) cmtlog.Logger { return logger{l.log.With(attrs...)} }

func (l logger) Error(msg string, attrs ...any) {
	level := slog.LevelDebug
	if strings.HasPrefix(msg, "CONSENSUS FAILURE") {
		level = slog.LevelError
	}
	l.log.Log(context.Background(), level, msg, attrs...)
}
