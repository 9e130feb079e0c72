package observe

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// LargeBatches is for a run whose builders are all honest and stay up. To open a batch of a million items takes all of a machine's cores
// and a gigabyte, which makes its builder late. So only the proposer's machine opens it, after the load. The others still fetch
// it at once, and keep just its digest, which the audit holds to that of the opened file.
type LargeBatches struct {
	Items    int // that a batch may have, and not be large
	OpenFrom time.Duration
	HTTP     *http.Client
}

func (l *life) checkLarge(ctx context.Context, listed client.Batch, entry record.Batch) error {
	l.mu.Lock()
	_, proposed := l.sealed[seal{l.builder, listed.Time}]
	l.mu.Unlock()
	if proposed {
		l.checks.Go(func() {
			for l.Clock.SleepUntil(ctx, l.LargeBatches.OpenFrom) && l.fetchAndOpen(ctx, listed, entry) != nil && wait.For(ctx, retryDelay) {
			}
		})
		return nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/v1/batches/%d?commit=false", l.api.URL(), listed.Height), nil)
	if err != nil {
		return err
	}
	response, err := l.LargeBatches.HTTP.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return l.fetchAndOpen(ctx, listed, entry) // which tells a denial from a refusal
	}
	digest := sha256.New()
	if _, err := io.Copy(digest, response.Body); err != nil {
		return err
	}
	entry.Digest = binary.BigEndian.Uint64(digest.Sum(nil))
	l.record(listed, entry)
	return nil
}
