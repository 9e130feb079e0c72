package api

import (
	"bytes"
	"crypto/tls"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// rereadEvery is how often a handshake has the certificate's files read again. Their dates say
// too little: an orchestrator swaps a link above them, and a copy may keep its original's.
const rereadEvery = 2 * time.Second

// CertificateFiles returns a Config.Certificate that follows two PEM files. While they don't make a pair, as
// in the middle of a renewal, the last that did is served. Only one handshake at a time waits for the disk.
func CertificateFiles(chain, key string, log *slog.Logger) (func() *tls.Certificate, error) {
	first, err := tls.LoadX509KeyPair(chain, key)
	if err != nil {
		return nil, err
	}
	var served atomic.Pointer[tls.Certificate]
	var reading atomic.Bool
	served.Store(&first)
	due, failing := rate.NewLimiter(rate.Every(rereadEvery), 1), false
	return func() *tls.Certificate {
		if !due.Allow() || reading.Swap(true) {
			return served.Load()
		}
		defer reading.Store(false)
		next, err := tls.LoadX509KeyPair(chain, key)
		if err != nil && !failing {
			log.Warn("cannot read the certificate again, so the last is still served", "err", err)
		} else if err == nil && !bytes.Equal(served.Swap(&next).Certificate[0], next.Certificate[0]) {
			log.Info("serving a new certificate")
		}
		failing = err != nil
		return served.Load()
	}, nil
}
