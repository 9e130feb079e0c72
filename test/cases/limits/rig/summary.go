//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
)

// summarize writes submissions.txt and blocks.txt, and prints the run's figures in one line of JSON. A figure that is missing is 0.
func summarize() {
	sum := map[string]int{"crashes": int(crashes.Load())}
	for _, n := range nodes {
		sum[n.role+"_mb"] = max(sum[n.role+"_mb"], int(n.peakMB.Load()))
		if s, answered := n.status(); answered && n.role == "relay" {
			sum["expired_at_relays"] += s.Expired // also those that they logged, and had no time to say so
		}
	}
	record.Lock()
	defer record.Unlock()
	record.sumSubmissions(sum)
	record.sumBlocks(sum)
	if all := record.submissions; len(all) > 1 {
		loadMs := all[len(all)-1].sent - all[0].sent
		for i := range record.blocks { // a pace is shown once the chain has kept it up for half of the load's time
			sum["carried_per_s"] = max(sum["carried_per_s"], record.paceAfter(i, 1+loadMs/2))
		}
		sum["carriable"] = min(sum["offered"], max(*carries, sum["carried_per_s"])*loadMs/1000)
	}
	must(json.NewEncoder(os.Stdout).Encode(sum))
}

func (h *history) sumSubmissions(sum map[string]int) {
	sum["twice_or_expired"] = h.wrong
	var lines bytes.Buffer
	for _, s := range h.submissions {
		if sum["offered"] += s.size; !s.accepted() {
			continue
		}
		passed, lacking := h.passedOver(s), s.size-s.included
		sum["accepted"] += s.size
		sum[s.answer] += s.size
		sum["most_blocks_passed"] = max(sum["most_blocks_passed"], passed)
		if s.expiry > h.lastDate() {
			sum["open"] += lacking
		} else {
			sum["expired"] += lacking
			sum["expired_"+s.answer] += lacking
		}
		fmt.Fprintln(&lines, s.first, "relay", s.relay, s.answer, "sent", s.sent, "told", s.told, "expiry", s.expiry, "size", s.size, "included", s.included, "height", s.height, "passed", passed)
	}
	must(os.WriteFile("submissions.txt", lines.Bytes(), 0o644))
}

// passedOver counts the blocks before a submission's own that are dated over six ticks after its answer, while it lived.
func (h *history) passedOver(s *submission) (blocks int) {
	for i, b := range h.blocks {
		if b.date > s.told+deliveryMs && b.date < s.expiry && (s.included < s.size || i+1 < s.height) {
			blocks++
		}
	}
	return blocks
}

func (h *history) sumBlocks(sum map[string]int) {
	var lines bytes.Buffer
	for i, b := range h.blocks {
		fmt.Fprintln(&lines, i+1, "date", b.date, "final", b.final, "items", b.items, "by", b.author)
		if sum["since_final_ms"] = now() - b.final; i > 0 {
			sum["longest_gap_ms"] = max(sum["longest_gap_ms"], b.date-h.blocks[i-1].date)
		}
	}
	must(os.WriteFile("blocks.txt", lines.Bytes(), 0o644))
}

// paceAfter is the items a second in the blocks that follow one for some time, or 0 if the run ended first.
func (h *history) paceAfter(index, ms int) int {
	items := 0
	for _, b := range h.blocks[index+1:] {
		if items += b.items; b.date-h.blocks[index].date >= ms {
			return 1000 * items / (b.date - h.blocks[index].date)
		}
	}
	return 0
}
