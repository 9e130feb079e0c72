package forks

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

const (
	// blockInterval is short, so that many faults land in the middle of a vote.
	blockInterval = 500 * time.Millisecond
	// askPatience ends a question to a node that is frozen.
	askPatience = 2 * time.Second
)

// A node is the plain relay or builder command, with no seam of the lab in it.
type node struct {
	name    string
	dir     string
	command []string
	api     *client.Node
	process *launch.Process // nil while it is down
	frozen  bool
	backups []string
}

// newNodes writes the files of a network that has as many relays as builders.
func newNodes(program, dir string, builders, port int) (nodes []*node, err error) {
	var secret [32]byte
	rand.Read(secret[:])
	address := func(offset int) string { return fmt.Sprint("127.0.0.1:", port+offset) }
	described := scenario.Scenario{Name: "forks", Seed: 1, Network: scenario.Network{
		Relays: builders, Builders: builders, Prover: "free", RatedItemsPerS: 100, BlockInterval: scenario.Duration{Duration: blockInterval},
	}}
	g, keys, err := described.Genesis(secret, func(n genesis.Node) string { return address(2*n + 1) })
	if err != nil {
		return nil, err
	}
	genesisFile := filepath.Join(dir, "genesis.json")
	err = g.Save(genesisFile)
	for id, key := range keys {
		role, index, _ := strings.Cut(g.Describe(id), " ")
		own := filepath.Join(dir, role+index)
		err = errors.Join(err, key.Save(own+".key"))
		nodes = append(nodes, &node{name: g.Describe(id), dir: own, api: client.NewNode(address(2*id), nil), command: []string{
			program, role, "--genesis", genesisFile, "--key", own + ".key", "--dir", own, "--api", address(2 * id), "--cores", "1",
		}})
	}
	return nodes, err
}

// start brings the node back, whether it was killed or frozen.
func (n *node) start() error {
	if n.frozen = false; n.process != nil {
		n.process.Resume()
		return nil
	}
	log, err := os.OpenFile(n.dir+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(n.command[0], n.command[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	n.process, err = launch.Start(cmd)
	return err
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

// serves reports whether a builder lists every batch from the first to a height.
func (n *node) serves(ctx context.Context, height uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	page, err := n.api.Batches(ctx, 0, int(height))
	return err == nil && len(page.Batches) == int(height) && page.Batches[height-1].Height == height
}
