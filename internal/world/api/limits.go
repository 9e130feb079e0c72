package api

import (
	"cmp"
	"time"
)

// Limits are the bounds on clients that a deployment may have to vary. Each that is 0 has its default.
type Limits struct {
	// Connections counts each request over HTTP/2 as one more.
	Connections int
	// Streams is how many may follow a builder.
	Streams int
	// UploadTimeout is how long a request may take to arrive.
	UploadTimeout time.Duration
	// IdleTimeout is how long a connection is kept between requests.
	IdleTimeout time.Duration
}

// WithDefaults is for a node whose relay proves on so many cores, which is 0 for a builder.
func (l Limits) WithDefaults(cores int) Limits {
	return Limits{
		Connections:   cmp.Or(l.Connections, max(maxConnections, connectionsPerCore*cores)),
		Streams:       cmp.Or(l.Streams, maxStreams),
		UploadTimeout: cmp.Or(l.UploadTimeout, readTimeout),
		IdleTimeout:   cmp.Or(l.IdleTimeout, idleTimeout),
	}
}
