package api

import (
	"bytes"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/common/expfmt"
)

// scrapePause keeps scrapes, of a few milliseconds each, to a small part of a core.
const scrapePause = 25 * time.Millisecond

// getMetrics does not hold its turn while it writes, so a client that reads nothing keeps no other waiting.
func (s *Server) getMetrics(w http.ResponseWriter, r *http.Request) error {
	if s.scrapes.Take(r.Context(), callerOf(r).address) != nil {
		panic(http.ErrAbortHandler) // the client has gone, or its connection has been given to another
	}
	families, err := s.Registry.Gather()
	format, text := expfmt.NewFormat(expfmt.TypeTextPlain), new(bytes.Buffer)
	for _, family := range families {
		err = errors.Join(err, expfmt.NewEncoder(text, format).Encode(family))
	}
	time.AfterFunc(scrapePause, s.scrapes.Release)
	if err == nil {
		s.download(w, r, string(format), payload{data: text.Bytes()})
	}
	return err
}

type metrics struct {
	submissions *prometheus.CounterVec
	ackSeconds  *prometheus.HistogramVec
	uploadBytes prometheus.Counter
	evictions   *prometheus.CounterVec
}

func newMetrics(registry *prometheus.Registry) metrics {
	with := promauto.With(registry)
	m := metrics{
		submissions: with.NewCounterVec(prometheus.CounterOpts{
			Name: "tidewater_submissions_total",
			Help: "Submitted items, those of bundles included, by outcome (accepted, refused, invalid or failed) and error code.",
		}, []string{"outcome", "code"}),
		ackSeconds: with.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "tidewater_ack_seconds",
			Help:    "Time from the end of an upload until its success, by the acknowledgement asked for (logged or replicated).",
			Buckets: []float64{.002, .005, .01, .025, .05, .1, .25, .5, .75, 1, 1.25, 1.5, 2, 3, 5},
		}, []string{"ack"}),
		uploadBytes: with.NewCounter(prometheus.CounterOpts{
			Name: "tidewater_upload_bytes_total",
			Help: "Bytes of submissions read from clients, refused ones included.",
		}),
		evictions: with.NewCounterVec(prometheus.CounterOpts{
			Name: "tidewater_api_evictions_total",
			Help: "Clients cut off to make room, by what they held: connection, upload, stream, follower or download.",
		}, []string{"held"}),
	}
	// Prometheus misses the first increase of a series that didn't start at 0.
	m.submissions.WithLabelValues("accepted", "")
	for _, held := range []string{"connection", "upload", "stream", "follower", "download"} {
		m.evictions.WithLabelValues(held)
	}
	return m
}
