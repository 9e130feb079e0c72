package p2p

import "slices"

// lobby bounds a group of inbound connections. When it is full the oldest goes,
// not the newcomer, so connections that are stale or never speak lock nobody out.
type lobby struct {
	limit    int
	visitors []*visitor // oldest first
}

type visitor struct{ evict func() }

func (l *lobby) enter(v *visitor) {
	if len(l.visitors) == l.limit {
		oldest := l.visitors[0]
		oldest.evict()
		l.leave(oldest)
	}
	l.visitors = append(l.visitors, v)
}

func (l *lobby) leave(v *visitor) {
	if i := slices.Index(l.visitors, v); i >= 0 {
		l.visitors = slices.Delete(l.visitors, i, i+1)
	}
}
