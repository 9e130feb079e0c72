package dial

import (
	"context"
	"net/http/httptrace"
	"time"
)

// downloadTime lets a megabyte arrive at 17 KB/s.
const downloadTime = time.Minute

// WithPatience is context.WithTimeout for one HTTP request, but an answer that has begun
// gets a minute more. So a silent node is soon given up on, and a slow line is not.
func WithPatience(ctx context.Context, silence time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(silence, func() { cancel(context.DeadlineExceeded) })
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { timer.Reset(downloadTime) }}), func() {
		timer.Stop()
		cancel(nil)
	}
}
