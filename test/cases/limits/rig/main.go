//go:build linux

// Rig plays a plan against real processes under a heavy load, reads every final batch, and checks each accepted item against those.
// The last line of its output is a summary in JSON. Run it through ../press, which gives it a network namespace.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

var (
	binary   = flag.String("bin", "", "the tidewater binary")
	folder   = flag.String("dir", "", "an empty folder")
	relays   = flag.Int("relays", 4, "how many relays")
	builders = flag.Int("builders", 4, "how many builders")
	rating   = flag.Int("rating", 1000, "the rating in genesis")
	founding = flag.String("genesis", "", "more flags for tidewater genesis")
	plan     = flag.String("plan", "", "steps, separated by semicolons: see steps.go. Those before `launch;` come before any node starts")
	every    = flag.Int("every", 5, "seconds between lines of the timeline")
	cores    = flag.String("cores", "2", "each node's GOMAXPROCS and --cores")
	carries  = flag.Int("carries", 0, "items a second that this chain is known to carry, if an earlier run has shown that")
)

var began = time.Now()

// now is the rig's time. All its times are milliseconds since it began.
func now() int { return int(time.Since(began).Milliseconds()) }

func fromUnix(ms int64) int { return int(ms - began.UnixMilli()) }

func logf(format string, args ...any) {
	fmt.Printf("%6.1f %s\n", float64(now())/1000, fmt.Sprintf(format, args...))
}

func must(err error) {
	if err != nil {
		fmt.Println("the rig failed:", err)
		quit(2)
	}
}

func quit(status int) {
	each(nodes, (*node).kill)
	os.Exit(status)
}

// run returns a command's output.
func run(name string, args ...string) []byte {
	out, err := exec.Command(name, args...).Output()
	if failed := (*exec.ExitError)(nil); errors.As(err, &failed) {
		err = fmt.Errorf("%s %v: %s", name, args, failed.Stderr)
	}
	must(err)
	return out
}

func oneLine(b []byte) string { return strings.Join(strings.Fields(string(b)), " ") }

// read returns an answer's status and body, or 0 and the error's text.
func read(r *http.Response, err error) (int, []byte) {
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return 0, []byte(err.Error())
	}
	return r.StatusCode, body
}

func main() {
	flag.Parse()
	must(os.Chdir(*folder))
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGTERM, syscall.SIGINT)
	go func() { <-stop; summarize(); quit(2) }()
	found()
	logf("began at %s", began.UTC().Format("15:04:05.000"))
	before, after, split := strings.Cut(*plan, "launch;")
	if !split {
		before, after = "", *plan
	}
	play(before + "start all; ready all")
	startLoad()
	go readBatches()
	go printTimeline()
	if play("moves 60"); record.height() < 2 {
		must(errors.New("the chain did not begin"))
	}
	play(after)
	summarize()
	quit(0)
}
