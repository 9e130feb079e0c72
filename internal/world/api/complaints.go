package api

import (
	"context"
	"log"
	"log/slog"
	"time"

	"golang.org/x/time/rate"
)

// Any client can make net/http complain. So the log gets its first few complaints, and then one now and then.
const firstComplaints, complaintPause = 10, 10 * time.Second

type rationedLog struct {
	slog.Handler
	ration *rate.Sometimes
}

func (l rationedLog) Handle(ctx context.Context, record slog.Record) (err error) {
	l.ration.Do(func() { err = l.Handler.Handle(ctx, record) })
	return err
}

func complaintsTo(logger *slog.Logger) *log.Logger {
	return slog.NewLogLogger(rationedLog{logger.Handler(), &rate.Sometimes{First: firstComplaints, Interval: complaintPause}}, slog.LevelWarn)
}
