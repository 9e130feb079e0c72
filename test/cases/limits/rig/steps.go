//go:build linux

package main

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// steps is what a plan may say. Each gets the words after its name. NODES are as in pick, and SECONDS is the most that a step waits.
var steps = map[string]func(words []string){
	"sleep":      func(w []string) { time.Sleep(seconds(w[0])) },
	"set":        set, // NAME VALUE ...: see settings
	"start":      func(w []string) { each(pick(w...), (*node).start) },
	"kill":       func(w []string) { each(pick(w...), (*node).kill) },
	"pause":      func(w []string) { each(pick(w...), (*node).pause) },
	"resume":     func(w []string) { each(pick(w...), (*node).resume) },
	"ready":      func(w []string) { each(pick(w...), awaitReady) },
	"syncs":      slowSyncs,                                                                // MILLISECONDS NODES, from their next start
	"pin":        func(w []string) { each(pick(w[1:]...), func(n *node) { n.pin(w[0]) }) }, // CORES NODES
	"raise":      raise,                                                                    // RATING, or the word most
	"cut":        func(w []string) { at := slices.Index(w, "/"); cut(pick(w[:at]...), pick(w[at:]...)) },
	"heal":       func([]string) { heal() },
	"up":         func(w []string) { capLines(pick(w[1:]...), number(w[0]), true) },  // MBIT NODES
	"down":       func(w []string) { capLines(pick(w[1:]...), number(w[0]), false) }, // MBIT NODES
	"traffic":    func([]string) { logf("   %s", traffic()) },
	"moves":      moves,      // SECONDS
	"catches-up": catchesUp,  // SECONDS
	"bundle":     sendBundle, // SIZE RELAY
	"story":      func([]string) { printStory() },
	"fetch":      fetch,                                                     // PATH FILE NODES
	"drain":      func(w []string) { await(seconds(w[0]), record.settled) }, // SECONDS
}

func play(plan string) {
	for step := range strings.FieldsFuncSeq(plan, func(r rune) bool { return r == ';' || r == '\n' }) {
		words := strings.Fields(step)
		if len(words) == 0 {
			continue
		}
		if steps[words[0]] == nil {
			must(fmt.Errorf("there is no step %q", words[0]))
		}
		if words[0] != "sleep" {
			logf("== %s", strings.Join(words, " "))
		}
		steps[words[0]](words[1:])
	}
}

func number(word string) int {
	n, err := strconv.Atoi(word)
	must(err)
	return n
}

func seconds(word string) time.Duration {
	d, err := time.ParseDuration(word + "s")
	must(err)
	return d
}

// await reports whether a condition came to hold in time, and after how many milliseconds it stopped waiting.
func await(most time.Duration, holds func() bool) (held bool, took int) {
	from := now()
	for held = holds(); !held && now()-from < int(most.Milliseconds()); held = holds() {
		time.Sleep(100 * time.Millisecond)
	}
	return held, now() - from
}

func awaitReady(n *node) {
	var code int
	var why []byte
	if _, took := await(time.Minute, func() bool { code, why = n.get("/readyz"); return code == http.StatusOK }); took > 10_000 {
		logf("   %s: /readyz says %d after %d ms: %.200s", n.name, code, took, why)
	}
}

func slowSyncs(w []string) {
	for _, n := range pick(w[1:]...) {
		n.syncDelay = time.Duration(number(w[0])) * time.Millisecond
	}
}

// raise does as the operator's guide says.
func raise(w []string) {
	to := network.MostRating()
	if w[0] != "most" {
		to = number(w[0])
	}
	signers := pick("builders")
	must(os.Setenv("TIDEWATER_API", signers[0].api))
	must(os.WriteFile("request.json", run(*binary, "roster", "raise", fmt.Sprint(to)), 0o644))
	for _, n := range signers {
		run(*binary, "roster", "sign", "request.json", "--key", n.name+".key")
	}
	logf("   to %d: %s", to, oneLine(run(*binary, "roster", "submit", "request.json", "--timeout", "60s")))
	must(os.Unsetenv("TIDEWATER_API"))
	network = network.Raised(to)
}

// moves waits for two more final batches.
func moves(w []string) {
	from := record.height()
	_, took := await(seconds(w[0]), func() bool { return record.height() >= from+2 })
	logf("   %d more batches after %d ms", record.height()-from, took)
}

// catchesUp waits until a batch is final that is dated six ticks after the step began.
func catchesUp(w []string) {
	from := now()
	final, took := await(seconds(w[0]), func() bool { return record.datedAfter(from + deliveryMs) })
	logf("   the backlog is %s after %d ms", map[bool]string{true: "final", false: "open"}[final], took)
}

// lastBundle is from the last step `bundle`.
var lastBundle *submission

// sendBundle tries 20 times to have one bundle accepted. It is cut to the largest that the network takes.
func sendBundle(w []string) {
	size, relay := min(number(w[0]), network.MaxBundle()), pick(w[1])[0].index
	for range 20 {
		if lastBundle = send(size, []int{relay}); lastBundle.accepted() {
			break
		}
		time.Sleep(time.Second)
	}
	logf("   the bundle of %d is %s", size, lastBundle.answer)
}

func printStory() {
	_, story := nodes[lastBundle.relay].get("/v1/items/" + lastBundle.first.String())
	logf("   the bundle's story: %s", oneLine(story))
}

// fetch saves each node's answer, as of a profile, under its name.
func fetch(w []string) {
	each(pick(w[2:]...), func(n *node) {
		_, body := read(http.Get("http://" + n.api + w[0]))
		must(os.WriteFile(n.name+"."+w[1], body, 0o644))
	})
}
