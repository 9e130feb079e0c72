package runner

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fleet"
	"github.com/tidewater-chain/tidewater/internal/lab/labnode"
	"github.com/tidewater-chain/tidewater/internal/lab/place"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// machine is what this machine works out before anything runs.
type machine struct {
	Config
	layout   *place.Layout
	here     place.Machine
	inside   *scenario.Plan // what the lab applies itself
	rations  fleet.Rations
	folder   string
	probe    time.Duration
	genesis  *genesis.Genesis
	keys     []genesis.Key
	operator scenario.Operator
	items    *scenario.Items
	prover   *proof.StandIn
	http     *http.Client
}

func newMachine(c Config) (*machine, error) {
	layout, err := c.place()
	if err == nil {
		err = c.checkFit(layout)
	}
	if err != nil {
		return nil, err
	}
	m := &machine{
		Config: c, layout: layout, here: layout.Machines[c.Index],
		http: shippedClient(),
	}
	m.inside = c.Outside.Inside(c.Plan)
	if m.rations, err = fleet.Ration(m.inside, m.here.Nodes); err != nil {
		return nil, err
	}
	// Machines that were given different hosts or times end up in different networks.
	unique := fmt.Sprint(c.Hosts, c.Outside, c.Start.UnixMilli())
	if m.alone() {
		unique = fmt.Sprint(os.Getpid(), time.Now().UnixNano())
	}
	secret := sha256.Sum256(slices.Concat(c.Plan.Source, []byte(unique)))
	if m.genesis, m.keys, err = c.Plan.Genesis(secret, layout.PeerAddress); err != nil {
		return nil, err
	}
	standIn, err := proof.NewStandIn(m.genesis)
	if err != nil {
		return nil, err
	}
	m.items, m.prover = scenario.NewItems(c.Plan, m.genesis.Network(), secret), standIn.Unmetered()
	m.operator = scenario.Operator{Plan: c.Plan, Secret: secret, Network: m.genesis.Network(), Address: layout.MovedAddress}
	m.folder = filepath.Join(c.Dir, fmt.Sprintf("tidewater-%x-%d", secret[:6], c.Index))
	if m.Logs == "" {
		m.Logs = m.folder
	}
	return m, nil
}

func (m *machine) alone() bool { return len(m.Hosts) == 0 }

func (m *machine) genesisFile() string { return filepath.Join(m.folder, "genesis.json") }

func (m *machine) makeFolder() error {
	if _, err := os.Stat(m.folder); m.Resume && err != nil {
		return fmt.Errorf("--resume needs the arguments of the run that lost power, --dir included: %w", err)
	}
	for _, dir := range []string{m.folder, m.Logs, cmp.Or(m.Profiles, m.folder)} {
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return err
		}
	}
	for _, n := range m.here.Nodes {
		if m.Plan.IsBuilder(n) && m.Plan.Network.HasChain() && !m.Resume && !m.Plan.Joins(n) {
			if err := store.GiveLaunch(vfs.Default, filepath.Join(m.folder, m.fileName(n))); err != nil {
				return err
			}
		}
	}
	return m.genesis.Save(m.genesisFile())
}

func (m *machine) client(n genesis.Node) *client.Node {
	return client.NewNode(m.layout.APIAddress(n), m.http)
}

func (m *machine) fileName(n genesis.Node) string {
	return strings.ReplaceAll(m.genesis.Describe(n), " ", "-")
}

// members describes this machine's nodes. start is 0 if it is not fixed yet.
func (m *machine) members(start item.Time) []fleet.Member {
	var members []fleet.Member
	moves := m.moves()
	for _, n := range m.here.Nodes {
		name, file := m.genesis.Describe(n), m.fileName(n)
		members = append(members, fleet.Member{
			Spec: labnode.Spec{
				Scenario: m.Plan.Source, Outside: m.Outside, Genesis: m.genesisFile(), Start: start,
				Node: n, Key: m.keys[n], Dir: filepath.Join(m.folder, file),
				Listen: m.listenOn(m.layout.PeerAddress(n)), API: m.listenOn(m.layout.APIAddress(n)),
				Cores: m.layout.Cores(n), Moves: moves,
			},
			Name: name, Log: filepath.Join(m.Logs, file+".log"), Client: m.client(n), Joins: m.Plan.Joins(n),
		})
	}
	return members
}

// listenOn opens a port to other machines only if there are any. The name by which
// they know this one need not be an address of its own.
func (m *machine) listenOn(address string) string {
	if host, port, _ := net.SplitHostPort(address); !net.ParseIP(host).IsLoopback() {
		return ":" + port
	}
	return address
}

// clientsHere returns the relays whose clients run on this machine.
func (m *machine) clientsHere() map[genesis.Node]*client.Node {
	relays := map[genesis.Node]*client.Node{}
	for n := range m.Plan.Network.Relays {
		if m.layout.Machines[m.layout.MachineOf(n)].Clients == m.Index {
			relays[n] = m.client(n)
		}
	}
	return relays
}

// powerLosses lists the power losses of this machine, in order.
func (m *machine) powerLosses() []scenario.Outage {
	var losses []scenario.Outage
	for _, step := range m.Plan.Steps() {
		if o := *step.Outage; !step.Undo && losesPower(o) && slices.ContainsFunc(m.here.Nodes, o.Hits) {
			losses = append(losses, o)
		}
	}
	return losses
}
