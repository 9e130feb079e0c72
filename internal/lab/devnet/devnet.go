// Package devnet runs a small network on this machine for people to look at and to
// build against. Its nodes are the plain relay and builder commands, with no seam
// of the lab in them.
package devnet

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

const (
	networkName = "devnet"
	// coresPerNode lets a relay check uploads beside its tick.
	coresPerNode = 2
	// mostBuilderCores is what a builder gets at a high rating.
	mostBuilderCores = 8
	// readyPatience is several times what a node is allowed, since all start at once.
	readyPatience = time.Minute
	// stopGrace is for a node to drain, which takes a few ticks.
	stopGrace = 3 * time.Second
)

// Config describes a devnet.
type Config struct {
	Network scenario.Network
	// Followers is how many nodes with no seat it has besides.
	Followers int
	// ItemsPerS is the traffic that it sends by itself.
	ItemsPerS float64
	// For is how long it runs once it is ready, or 0 for as long as the context lasts.
	For time.Duration
	// Dir gets the genesis file, endpoints.json, and a folder "nodes". If it has a devnet, that goes on.
	// If it is "", a temporary one is made and removed.
	Dir string
	// Given names the flags that the user gave. For the rest, a devnet that goes on has its own settings.
	Given []string
	// Port is the first port, two for each node, or 0 to find free ones.
	Port int
	// Page is the address of the live page.
	Page string
	// Origins are those whose pages may call the nodes.
	Origins []string
	// Program is the tidewater binary.
	Program string
	Out     io.Writer
}

type devnet struct {
	Config
	genesis *genesis.Genesis
	resumed bool
	held    []io.Closer
	nodes   []*node // the members, in the roster's order, and then the followers
	// printing is held to print, since nodes end and items travel on goroutines of their own.
	printing sync.Mutex
}

// Run runs a devnet, and leaves nothing running when it returns.
func Run(ctx context.Context, c Config) (err error) {
	if c.Dir == "" {
		if c.Dir, err = os.MkdirTemp("", "tidewater-devnet-"); err != nil {
			return err
		}
		defer os.RemoveAll(c.Dir)
	}
	d := &devnet{Config: c}
	defer func() { release(d.held) }()
	page, err := d.open()
	if err != nil {
		return err
	}
	d.say("%s %d relays and %d builders. Their proofs are a stand-in: not secure, and faster than any real prover.",
		map[bool]string{false: "Starting", true: "Resuming"}[d.resumed], d.Network.Relays, d.Network.Builders)
	defer d.stop()
	if err := d.start(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	if err := d.announce(); err != nil {
		return err
	}
	stopPage, err := d.servePage(page)
	if err != nil {
		return err
	}
	defer stopPage()
	if c.For > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.For)
		defer cancel()
	}
	return d.show(ctx)
}

func (d *devnet) say(format string, args ...any) {
	d.printing.Lock()
	defer d.printing.Unlock()
	fmt.Fprintf(d.Out, format+"\n", args...)
}

func (d *devnet) path(elements ...string) string {
	return filepath.Join(append([]string{d.Dir}, elements...)...)
}

func (d *devnet) address(offset int) string { return fmt.Sprint("127.0.0.1:", d.Port+offset) }

func (d *devnet) start(ctx context.Context) (err error) {
	for n := 0; err == nil && n < d.Network.Nodes(); n++ {
		err = d.startMember(n)
	}
	for i := 0; err == nil && i < d.Followers; i++ {
		err = d.startFollower(i)
	}
	if err != nil {
		return err
	}

	patience, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()
	for _, n := range d.nodes { // the others may wait for one that has ended
		go func() {
			select {
			case <-n.latest().Done():
				cancel()
			case <-patience.Done():
			}
		}()
	}
	unready := slices.IndexFunc(d.nodes, func(n *node) bool { return !n.latest().AwaitReady(patience, n.api) })
	launching := slices.ContainsFunc(d.nodes, func(n *node) bool { return launch.AwaitLaunch(patience, n.api) != nil })
	switch ended := slices.IndexFunc(d.nodes, func(n *node) bool { return !n.Running() }); {
	case ctx.Err() != nil:
	case ended >= 0:
		n := d.nodes[ended]
		return fmt.Errorf("%s ended: %s", n.name, launch.LastWords(n.latest(), n.log))
	case unready >= 0:
		n := d.nodes[unready]
		return fmt.Errorf("%s was not ready after %v: %v", n.name, readyPatience, n.api.Ready(ctx))
	case launching:
		d.say("The chain is still launching after %v, so the first answers may be `unconfirmed`.", readyPatience)
	}
	return nil
}

func (d *devnet) startMember(id genesis.Node) error {
	name := d.genesis.Describe(id)
	role, _, _ := strings.Cut(name, " ")
	cores := coresPerNode
	if !d.genesis.IsRelay(id) {
		cores = min(chain.ForRating(d.genesis, cores), mostBuilderCores)
	}
	return d.startNode(name, d.address(2*id), role, "--key", d.base(name)+".key", "--cores", fmt.Sprint(cores))
}

// startFollower begins each at another builder.
func (d *devnet) startFollower(i int) error {
	urls, relays, members := d.urls(), d.Network.Relays, d.Network.Nodes()
	first := relays + i%d.Network.Builders
	from := slices.Concat(urls[first:members], urls[relays:first])
	return d.startNode(fmt.Sprint("follower ", i), d.address(2*members+i), "follow", "--from", strings.Join(from, ","), "--relay", strings.Join(urls[:relays], ","))
}

func (d *devnet) startNode(name, api, command string, flags ...string) error {
	base := d.base(name)
	n := &node{name: name, api: client.NewNode(api, nil), log: base + ".log"}
	n.command = append([]string{d.Program, command, "--genesis", d.path("genesis.json"), "--dir", base, "--api", api}, flags...)
	for _, origin := range d.Origins {
		n.command = append(n.command, "--allow-origin", origin)
	}
	if err := n.Start(); err != nil {
		return err
	}
	d.nodes = append(d.nodes, n)
	return nil
}

func (d *devnet) urls() (urls []string) {
	for _, n := range d.nodes {
		urls = append(urls, n.api.URL())
	}
	return urls
}

// announce writes endpoints.json. It appears whole, and only once every node is
// ready and the chain has launched, so a script can wait for it.
func (d *devnet) announce() error {
	for _, n := range d.nodes {
		d.say("  %-10s %s", n.name, n.api.URL())
	}
	urls, relays, members := d.urls(), d.Network.Relays, d.Network.Nodes()
	text, err := json.MarshalIndent(map[string][]string{"relays": urls[:relays], "builders": urls[relays:members], "followers": urls[members:]}, "", "  ")
	if err == nil {
		err = os.WriteFile(d.path("nodes", "endpoints.json"), append(text, '\n'), 0o644)
	}
	if err == nil {
		err = os.Rename(d.path("nodes", "endpoints.json"), d.path("endpoints.json"))
	}
	d.say("genesis.json, endpoints.json and the nodes' logs are in %s. Ctrl-C stops everything.", d.Dir)
	return err
}

func (d *devnet) stop() {
	var stopping sync.WaitGroup
	for _, n := range d.nodes {
		stopping.Go(n.retire)
	}
	stopping.Wait()
}
