package sim

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/set"
)

// Tracing asks for a line about each event and effect of some nodes, in order of time.
// An event's line is at the start of its step, and an effect's when the step is paid for.
type Tracing struct {
	Out   io.Writer
	Nodes []genesis.Node // none for all
	// From and Until bound the window. The run goes on past it.
	From, Until time.Duration
	// Item, if set, keeps only the lines that carry this item of the plan: its submission,
	// its answer, and then its segment at every hop.
	Item *int32
}

type traceLine struct {
	at   time.Duration
	text string
}

// traced reports whether the node's lines are wanted now.
func (h *host) traced() bool {
	t := h.options.Tracing
	return t != nil && h.now >= t.From && h.now < t.Until && (t.Nodes == nil || slices.Contains(t.Nodes, h.node))
}

// trace notes an event or an effect, with a remark on what it took.
func (h *host) trace(arrow string, what any, format string, args ...any) {
	if item := h.options.Tracing.Item; item == nil || h.carries(what, *item) {
		text := fmt.Sprintf("%11.6f %-12s %s %s  %s", h.now.Seconds(), h.genesis.Describe(h.node), arrow, h.describe(what), fmt.Sprintf(format, args...))
		h.lines = append(h.lines, traceLine{h.now, strings.TrimSpace(text)})
	}
}

func (p *process) traceEvent(event core.Event, cost time.Duration) {
	p.trace("<-", event, "(waited %v for the loop; costs %v, with %d threads on %d cores)",
		p.waited.Round(time.Microsecond), cost.Round(time.Microsecond), len(p.tenant.on.jobs)+1, p.tenant.on.lanes)
}

func (p *process) traceEffect(effect core.Effect) {
	switch e := effect.(type) {
	case core.Task: // startTask knows its price
	case core.Send:
		if s := p.links[e.Peer]; s == nil {
			p.trace("  ->", e, "(no link)")
		} else {
			p.trace("  ->", e, "(%d bytes, behind %d)", (&frame{parts: *p.sizes.peek()}).size(), s.unsent)
		}
	default:
		p.trace("  ->", e, "")
	}
}

// note traces something that happens to the node, and is neither event nor effect.
func (h *host) note(format string, args ...any) {
	if h.traced() {
		h.trace("!!", fmt.Sprintf(format, args...), "")
	}
}

func (h *host) carries(what any, item int32) (found bool) {
	isRequest := func(seq uint64) bool {
		i, ok := slices.BinarySearchFunc(h.uploads, int32(seq), func(u scenario.Upload, seq int32) int { return cmp.Compare(u[0].Seq, seq) })
		return ok && slices.ContainsFunc(h.uploads[i], func(s scenario.Send) bool { return s.Item == item })
	}
	switch e := what.(type) {
	case core.Submitted:
		return isRequest(e.Request)
	case core.Taken:
		return isRequest(e.Request)
	case core.Answer:
		return isRequest(e.Request)
	}
	eachSegment(what, func(s *set.Segment) { found = found || slices.Contains(h.numbersOf(s), item) })
	return found
}

// flushTrace prints the lines so far. No actor may be running.
func (w *world) flushTrace() (err error) {
	var lines []traceLine
	for _, h := range w.hosts {
		lines, h.lines = append(lines, h.lines...), nil
	}
	slices.SortStableFunc(lines, func(a, b traceLine) int { return cmp.Compare(a.at, b.at) })
	for i := 0; i < len(lines) && err == nil; i++ {
		_, err = fmt.Fprintln(w.options.Tracing.Out, lines[i].text)
	}
	return err
}
