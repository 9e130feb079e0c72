//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/item"
)

// deliveryMs is the six ticks.
const deliveryMs = 3000

// rank orders the answers that accept an item.
var rank = map[string]int{"unconfirmed": 1, "logged": 2, "replicated": 3}

type submission struct {
	first              item.ID
	size, sent, expiry int

	answer      string // the best so far
	relay, told int    // of that answer

	seen             []bool // in a final batch, by place
	included, height int
}

func (s *submission) accepted() bool { return rank[s.answer] > 0 }

type block struct{ date, final, items, author int }

// A history is what clients sent and heard, and what the chain made of it.
type history struct {
	sync.Mutex
	submissions []*submission
	blocks      []block
	wrong       int // items that were included twice, or after their expiry

	// Since the timeline's last line.
	answers map[string]int
	slowest int
}

var record = history{answers: map[string]int{}}

func (h *history) add(s *submission) (index int) {
	h.Lock()
	defer h.Unlock()
	h.submissions = append(h.submissions, s)
	return len(h.submissions) - 1
}

func (h *history) answered(s *submission, relay int, answer string, asked int) {
	h.Lock()
	defer h.Unlock()
	h.answers[answer] += s.size
	h.slowest = max(h.slowest, now()-asked)
	if s.answer == "" || rank[answer] > rank[s.answer] {
		s.answer, s.relay, s.told = answer, relay, now()
	}
}

func (h *history) height() int {
	h.Lock()
	defer h.Unlock()
	return len(h.blocks)
}

func (h *history) lastDate() int {
	if len(h.blocks) == 0 {
		return 0
	}
	return h.blocks[len(h.blocks)-1].date
}

func (h *history) datedAfter(ms int) bool {
	h.Lock()
	defer h.Unlock()
	return h.lastDate() > ms
}

// settled reports whether each accepted item is in a final batch, or past its expiry by one.
func (h *history) settled() bool {
	h.Lock()
	defer h.Unlock()
	return !slices.ContainsFunc(h.submissions, func(s *submission) bool {
		return s.answer == "" || s.accepted() && s.included < s.size && s.expiry > h.lastDate()
	})
}

func (h *history) take(b *batch.Batch, asked int) {
	h.Lock()
	defer h.Unlock()
	date := fromUnix(int64(b.Time))
	for _, body := range b.Items() {
		nonce := body.Nonce()
		s, place := h.submissions[nonce>>placeBits], nonce&(1<<placeBits-1)
		if s.seen[place] || s.expiry <= date {
			h.wrong++
			continue
		}
		s.seen[place], s.included, s.height = true, s.included+1, int(b.Height)
	}
	h.blocks = append(h.blocks, block{date, asked, b.Len(), b.Builder})
}

// readBatches reads each final batch once, from any builder.
func readBatches() {
	reader, sources := &http.Client{Timeout: 40 * time.Second}, pick("builders")
	for {
		n, asked := sources[rand.N(len(sources))], now()
		if !n.running() {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		code, file := read(reader.Get(fmt.Sprint("http://", n.api, "/v1/batches/", record.height()+1, "?commit=false")))
		if code != http.StatusOK {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		var b batch.Batch
		must(b.UnmarshalBinary(file))
		record.take(&b, asked)
	}
}

// news says what was answered, and what became final after so many blocks. It returns the new number of blocks too.
func (h *history) news(shown int) (string, int) {
	h.Lock()
	defer h.Unlock()
	var line strings.Builder
	for _, answer := range slices.Sorted(maps.Keys(h.answers)) {
		fmt.Fprintf(&line, "%s %d, ", answer, h.answers[answer])
	}
	items := 0
	for _, b := range h.blocks[shown:] {
		items += b.items
	}
	fmt.Fprintf(&line, "slowest %d ms | final %d +%d", h.slowest, len(h.blocks), items)
	h.answers, h.slowest = map[string]int{}, 0
	return line.String(), len(h.blocks)
}

// printTimeline shows three relays and seven builders.
func printTimeline() {
	watched, shown := slices.Concat(nodes[:min(3, *relays)], nodes[*relays:][:min(7, *builders)]), 0
	for range time.Tick(time.Duration(*every) * time.Second) {
		cells := make([]string, len(nodes))
		each(watched, func(n *node) { cells[n.index] = n.cell() })
		var news string
		news, shown = record.news(shown)
		logf("%s | %s", news, strings.Join(cells, ""))
		total := 0
		for _, n := range nodes {
			total += n.residentMB()
		}
		if total > setting("memory") {
			summarize()
			must(fmt.Errorf("the nodes have %d MB", total))
		}
	}
}

func (n *node) cell() string {
	s, answered := n.status()
	switch {
	case !answered:
		return fmt.Sprintf("%s:-,%dM ", n.name, n.residentMB())
	case !s.Ready:
		return fmt.Sprintf("%s:h%d,%dk,%dM,unready ", n.name, s.Height, s.Pool/1000, n.residentMB())
	}
	return fmt.Sprintf("%s:h%d,%dk,%dM ", n.name, s.Height, s.Pool/1000, n.residentMB())
}
