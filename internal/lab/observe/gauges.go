package observe

import (
	"context"
	"net"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/usage"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// Gauge records what this machine does, a few times a second, from time 0 until ctx ends.
func Gauge(ctx context.Context, clock record.Clock, recorder *record.Recorder) {
	clock.SleepUntil(ctx, 0)
	cores, _ := launch.Cores() // without them the machine has no time to share out
	last, from := usage.ReadCounters(cores), clock.Now()
	for clock.SleepUntil(ctx, clock.Elapsed().Truncate(record.GaugeEvery)+record.GaugeEvery) {
		now, until := usage.ReadCounters(cores), clock.Now()
		recorder.With(func(r *record.Record) {
			r.Gauges.Readings = append(r.Gauges.Readings, record.Gauge{From: from, Until: until, Used: now.Since(last)})
		})
		last, from = now, until
	}
}

// CompareClocks asks the time of TellTime at addr twice a second until ctx ends, and records the quickest answer.
// ClockOffset's few readings fall in the launch, when every machine is at its busiest.
func CompareClocks(ctx context.Context, addr string, clock record.Clock, recorder *record.Recorder) {
	conn, err := new(net.Dialer).DialContext(ctx, "udp", addr)
	if err != nil {
		return // ClockOffset has said so
	}
	defer conn.Close()
	for clock.SleepUntil(ctx, 0); wait.For(ctx, clockPatience); {
		asked := time.Now()
		if theirs, err := askTime(conn, asked); err == nil {
			doubt := time.Since(asked) / 2
			recorder.With(func(r *record.Record) {
				if g := &r.Gauges; g.ClockDoubt == 0 || doubt < g.ClockDoubt {
					g.ClockAhead, g.ClockDoubt = asked.Add(doubt).Sub(theirs), doubt
				}
			})
		}
	}
}
