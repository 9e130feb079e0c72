package dial

import (
	"context"
	"errors"
	"net"
	"net/http/httptrace"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// machines answers at live:1, refuses at closed:1, and is silent elsewhere.
func machines(ctx context.Context, _, address string) (net.Conn, error) {
	switch address {
	case "live:1":
		conn, _ := net.Pipe()
		return conn, nil
	case "closed:1":
		return nil, syscall.ECONNREFUSED
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func withinASecond(t *testing.T, d *dialler) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := d.dial(ctx, "tcp", "node.test:1")
	return err
}

func TestEveryAddressOfANameIsTriedInTime(t *testing.T) {
	for want, lists := range map[error][][]string{
		nil:                  {{"live"}, {"silent", "live"}, {"live", "silent"}, {"silent", "closed", "silent", "silent", "silent", "silent", "live"}},
		syscall.ECONNREFUSED: {{"closed"}, {"silent", "closed"}},
	} {
		for _, hosts := range lists {
			synctest.Test(t, func(t *testing.T) {
				d := &dialler{connect: machines, lookup: func(context.Context, string) ([]string, error) { return hosts, nil }}
				if err := withinASecond(t, d); !errors.Is(err, want) {
					t.Errorf("%v: got %v, want %v", hosts, err, want)
				}
			})
		}
	}
}

func TestANameOutlivesTroubleWithItsServerAndFollowsAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &dialler{connect: machines}
		for _, step := range []struct {
			what     string
			takes    time.Duration
			host     string
			fails    error
			connects bool
		}{
			{"a first answer that comes too late", 5 * time.Second, "live", nil, false},
			{"the next, as slow", 5 * time.Second, "live", nil, true},
			{"a server that fails", 0, "", errors.New("SERVFAIL"), true},
			{"a move away", 0, "closed", nil, false},
			{"a move back", 0, "live", nil, true},
		} {
			d.lookup = func(context.Context, string) ([]string, error) {
				time.Sleep(step.takes)
				return []string{step.host}, step.fails
			}
			if err := withinASecond(t, d); (err == nil) != step.connects {
				t.Errorf("%s: got %v", step.what, err)
			}
			time.Sleep(lookupTimeout)
			synctest.Wait()
		}
	})
}

func TestPatienceIsShortForSilenceAndLongForAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for answers, want := range map[bool]time.Duration{false: time.Second, true: downloadTime} {
			began := time.Now()
			ctx, cancel := WithPatience(t.Context(), time.Second)
			defer cancel()
			if answers {
				httptrace.ContextClientTrace(ctx).GotFirstResponseByte()
			}
			if <-ctx.Done(); time.Since(began) != want || context.Cause(ctx) != context.DeadlineExceeded {
				t.Errorf("it ended after %v with %v, want %v", time.Since(began), context.Cause(ctx), want)
			}
		}
	})
}
