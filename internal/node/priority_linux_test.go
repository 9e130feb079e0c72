package node

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// Each case has a process of its own, since none can raise its priority again.
func TestOnlyARelayOnABuildersHostGivesWay(t *testing.T) {
	const inChild = "TIDEWATER_TEST_PRIORITY"
	for name, c := range map[string]struct {
		key, shards int
		yields      bool
	}{"beside": {0, 2, true}, "elsewhere": {1, 2, false}, "loopback": {2, 2, false}, "builder": {3, 2, false}, "one-mesh": {0, 1, false}} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(inChild) == "" {
				child := exec.Command(os.Args[0], "-test.run", t.Name())
				child.Env = append(os.Environ(), inChild+"=1", "GOGC=100")
				if out, err := child.CombinedOutput(); err != nil {
					t.Fatalf("%v: %s", err, out)
				}
				return
			}
			g := &genesis.Genesis{Shards: c.shards}
			for i, host := range []string{"a", "b", "127.0.0.1", "a", "127.0.0.1"} {
				g.Relays = append(g.Relays, genesis.Key{byte(i)}.Relay(fmt.Sprint(host, ":", 9000+i)))
			}
			g.Relays, g.Builders = g.Relays[:3], g.Relays[3:]
			niceness := func(thread int) int { return 20 - fixture.Must(unix.Getpriority(unix.PRIO_PROCESS, thread)) }
			want := niceness(0)
			if c.yields && want == 0 {
				want = yieldingNiceness
			}
			(&Options{Genesis: g, Key: genesis.Key{byte(c.key)}}).TuneRuntime()
			for _, thread := range fixture.Must(os.ReadDir("/proc/self/task")) {
				if got := niceness(fixture.Must(strconv.Atoi(thread.Name()))); got != want {
					t.Errorf("thread %s has a niceness of %d, want %d", thread.Name(), got, want)
				}
			}
		})
	}
}
