package devnet

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"sync"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
)

// A node is one member of the roster, through all its lives. It has one process at most.
type node struct {
	name    string
	api     *client.Node
	log     string
	command []string

	mu      sync.Mutex
	process *launch.Process // the latest
	retired bool            // the devnet is stopping
}

func (n *node) String() string { return strings.Join(n.command, " ") }

// Running implements live.Process.
func (n *node) Running() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.running()
}

func (n *node) running() bool {
	if n.process == nil {
		return false
	}
	select {
	case <-n.process.Done():
		return false
	default:
		return true
	}
}

// Start implements live.Process.
func (n *node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.retired {
		return errors.New("the devnet is stopping")
	}
	if n.running() {
		return nil
	}
	log, err := os.OpenFile(n.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(n.command[0], n.command[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	process, err := launch.Start(cmd)
	if err != nil {
		return err
	}
	n.process = process
	return nil
}

// Kill implements live.Process.
func (n *node) Kill() { n.latest().Kill() }

func (n *node) latest() *launch.Process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

// retire stops the node for good.
func (n *node) retire() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.retired = true
	n.process.Stop(stopGrace)
}
