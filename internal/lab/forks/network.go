package forks

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/labnode"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// blockInterval is short, so that many faults land in the middle of a vote.
	blockInterval = 500 * time.Millisecond
	// askPatience ends a question to a node that is frozen.
	askPatience = 2 * time.Second
)

// A node is the plain relay or builder command, with no seam of the lab in it, unless it has a spec.
type node struct {
	name    string
	dir     string
	command []string
	spec    *labnode.Spec
	hostile bool
	api     *client.Node
	process *launch.Process // nil while it is down
	frozen  bool
	backups []string
}

// A network has as many relays as builders.
type network struct {
	genesis          *genesis.Genesis
	relays, builders []*node
	twins            []*node // the second process of each builder that has two; no episode touches them
}

func (w *network) nodes() []*node { return slices.Concat(w.relays, w.builders, w.twins) }

func (w *network) honest() []*node {
	return slices.DeleteFunc(slices.Clone(w.builders), func(n *node) bool { return n.hostile })
}

// portsEach is for a node's API and its peers, and the same for a twin.
const portsEach = 4

// newNetwork writes a network's files. Each node has its own genesis file, since those differ in where the twins are.
func newNetwork(program, dir string, c cast, port int) (*network, error) {
	var secret [32]byte
	rand.Read(secret[:])
	address := func(n genesis.Node, offset int) string { return fmt.Sprint("127.0.0.1:", port+portsEach*n+offset) }
	plan, err := scenario.Parse(c.scenario())
	if err != nil {
		return nil, err
	}
	g, keys, err := plan.Genesis(secret, func(n genesis.Node) string { return address(n, 1) })
	if err != nil {
		return nil, err
	}
	g.TimeMs = time.Now().UnixMilli()
	c.feedTwins(g)
	// A process is a node, on one side. Only twins can't reach the other.
	process := func(id genesis.Node, side int, suffix string) *node {
		role, index, _ := strings.Cut(g.Describe(id), " ")
		own, api := filepath.Join(dir, role+index+suffix), address(id, 2*len(suffix))
		view, _, viewErr := plan.Genesis(secret, func(n genesis.Node) string {
			switch {
			case c.twinned(n):
				return address(n, 1+2*side)
			case c.twinned(id) && c.sides[n] != side:
				return address(n, 3) // where nothing listens
			}
			return address(n, 1)
		})
		view.TimeMs = g.TimeMs
		err = errors.Join(err, viewErr, view.Save(own+".json"), keys[id].Save(own+".key"))
		if !g.IsRelay(id) {
			err = errors.Join(err, store.GiveLaunch(vfs.Default, own))
		}
		n := &node{name: g.Describe(id) + suffix, dir: own, hostile: c.twinned(id), api: client.NewNode(api, nil), command: []string{
			program, role, "--genesis", own + ".json", "--key", own + ".key", "--dir", own, "--api", api, "--cores", "1",
		}}
		if _, turns := plan.Turn(id); turns || c.twinned(id) {
			n.hostile, n.command = true, []string{program, "lab-node"}
			n.spec = &labnode.Spec{Scenario: c.scenario(), Genesis: own + ".json", Node: id, Key: keys[id], Dir: own, API: api, Cores: 1, Unshaped: true, Twin: c.twinned(id), Start: item.TimeOf(time.Now())}
		}
		return n
	}
	w := &network{genesis: g}
	for id := range keys {
		if n := process(id, c.sides[id], ""); g.IsRelay(id) {
			w.relays = append(w.relays, n)
		} else if w.builders = append(w.builders, n); c.twinned(id) {
			w.twins = append(w.twins, process(id, 1, "b"))
		}
	}
	return w, err
}

// start brings the node back, whether it was killed or frozen.
func (n *node) start(flags ...string) error {
	if n.frozen = false; n.process != nil {
		n.process.Resume()
		return nil
	}
	log, err := os.OpenFile(n.dir+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(n.command[0], slices.Concat(n.command[1:], flags)...)
	cmd.Stdout, cmd.Stderr = log, log
	var in io.Writer
	if n.spec != nil {
		cmd.Stdout = nil // its notes
		if in, err = cmd.StdinPipe(); err != nil {
			return err
		}
	}
	if n.process, err = launch.Start(cmd); err != nil || n.spec == nil {
		return err
	}
	return json.NewEncoder(in).Encode(n.spec)
}

func (n *node) freeze() {
	n.frozen = true
	n.process.Pause()
}

// kill freezes all the nodes before it kills any, so that they die at one moment.
func kill(nodes ...*node) {
	for _, n := range nodes {
		if n.process != nil {
			n.freeze()
		}
	}
	for _, n := range nodes {
		if n.process != nil {
			n.process.Kill()
			n.process = nil
		}
	}
}

// crash returns the last words of a node that has ended by itself, or "".
func (n *node) crash() string {
	if n.process != nil {
		select {
		case <-n.process.Done():
			return n.name + " ended: " + launch.LastWords(n.process, n.dir+".log")
		default:
		}
	}
	return ""
}

func (n *node) backUp() error {
	to := fmt.Sprintf("%s.backup%d", n.dir, len(n.backups))
	n.backups = append(n.backups, to)
	return n.copyTo(to)
}

// copyTo copies the node's disk as a crash would leave it.
func (n *node) copyTo(to string) (err error) {
	if n.process != nil && !n.frozen {
		n.process.Pause()
		defer n.process.Resume()
	}
	for range 3 { // a signal takes a moment to freeze a node, which may rename a file meanwhile
		if err = copyFolder(to, n.dir); err == nil {
			break
		}
	}
	return err
}

// status is the zero value if the node does not answer.
func (n *node) status(ctx context.Context) client.Status {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	status, _ := n.api.Status(ctx)
	return status
}

// latest is the newest height that a builder lists, or 0.
func (n *node) latest(ctx context.Context) uint64 {
	const behind = 20 // blocks by which its list may trail its status
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	page, _ := n.api.Batches(ctx, max(behind, n.status(ctx).Height)-behind, 2*behind)
	if len(page.Batches) == 0 {
		return 0
	}
	return page.Batches[len(page.Batches)-1].Height
}

// serves reports whether a builder lists every batch from one height to another.
func (n *node) serves(ctx context.Context, from, to uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	count := int(to - from + 1)
	page, err := n.api.Batches(ctx, from, count)
	return err == nil && len(page.Batches) == count && page.Batches[count-1].Height == to
}
