package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pelletier/go-toml/v2"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

type genesisCmd struct {
	Members []string `arg:"" optional:"" help:"Public halves, as keygen printed them. One that is named as relay7.json gets that seat, and the others the rest, in order."`
	Dir     string   `default:"." placeholder:"DIR" help:"Where to write genesis.json."`

	Name          string        `default:"tidewater" help:"The network's name."`
	Prover        string        `default:"rated" enum:"free,rated,leanvm,flock,laptop,core" help:"The stand-in prover's cost profile: ${enum}."`
	ProofSystem   string        `placeholder:"NAME" help:"The proof system, if it is not the stand-in. Nodes then need --prover-socket, and --prover is only a first guess at its speed."`
	MaxProofBytes int           `placeholder:"N" help:"The size of its largest proof; by default, the profile's."`
	MinProofBytes int           `placeholder:"N" help:"The size of its smallest, if they vary."`
	Rating        int           `default:"1000" help:"Items a second that the whole network is to carry."`
	Tick          time.Duration `default:"500ms" help:"The period at which every node folds and sends, from 500ms to 3s. A slow prover needs a long one."`
	BlockInterval time.Duration `default:"1s" help:"Time between blocks; 0s for no chain."`
	Engine        string        `placeholder:"NAME" help:"The chain's engine, if it is not CometBFT. Its nodes are then run by a program of your own, and the roster never changes. See docs/adopting.md."`
	// FeeMarket, Shards, FanIn, QuietMesh, Lockstep and Fold are off by default. genesis.Genesis says why, and when to set each.
	FeeMarket bool          `help:"In an overload, admit the items that offer the highest fees. Set it only if each relay's application checks that senders can pay."`
	Shards    int           `default:"1" help:"How many meshes to split the relays into. A relay carries only its own shard's items."`
	FanIn     int           `default:"8" help:"How many of its 8 peers a relay takes proofs from, 4 to 8. The others are standbys."`
	QuietMesh bool          `help:"With shards and --fan-in 4, have a relay send its proof to one peer a tick while all is well. It saves relays CPU and bytes, and needs builders of 7 cores for 100 relays each."`
	Lockstep  bool          `help:"Have all relays tick together: better for a prover over four times slower than rated, and worse for a faster one."`
	Fold      time.Duration `help:"The longest that a relay plans its fold to take; 0s for the default. 170ms suits a prover three or four times slower than rated."`

	TrustingPeriod time.Duration `default:"336h" help:"How long a node may be away, or the genesis file serve a new one, before it needs a checkpoint. Builders who leave are trusted for so long not to mislead those who haven't heard of it."`
	// NoExitQueue is off by default. genesis.Genesis says why, and when to set it.
	NoExitQueue bool `help:"Let builders join, leave and change keys at once, and not after 256 s. Relays then say replicated only on a quorum's word, and so not in a halt."`

	SpareRelays   *uint16 `placeholder:"N" help:"Seats for relays that join later. The number of seats never changes. By default an eighth more than the members, and at least two, if the roster can change."`
	SpareBuilders *uint16 `placeholder:"N" help:"Likewise for builders, and at least one."`

	Relays   int `group:"A network on this machine" placeholder:"N" help:"Make keys and settings for this many relays."`
	Builders int `group:"A network on this machine" default:"1" help:"And for this many builders."`
	Port     int `group:"A network on this machine" default:"7400" help:"The first port. Each node takes two: for clients, then for peers."`
}

func (genesisCmd) Help() string {
	return `Each operator runs keygen and hands over only what it prints. Then:

    tidewater genesis relay0.json relay1.json builder0.json

To try nodes by hand on one machine, this makes everything, and prints how to start each:

    tidewater genesis --relays 4 --dir net`
}

func (c *genesisCmd) Validate() error {
	switch last := c.Port + 2*(c.Relays+c.Builders) - 1; {
	case (len(c.Members) > 0) == (c.Relays > 0) || c.Relays < 0:
		return errors.New("give either the members' files or --relays")
	case c.BlockInterval%time.Millisecond != 0 || c.Tick%time.Millisecond != 0 || c.Fold%time.Millisecond != 0 || c.TrustingPeriod%time.Millisecond != 0:
		return errors.New("--block-interval, --tick, --fold and --trusting-period must be whole milliseconds")
	case c.BlockInterval == 0 && c.spare(c.SpareRelays, 0)+c.spare(c.SpareBuilders, 0) > 0:
		return errors.New("spare seats are filled by the chain, so they need a --block-interval")
	case c.Engine != "" && c.spare(c.SpareRelays, 0)+c.spare(c.SpareBuilders, 0) > 0:
		return errors.New("with --engine the roster never changes, so spare seats could not be filled")
	case c.Port < 1 || last > math.MaxUint16:
		return fmt.Errorf("--port: the nodes need %d to %d, and ports go from 1 to %d", c.Port, last, math.MaxUint16)
	}
	return nil
}

func (c *genesisCmd) Run(k *kong.Context) error {
	path := filepath.Join(c.Dir, "genesis.json")
	if _, err := os.Stat(path); err == nil {
		return fmt.Errorf("%s exists, and a new one would be another network: remove it, or choose another --dir", path)
	}
	profile, err := proof.ProfileNamed(c.Prover)
	if err != nil {
		return err
	}
	g := &genesis.Genesis{
		Name: c.Name, Seed: mathrand.Uint64(), Ordered: true, FeeMarket: c.FeeMarket,
		Prover: c.Prover, RatedItemsPerS: c.Rating, BlockIntervalMs: c.BlockInterval.Milliseconds(), Lockstep: c.Lockstep, QuietMesh: c.QuietMesh,
		ProofSystem: c.ProofSystem, MaxProofBytes: cmp.Or(c.MaxProofBytes, profile.ProofBytes), MinProofBytes: c.MinProofBytes,
		TickMs: c.Tick.Milliseconds(), FoldMs: c.Fold.Milliseconds(), Shards: c.Shards, FanIn: c.FanIn, Engine: c.Engine, NoExitQueue: c.NoExitQueue,
	}
	if c.BlockInterval > 0 {
		g.TimeMs = time.Now().UnixMilli()
	}
	if c.BlockInterval > 0 && c.Engine == "" {
		g.TrustingPeriodMs = c.TrustingPeriod.Milliseconds()
	}
	g.SegmentItems = g.AmpleCeiling()
	rand.Read(g.SetupSecret[:])
	applicants, keys, err := c.applicants()
	if err != nil {
		return err
	}
	files, err := c.enrol(g, applicants)
	if err != nil {
		return err
	}
	if err := cmp.Or(checkRunnable(g), c.checkUnused(len(keys))); err != nil {
		return err
	}
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return err
	}
	commands, err := c.write(g, path, keys)
	if err != nil {
		return err
	}
	builders := roster.New(g).Builders()
	fmt.Fprintf(k.Stdout, "Wrote %s: network %v, relays: %d, builders: %d.\n", path, g.Network(), len(applicants)-builders, builders)
	fmt.Fprintf(k.Stdout, "Spare seats: %d for relays, %d for builders. The highest rating that it can have is %d.\n", len(g.Relays)+builders-len(applicants), len(g.Builders)-builders, g.MostRating())
	describeShape(k.Stdout, g)
	warnOfFewBuilders(k, g)
	if keys == nil {
		if g.BlockInterval() > 0 {
			fmt.Fprintln(k.Stdout, "Once the nodes have started, run `tidewater launch` at each builder.")
		}
		return printSeats(k.Stdout, g, files)
	}
	for n, command := range commands {
		fmt.Fprintf(k.Stdout, "  %s    # http://%s\n", command, c.localAddress(2*n))
	}
	return nil
}

// checkRunnable also asks the engine, whose blocks and turns have limits of their own.
func checkRunnable(g *genesis.Genesis) error {
	if err := g.Check(); err != nil || g.BlockInterval() == 0 || g.Engine != "" {
		return err
	}
	if _, err := comet.NewVerifier(g); err != nil {
		return fmt.Errorf("no node could start: %w; lower the --rating or the --block-interval", err)
	}
	if most := chain.MostBuilders(g); len(g.Builders) > most {
		return fmt.Errorf("with %d builders' seats, spare ones included, under a third could keep an item out for %v, and it lives for %v: with blocks %v apart there may be %d; shorten the --block-interval, or have fewer builders or --spare-builders",
			len(g.Builders), chain.LongestWait(g, len(g.Builders)).Round(time.Second), chain.OutlivesHalts, g.BlockInterval(), most)
	}
	return nil
}

// spare is the seats that a flag asks for, or else the usual number if anybody could ever fill them.
func (c *genesisCmd) spare(asked *uint16, usual int) int {
	switch {
	case asked != nil:
		return int(*asked)
	case c.BlockInterval == 0 || c.Engine != "":
		return 0
	}
	return max(0, usual)
}

// enrol gives every applicant a seat, and returns their files by seat.
func (c *genesisCmd) enrol(g *genesis.Genesis, applicants []applicant) (map[genesis.Node]string, error) {
	seats := map[string]int{}
	for _, a := range applicants {
		seats[a.role()]++
	}
	seats["relay"] += c.spare(c.SpareRelays, min(max(2, seats["relay"]/8), set.MaxOrigins-seats["relay"]))
	seats["builder"] += c.spare(c.SpareBuilders, min(max(1, seats["builder"]/8), 2*seats["relay"]-seats["builder"]))
	g.Relays, g.Builders = make([]genesis.Member, seats["relay"]), make([]genesis.Member, seats["builder"])
	assigned, err := assignSeats(g, applicants, func(genesis.Node) bool { return true })
	files := map[genesis.Node]string{}
	for i, n := range assigned {
		*g.Member(n), files[n] = applicants[i].Member, applicants[i].file
	}
	return files, err
}

func printSeats(out io.Writer, g *genesis.Genesis, files map[genesis.Node]string) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SEAT\tFILE\tADDRESS\tMEMBER KEY")
	for _, n := range slices.Sorted(maps.Keys(files)) {
		fmt.Fprintf(table, "%s\t%s\t%s\t%v\n", seatName(g, n), files[n], g.Member(n).Address, g.Member(n).MemberKey)
	}
	return table.Flush()
}

// warnOfFewBuilders speaks up when every builder is needed for a quorum.
func warnOfFewBuilders(k *kong.Context, g *genesis.Genesis) {
	if builders := roster.New(g).Builders(); g.BlockInterval() > 0 && g.Engine == "" && roster.Quorum(builders) == builders {
		fmt.Fprintf(k.Stderr, "Warning: the chain and the roster need every one of its builders (%d), and halt while any is down. Four survive one failure.\n", builders)
	}
}

// applicants are the members' files, or else new nodes on this machine, with their keys.
func (c *genesisCmd) applicants() (applicants []applicant, keys []genesis.Key, err error) {
	if c.Relays == 0 {
		applicants, err = readApplicants(c.Members)
		return applicants, nil, err
	}
	keys = make([]genesis.Key, c.Relays+max(c.Builders, 0))
	for n := range keys {
		rand.Read(keys[n][:])
		public := keys[n].Builder
		if n < c.Relays {
			public = keys[n].Relay
		}
		applicants = append(applicants, applicant{Member: public(c.localAddress(2*n + 1)), claim: -1})
	}
	return applicants, keys, nil
}

func (c *genesisCmd) localAddress(offset int) string { return fmt.Sprint("127.0.0.1:", c.Port+offset) }

func (c *genesisCmd) localName(n int) (role, name string) {
	if n < c.Relays {
		return "relay", fmt.Sprint("relay", n)
	}
	return "builder", fmt.Sprint("builder", n-c.Relays)
}

// checkUnused fails if another network has left a key or settings where those of so many local nodes would go.
func (c *genesisCmd) checkUnused(nodes int) error {
	for n := range nodes {
		_, name := c.localName(n)
		for _, ending := range []string{".key", ".toml"} {
			path := filepath.Join(c.Dir, name+ending)
			if _, err := os.Lstat(path); err == nil {
				return fmt.Errorf("%s exists, and may be another network's: remove it, or choose another --dir", path)
			}
		}
	}
	return nil
}

// write leaves the genesis file for last, so that no network exists without its keys. If it fails, it removes what it wrote, which would block the next try.
func (c *genesisCmd) write(g *genesis.Genesis, path string, keys []genesis.Key) (commands []string, err error) {
	var written []string
	for n := 0; err == nil && n < len(keys); n++ {
		var command string
		command, err = c.writeLocal(n, keys[n], &written)
		commands = append(commands, command)
	}
	if err == nil {
		err = g.Save(path)
	}
	if _, absent := os.Stat(path); err != nil && absent != nil {
		for _, file := range written {
			err = errors.Join(err, os.Remove(file))
		}
	}
	return commands, err
}

// writeLocal writes one node's key and settings, and adds them to written. It returns the command that starts it, or else the key's file.
func (c *genesisCmd) writeLocal(n int, key genesis.Key, written *[]string) (string, error) {
	dir, err := filepath.Abs(c.Dir)
	if err != nil {
		return "", err
	}
	role, name := c.localName(n)
	settings, err := toml.Marshal(map[string]string{
		"genesis": filepath.Join(dir, "genesis.json"),
		"key":     filepath.Join(dir, name+".key"),
		"dir":     filepath.Join(dir, name),
		"api":     c.localAddress(2 * n),
	})
	if err != nil {
		return "", err
	}
	keyFile, config := filepath.Join(c.Dir, name+".key"), filepath.Join(c.Dir, name+".toml")
	if err := key.Save(keyFile); err != nil {
		return "", err
	}
	*written = append(*written, keyFile)
	if role == "builder" && c.BlockInterval > 0 { // no chain can have begun with a key that is made here
		if err := store.GiveLaunch(vfs.Default, filepath.Join(c.Dir, name)); err != nil {
			return "", err
		}
	}
	if c.Engine != "" { // the settings would be of no use to another program
		return keyFile, nil
	}
	if err := text.OnDisk().Create(config, settings, 0o644); err != nil {
		return "", err
	}
	*written = append(*written, config)
	return fmt.Sprintf("tidewater %s --config %s", role, config), nil
}
