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
	// ReadingCores is how many cores a follower's readers may keep busy. It is 0 at a builder, whose readers get part of one.
	ReadingCores int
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
		ReadingCores:  l.ReadingCores,
		UploadTimeout: cmp.Or(l.UploadTimeout, readTimeout),
		IdleTimeout:   cmp.Or(l.IdleTimeout, idleTimeout),
	}
}

// reads is how many costly reads may be in progress, and how many may wait. A follower has twice its cores, since some wait for the disk.
func (l Limits) reads(atBuilder int) (turns, waiting int) {
	if l.ReadingCores == 0 {
		return atBuilder, maxWaitingLookups
	}
	return 2 * l.ReadingCores, l.Connections
}

// waiters is how many clients may wait on items.
func (l Limits) waiters() int {
	if l.ReadingCores == 0 {
		return maxFollowers
	}
	return l.Streams
}
