package api

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// maxScrapes allows for a few Prometheus servers and a person at once.
const maxScrapes = 8

type metrics struct {
	submissions *prometheus.CounterVec
	ackSeconds  prometheus.Histogram
	uploadBytes prometheus.Counter
	evictions   *prometheus.CounterVec
}

func newMetrics(registry *prometheus.Registry) metrics {
	with := promauto.With(registry)
	m := metrics{
		submissions: with.NewCounterVec(prometheus.CounterOpts{
			Name: "tidewater_submissions_total",
			Help: "Submissions by outcome (accepted, refused, invalid or failed) and error code.",
		}, []string{"outcome", "code"}),
		ackSeconds: with.NewHistogram(prometheus.HistogramOpts{
			Name:    "tidewater_ack_seconds",
			Help:    "Time from the end of an upload until its item is durable.",
			Buckets: []float64{.002, .005, .01, .025, .05, .1, .25, .5, 1, 2},
		}),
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
