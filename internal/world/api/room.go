package api

import (
	"container/list"
	"net/netip"
	"sync"
)

// A source is where a client connects from: an IPv4 address, or an IPv6 /64,
// since one host can use every address in its /64.
type source netip.Prefix

func sourceOf(remoteAddr string) source {
	addrPort, err := netip.ParseAddrPort(remoteAddr)
	if err != nil {
		return source{}
	}
	addr := addrPort.Addr().Unmap()
	prefix, _ := addr.Prefix(min(addr.BitLen(), 64))
	return source(prefix)
}

// A room bounds something that a client can sit on: a connection, an upload's
// buffer, a stream. Turning newcomers away when it is full would hand the node
// to whoever sits longest. So a newcomer always gets a seat, and the one who
// loses theirs is the stalest client of the source that holds the most.
type room struct {
	limit int

	mu      sync.Mutex
	taken   int
	sources map[source]*list.List // of *seat, stalest first; never empty
}

type seat struct {
	room   *room
	source source
	evict  func()
	entry  *list.Element // nil once the seat is given up
}

func newRoom(limit int) *room {
	return &room{limit: limit, sources: make(map[source]*list.List)}
}

// enter seats a client. If it later loses the seat, evict is called once, and
// never after leave has returned. evict must neither block nor use the room.
func (r *room) enter(from source, evict func()) *seat {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.taken == r.limit {
		loser := r.stalest()
		r.remove(loser)
		loser.evict()
	}
	if r.sources[from] == nil {
		r.sources[from] = list.New()
	}
	s := &seat{room: r, source: from, evict: evict}
	s.entry = r.sources[from].PushBack(s)
	r.taken++
	return s
}

func (r *room) stalest() *seat {
	var most *list.List
	for _, seats := range r.sources {
		if most == nil || seats.Len() > most.Len() {
			most = seats
		}
	}
	return most.Front().Value.(*seat)
}

func (r *room) remove(s *seat) {
	seats := r.sources[s.source]
	seats.Remove(s.entry)
	if seats.Len() == 0 {
		delete(r.sources, s.source)
	}
	s.entry = nil
	r.taken--
}

// touch records progress, which puts the seat last in line for eviction.
func (s *seat) touch() {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	if s.entry != nil {
		s.room.sources[s.source].MoveToBack(s.entry)
	}
}

// leave gives the seat up, and reports whether the client still had it.
func (s *seat) leave() bool {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	if s.entry == nil {
		return false
	}
	s.room.remove(s)
	return true
}
