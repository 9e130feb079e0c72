// Package test uses a running devnet as a wallet, a builder's owner, an operator
// and a visitor to its page would: through the binary and the public API alone.
package test

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
)

// patience only stops a broken test from hanging.
const patience = 2 * time.Minute

// leastParallel tests run at once unless -parallel says otherwise, since they mostly wait for blocks.
const leastParallel = 6

// The one devnet that all the tests share.
var devnet struct {
	program, dir, page string
	wallet             string // the origin of the browser example
	genesis            *genesis.Genesis
	Relays, Builders   []string
	Followers          []string
}

var prover = flag.String("prover", "free", "the devnet's cost profile; figures are only worth reporting with rated")

func TestMain(m *testing.M) {
	if socket := os.Getenv(appSocketVariable); socket != "" {
		serveApp(socket)
	}
	if runtime.GOMAXPROCS(0) < leastParallel {
		_ = flag.Set("test.parallel", strconv.Itoa(leastParallel))
	}
	flag.Parse()
	status, err := withDevnet(m.Run)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		status = 1
	}
	os.Exit(status)
}

func withDevnet(run func() int) (int, error) {
	dir, err := os.MkdirTemp("", "tidewater-test-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(dir)
	devnet.dir, devnet.program = dir, filepath.Join(dir, "tidewater")
	if out, err := exec.Command("go", "build", "-ldflags=-w", "-o", devnet.program, "../cmd/tidewater").CombinedOutput(); err != nil {
		return 0, fmt.Errorf("go build: %w\n%s", err, out)
	}
	log, err := os.Create(filepath.Join(dir, "devnet.log"))
	if err != nil {
		return 0, err
	}
	defer log.Close()
	wallet := httptest.NewServer(http.FileServer(http.Dir(example)))
	defer wallet.Close()
	devnet.wallet = wallet.URL
	cmd := exec.Command(devnet.program, "devnet", "--allow-origin", devnet.wallet, "--dir", dir, "--relays", "4", "--builders", "2", "--followers", "1",
		"--prover", *prover, "--block-interval", "1s", "--traffic", "5")
	cmd.Stdout, cmd.Stderr = log, log
	process, err := launch.Start(cmd)
	if err != nil {
		return 0, err
	}
	defer process.Stop(patience)
	if err := awaitDevnet(process, log.Name()); err != nil {
		return 0, err
	}
	return run(), nil
}

// awaitPage waits for the page's address, which is the last thing that a devnet announces.
func awaitPage(process *launch.Process, log string) (string, error) {
	for announcement := regexp.MustCompile(`Watch it live.*(http://\S+)\n`); ; {
		select {
		case <-process.Done():
			return "", fmt.Errorf("devnet: %s", launch.LastWords(process, log))
		case <-time.After(50 * time.Millisecond):
		}
		said, _ := os.ReadFile(log)
		if match := announcement.FindSubmatch(said); match != nil {
			return string(match[1]), nil
		}
	}
}

func awaitDevnet(process *launch.Process, log string) (err error) {
	if devnet.page, err = awaitPage(process, log); err != nil {
		return err
	}
	endpoints, err := os.ReadFile(filepath.Join(devnet.dir, "endpoints.json"))
	if err != nil {
		return err
	}
	if devnet.genesis, err = genesis.Load(filepath.Join(devnet.dir, "genesis.json")); err != nil {
		return err
	}
	return json.Unmarshal(endpoints, &devnet)
}

// dependOnSources lists the binary's source folders while a test is running. That
// is how go test learns that a result in its cache is stale once they change.
var dependOnSources = sync.OnceFunc(func() {
	for _, folder := range []string{"../cmd", "../internal"} {
		_ = filepath.WalkDir(folder, func(string, fs.DirEntry, error) error { return nil })
	}
})

// start lets the test run beside the others, and returns its context.
func start(t *testing.T) context.Context { return startWithin(t, patience) }

func startWithin(t *testing.T, limit time.Duration) context.Context {
	t.Parallel()
	dependOnSources()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	return ctx
}

// tidewater runs a command in the devnet's folder, and returns what it printed.
func tidewater(ctx context.Context, t *testing.T, stdin []byte, args ...string) []byte {
	t.Helper()
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, devnet.program, args...)
	cmd.Dir, cmd.Stdin, cmd.Stderr = devnet.dir, bytes.NewReader(stdin), &complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("tidewater %q: %v\n%s%s", args, err, out, &complaints)
	}
	return out
}

func relay(i int) *client.Node   { return client.NewNode(devnet.Relays[i], nil) }
func builder(i int) *client.Node { return client.NewNode(devnet.Builders[i], nil) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
