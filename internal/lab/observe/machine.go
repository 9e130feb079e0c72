package observe

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/usage"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// CPU records how busy this machine is in each second of the run, until ctx ends.
func CPU(ctx context.Context, clock record.Clock, recorder *record.Recorder) {
	clock.SleepUntil(ctx, 0)
	cores, _ := launch.Cores() // the run's own; without them the machine reads as idle
	last := usage.ReadMachineCPU(cores)
	for second := max(0, int(clock.Elapsed()/time.Second)); clock.SleepUntil(ctx, time.Duration(second+1)*time.Second); second++ {
		now := usage.ReadMachineCPU(cores)
		busy, stolen := now.PercentSince(last)
		recorder.With(func(r *record.Record) {
			m := &r.Machine
			missed := make([]uint8, second-len(m.BusyPercent))
			m.BusyPercent, m.StolenPercent = append(append(m.BusyPercent, missed...), busy), append(append(m.StolenPercent, missed...), stolen)
		})
		last = now
	}
}

// AddMetrics adds a node's own metrics to the machine's sums for its role. A node
// that doesn't answer adds nothing, and is not among the role's "nodes".
func AddMetrics(ctx context.Context, role string, api *client.Node, recorder *record.Recorder) {
	page, err := api.Metrics(ctx)
	if err != nil {
		return
	}
	recorder.With(func(r *record.Record) {
		add := func(series string, value float64) {
			key := role + " " + series
			put(&r.Machine.Metrics, key, r.Machine.Metrics[key]+value)
		}
		add("nodes", 1)
		for line := range strings.Lines(string(page)) {
			series, ours := strings.CutPrefix(strings.TrimSpace(line), "tidewater_")
			space := strings.LastIndexByte(series, ' ')
			if value, err := strconv.ParseFloat(series[space+1:], 64); ours && err == nil {
				add(series[:space], value)
			}
		}
	})
}

// TellTime answers each datagram with this machine's wall clock, until conn is closed.
func TellTime(conn net.PacketConn) {
	for question := make([]byte, timeBytes); ; {
		n, from, err := conn.ReadFrom(question)
		if err != nil {
			return
		}
		// The answer repeats the question, so a late one can't be taken for the next.
		answer := binary.BigEndian.AppendUint64(question[:n:n], uint64(time.Now().UnixNano()))
		_, _ = conn.WriteTo(answer, from) // the asker tries again
	}
}

const (
	timeBytes = 8
	// clockReadings is how many answers are compared. The quickest one counts,
	// since the error is at most half of its round trip.
	clockReadings = 5
	clockPatience = 500 * time.Millisecond
)

// ClockOffset measures how far this machine's clock is ahead of the one that
// TellTime serves at addr. It keeps asking until it has its readings or ctx ends.
func ClockOffset(ctx context.Context, addr string) (time.Duration, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "udp", addr)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	var offset, quickest time.Duration
	for readings := 0; readings < clockReadings; {
		asked := time.Now()
		theirs, err := askTime(conn, asked)
		if ctx.Err() != nil {
			return 0, fmt.Errorf("%s did not tell the time", addr)
		}
		if err != nil {
			wait.For(ctx, clockPatience)
			continue
		}
		if took := time.Since(asked); readings == 0 || took < quickest {
			offset, quickest = asked.Add(took/2).Sub(theirs), took
		}
		readings++
	}
	return offset, nil
}

func askTime(conn net.Conn, now time.Time) (time.Time, error) {
	question := uint64(now.UnixNano())
	err := conn.SetDeadline(now.Add(clockPatience))
	if err == nil {
		_, err = conn.Write(binary.BigEndian.AppendUint64(nil, question))
	}
	answer := make([]byte, 2*timeBytes)
	for err == nil && binary.BigEndian.Uint64(answer) != question {
		_, err = conn.Read(answer)
	}
	return time.Unix(0, int64(binary.BigEndian.Uint64(answer[timeBytes:]))), err
}
