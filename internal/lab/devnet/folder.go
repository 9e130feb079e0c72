package devnet

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// open takes the folder, the ports and the page's address, and only then writes: a new network, if the folder has none.
// What it takes is in d.held.
func (d *devnet) open() (page net.Listener, err error) {
	if err := d.recall(); err != nil {
		return nil, err
	}
	var ports *launch.Ports
	if count := 2*d.Network.Nodes() + d.Followers; d.Port == 0 {
		ports, err = launch.ReservePorts(count)
	} else if ports, err = launch.HoldPorts(d.Port, count); err != nil {
		err = fmt.Errorf("--port: this network needs %d to %d: %w", d.Port, d.Port+count-1, err)
	}
	if err != nil {
		return nil, err
	}
	d.Port, d.held = ports.First, append(d.held, ports)
	if host, found := strings.CutSuffix(d.Page, ":0"); found { // the kernel's choice could be any connection's by the next start
		spare, err := launch.ReservePorts(1)
		if err != nil {
			return nil, err
		}
		d.Page, d.held = fmt.Sprint(host, ":", spare.First), append(d.held, spare)
	}
	if page, err = net.Listen("tcp", d.Page); err != nil {
		return nil, fmt.Errorf("--page: %w", err)
	}
	if d.held = append(d.held, page); d.genesis == nil {
		err = d.found()
	} else if err = os.Remove(d.path("endpoints.json")); errors.Is(err, fs.ErrNotExist) { // scripts wait for it
		err = nil
	}
	if err == nil {
		err = os.WriteFile(d.path("nodes", "page"), []byte(page.Addr().String()), 0o644)
	}
	return page, err
}

func (d *devnet) exists(elements ...string) bool {
	_, err := os.Lstat(d.path(elements...))
	return err == nil
}

func (d *devnet) lock() error {
	lock, err := vfs.Default.Lock(d.path("nodes", "LOCK"))
	if err != nil {
		return fmt.Errorf("--dir: a devnet may be running in %s; stop it, or choose another --dir: %w", d.Dir, err)
	}
	d.held = append(d.held, lock)
	return nil
}

// recall takes the settings of the network that is in the folder, if there is one. A flag that was given must agree.
func (d *devnet) recall() error {
	if !d.exists("genesis.json") && !d.exists("endpoints.json") && !d.exists("nodes") {
		return nil
	}
	g, err := genesis.Load(d.path("genesis.json"))
	var peers netip.AddrPort
	if err == nil {
		peers, err = netip.ParseAddrPort(g.Relays[0].Address)
	}
	if err != nil || g.Name != networkName || !d.exists("nodes", "relay0.key") {
		return errors.Join(fmt.Errorf("%s has parts of a network, and no whole devnet: choose another --dir, or remove its genesis.json, endpoints.json and nodes", d.Dir), err)
	}
	n := &d.Network
	err = errors.Join(d.lock(),
		keep(d, "relays", &n.Relays, len(g.Relays)), keep(d, "builders", &n.Builders, len(g.Builders)), keep(d, "shards", &n.Shards, g.ShardCount()),
		keep(d, "fan-in", &n.FanIn, g.FanIn), keep(d, "prover", &n.Prover, g.Prover), keep(d, "rating", &n.RatedItemsPerS, g.RatedItemsPerS),
		keep(d, "block-interval", &n.BlockInterval.Duration, g.BlockInterval()), keep(d, "port", &d.Port, int(peers.Port())-1))
	for !slices.Contains(d.Given, "followers") && d.exists("nodes", fmt.Sprint("follower", d.Followers)) {
		d.Followers++
	}
	if page, err := os.ReadFile(d.path("nodes", "page")); err == nil && !slices.Contains(d.Given, "page") {
		d.Page = string(page)
	}
	d.genesis, d.resumed = g, true
	return err
}

func keep[T comparable](d *devnet, flag string, setting *T, was T) error {
	if *setting != was && slices.Contains(d.Given, flag) {
		return fmt.Errorf("--%s: the network in %s has %v, and not %v; leave the flag out, or choose another --dir", flag, d.Dir, was, *setting)
	}
	*setting = was
	return nil
}

// found makes a network. Of two devnets that start at once, only one can make "nodes". Genesis comes last, so that it marks a whole folder.
func (d *devnet) found() error {
	var secret [32]byte
	rand.Read(secret[:])
	described := scenario.Scenario{Name: networkName, Seed: 1, Network: d.Network}
	g, keys, err := described.Genesis(secret, func(n genesis.Node) string { return d.address(2*n + 1) })
	if err == nil && g.BlockInterval() > 0 {
		g.TimeMs = time.Now().UnixMilli()
		if most := chain.MostBuilders(g); len(g.Builders) > most {
			err = fmt.Errorf("--builders: %d, and with blocks %v apart there may be %d; shorten the --block-interval", len(g.Builders), g.BlockInterval(), most)
		}
	}
	if err == nil {
		err = os.MkdirAll(d.Dir, 0o755)
	}
	if err == nil {
		err = os.Mkdir(d.path("nodes"), 0o755)
	}
	if err == nil {
		err = d.lock()
	}
	for n := 0; err == nil && n < len(keys); n++ {
		err = keys[n].Save(d.base(g.Describe(n)) + ".key")
		if err == nil && !g.IsRelay(n) && g.BlockInterval() > 0 {
			err = store.GiveLaunch(vfs.Default, d.base(g.Describe(n)))
		}
	}
	if d.genesis = g; err != nil {
		return err
	}
	return g.Save(d.path("genesis.json"))
}

// base is the path of a node's folder, and the start of those of its key and its log.
func (d *devnet) base(name string) string { return d.path("nodes", strings.ReplaceAll(name, " ", "")) }

func release(held []io.Closer) {
	for _, h := range held {
		h.Close()
	}
}
