package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/node"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/internal/world/api"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
	"github.com/tidewater-chain/tidewater/internal/world/spool"
)

// servingFlags are the settings of every node, with a seat or without.
type servingFlags struct {
	Config  configFile `env:"TIDEWATER_CONFIG" placeholder:"FILE" help:"A TOML file of these settings, with _ for -. Flags and the environment override it."`
	Genesis string     `env:"TIDEWATER_GENESIS" default:"genesis.json" placeholder:"FILE" help:"The network's genesis file (${default})."`
	Dir     string     `env:"TIDEWATER_DIR" default:"data" placeholder:"DIR" help:"The node's own folder (${default})."`
	API     string     `env:"TIDEWATER_API" default:"127.0.0.1:7400" placeholder:"HOST:PORT" help:"Where to listen for clients (${default})."`
	checkpointFlag
	// Token lets the owner work from another machine, and is off since a secret can have no default. Set it behind a
	// proxy, or if the API is not on loopback. There is no gain to measure. See journal/bugs/bug-71-web-page-takes-profiles.md.
	Token     string `env:"TIDEWATER_TOKEN" help:"The owner's bearer token, for sealing and profiles. Without one, the owner is whoever connects over loopback, or nobody if --api is not on loopback or there is a trusted proxy."`
	TokenFile string `env:"TIDEWATER_TOKEN_FILE" placeholder:"FILE" help:"A file that has the token, which keeps it out of the list of processes."`
	// AllowOrigin and TLSCert let a browser's wallet call the node. They are off since only the operator knows which pages
	// to trust, and has a certificate. Set them to serve such wallets. There is no gain to measure, and no journal entry
	// on the choice; journal/embedding.md has the wallet, and journal/bugs/bug-115-small-bytes-parse-large.md TLS's memory.
	AllowOrigin []string `env:"TIDEWATER_ALLOW_ORIGIN" placeholder:"ORIGIN" help:"Let the pages of these origins call the API, such as https://wallet.example.org, or * for all."`
	TLSCert     string   `name:"tls-cert" env:"TIDEWATER_TLS_CERT" placeholder:"FILE" help:"Serve the API over TLS, with this PEM certificate chain. A renewed one is served within seconds."`
	TLSKey      string   `name:"tls-key" env:"TIDEWATER_TLS_KEY" placeholder:"FILE" help:"The certificate's PEM key."`
	clientFlags
	// ProverSocket brings a real prover; none has been measured. It is off since none ships, and it takes a node from
	// 0.081 core to 0.101 with the stand-in. Set it wherever proofs must be secure. See journal/real-provers.md.
	ProverSocket string `env:"TIDEWATER_PROVER_SOCKET" placeholder:"FILE" help:"The Unix socket of a prover in another process. Without one, the stand-in runs in this one."`
	// Pprof shows where CPU and memory go; its own cost was not measured. It is off since profiles show a node's insides, and
	// take its time. Turn it on while you look for a fault, as in journal/soak.md. See journal/bugs/bug-71-web-page-takes-profiles.md.
	Pprof     bool       `env:"TIDEWATER_PPROF" help:"Serve Go's profiles to the owner, under /debug/pprof/."`
	LogLevel  slog.Level `env:"TIDEWATER_LOG_LEVEL" default:"info" placeholder:"LEVEL" help:"debug, info, warn or error (${default})."`
	LogFormat string     `env:"TIDEWATER_LOG_FORMAT" default:"text" enum:"text,json" placeholder:"FORMAT" help:"text or json (${default})."`
}

// nodeFlags are the settings that relays and builders share.
type nodeFlags struct {
	servingFlags
	Key    string    `env:"TIDEWATER_KEY" default:"node.key" placeholder:"FILE" help:"The secret key, which finds this node in the roster (${default})."`
	Listen string    `env:"TIDEWATER_LISTEN" placeholder:"HOST:PORT" help:"Where to listen for peers, if not at the address in the roster."`
	Join   addresses `env:"TIDEWATER_JOIN" placeholder:"URL" help:"The API addresses of running nodes, from which to verify the roster's changes since genesis. A new member needs one, and waits until it is admitted."`
	// ProverFollowsRaises is off by default. node.Options says why, and when to set it.
	ProverFollowsRaises bool `env:"TIDEWATER_PROVER_FOLLOWS_RAISES" help:"The prover at --prover-socket reads raises of the rating, so a relay may give it segments above the ceiling of genesis."`
	// AppSocket lets an application refuse items and order blocks; that gain was not measured. It is off since it needs
	// such a program, for which a block of 200,000 items waits 70 ms or more. Set it if you have one. See journal/ordering.md.
	AppSocket string `env:"TIDEWATER_APP_SOCKET" placeholder:"FILE" help:"The Unix socket of your own software, which may refuse a relay's items, or order a builder's blocks. See docs/adopting.md."`
	Cores     int    `env:"TIDEWATER_CORES" placeholder:"N" help:"Cores that the prover may use; all by default."`
	// UplinkMbit took the wait's p99 from 5.18 ticks to 4.32 at 25 Mbit/s (simulated). It is off since a node can't measure its
	// line, and too low a figure delays proofs. Set it if a tick's proofs crowd the line. See journal/thin-lines.md.
	UplinkMbit float64 `env:"TIDEWATER_UPLINK_MBIT" placeholder:"N" help:"What the line can send, in Mbit/s. Set it on a home line, so that proofs take turns on it."`
}

// options checks the settings and reads the files that they name. It also sets
// the Go runtime up for a node, so the process should run one node and no more.
func (f *nodeFlags) options(role string, log *slog.Logger) (node.Options, error) {
	if err := f.check(); err != nil {
		return node.Options{}, err
	}
	opts, err := f.servingOptions(log)
	if err != nil {
		return opts, err
	}
	opts.Role, opts.Join, opts.Address, opts.AppSocket = role, f.Join, f.Listen, f.AppSocket
	opts.ProverFollowsRaises, opts.Cores, opts.Uplink = f.ProverFollowsRaises, f.Cores, f.UplinkMbit*1e6/8
	if opts.Key, err = genesis.LoadKey(f.Key); err != nil {
		return opts, fmt.Errorf("--key: %w", err)
	}
	opts.TuneRuntime()
	return opts, nil
}

func (f *servingFlags) servingOptions(log *slog.Logger) (node.Options, error) {
	opts := node.Options{Checkpoint: f.Checkpoint, Dir: f.Dir, API: f.API, Origins: f.AllowOrigin, ProverSocket: f.ProverSocket, Pprof: f.Pprof, Log: log}
	for _, origin := range f.AllowOrigin {
		if u, err := url.Parse(origin); origin != "*" && (err != nil || u.Host == "" || origin != u.Scheme+"://"+u.Host) {
			return opts, fmt.Errorf("--allow-origin: %q is not an origin, such as https://wallet.example.org", origin)
		} else if usual := map[string]string{"http": "80", "https": "443"}; origin != "*" && u.Port() != "" && u.Port() == usual[u.Scheme] {
			return opts, fmt.Errorf("--allow-origin: no browser names the port in %q, so leave it out", origin)
		}
	}
	err := cmp.Or(checkAddress("--api", f.API), checkSocket("--prover-socket", f.ProverSocket), checkFolder("--dir", f.Dir))
	if err != nil {
		return opts, err
	}
	if opts.Gateway, err = f.gateway(); err != nil {
		return opts, err
	}
	if opts.Limits, err = f.limits(); err != nil {
		return opts, err
	}
	if opts.Token, err = f.token(); err != nil {
		return opts, fmt.Errorf("--token-file: %w", err)
	}
	if opts.Genesis, err = genesis.Load(f.Genesis); err != nil {
		return opts, fmt.Errorf("--genesis: %w", err)
	}
	if f.TLSCert != "" || f.TLSKey != "" {
		if opts.Certificate, err = api.CertificateFiles(f.TLSCert, f.TLSKey, log); err != nil {
			return opts, fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
	}
	return opts, nil
}

// token leaves out the end of line with which a secret is usually saved, and which no header can carry.
func (f *servingFlags) token() (string, error) {
	if f.TokenFile == "" {
		return cmp.Or(strings.TrimSpace(f.Token), f.Token), nil
	}
	saved, err := text.ReadFile(f.TokenFile)
	token := strings.TrimSpace(string(saved))
	if err == nil && (token == "" || f.Token != "") {
		err = errors.New("want a file that is not empty, and no --token beside it")
	} else if err == nil {
		err = firstSlip(slips, token, "its token")
	}
	return token, err
}

func (f *nodeFlags) check() error {
	if f.UplinkMbit != 0 && !(f.UplinkMbit >= 0.01 && f.UplinkMbit < 1e6) {
		return fmt.Errorf("--uplink-mbit: %v, want at least 0.01 and under a million, or 0 for an ample line", f.UplinkMbit)
	}
	if f.Listen == f.API && !strings.HasSuffix(f.API, ":0") {
		return fmt.Errorf("--listen: %s is --api too, and peers need a port of their own", f.Listen)
	}
	if f.Listen != "" {
		if err := checkAddress("--listen", f.Listen); err != nil {
			return err
		}
	}
	return cmp.Or(checkCores(f.Cores), checkSocket("--app-socket", f.AppSocket), f.Join.check("--join"))
}

// mostCores keeps a container's thousandths of a core from being taken for cores.
const mostCores = 499

func checkCores(cores int) error {
	if cores < 0 || cores > max(mostCores, runtime.NumCPU()) {
		return fmt.Errorf("--cores: %d, want 1 or more whole cores, or 0 for all; this machine has %d", cores, runtime.NumCPU())
	}
	return nil
}

func checkSocket(setting, path string) error {
	if host, _, _ := net.SplitHostPort(path); checkAddress(setting, path) == nil && !strings.Contains(host, "/") {
		return fmt.Errorf("%s: %q is a TCP address, and not the path of a Unix socket", setting, path)
	}
	if most := len(syscall.RawSockaddrUnix{}.Path) - 1; len(path) > most {
		return fmt.Errorf("%s: the path of a Unix socket has %d bytes at most, and this has %d", setting, most, len(path))
	}
	return nil
}

func checkFolder(setting, path string) error {
	if info, err := os.Stat(path); err == nil && !info.IsDir() || errors.Is(err, syscall.ENOTDIR) {
		return fmt.Errorf("%s: %s is not a folder", setting, path)
	}
	return nil
}

func (f *servingFlags) logger() *slog.Logger {
	level := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(os.Stderr, level))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, level))
}

func checkAddress(setting, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%s: %q is not HOST:PORT, such as 127.0.0.1:7400", setting, address)
	}
	return nil
}

// run runs a member, whose role adds its own settings.
func (f *nodeFlags) run(ctx context.Context, k *kong.Context, role string, add func(*node.Options) error) error {
	options := func(log *slog.Logger) (node.Options, error) {
		opts, err := f.options(role, log)
		if err == nil {
			err = add(&opts)
		}
		return opts, err
	}
	return f.serve(ctx, k, options, func(opts node.Options) error { return node.Run(ctx, opts) })
}

// serve outlives its terminal, whatever reads its log, and the log rotators that send SIGHUP to every daemon.
func (f *servingFlags) serve(ctx context.Context, k *kong.Context, options func(*slog.Logger) (node.Options, error), run func(node.Options) error) error {
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	log := spool.Start(f.logger())
	defer log.Close()
	if names := unreadVariables(k.Model); names != nil {
		log.Logger().Warn("these variables are no settings, and are ignored", "names", names)
	}
	available := runtime.GOMAXPROCS(0) // Go goes by a container's limit
	opts, err := options(log.Logger())
	if err != nil {
		return exitError{err, usageStatus}
	}
	if opts.Cores > available {
		opts.Log.Warn("--cores is more than its machine or container gives it, so it may plan more work than it can do", "cores", opts.Cores, "available", available)
	}
	dir, _ := filepath.Abs(f.Dir)
	files, _ := os.ReadDir(f.Dir) // the node reports any error
	opts.Log.Info("opening its folder", "dir", dir, "empty", len(files) == 0)
	err = stopWithin(ctx, opts.StopTime(), func() error { return run(opts) })
	switch {
	case errors.Is(err, node.ErrCheckpoint), errors.Is(err, node.ErrFewDescriptors), errors.Is(err, node.ErrNothingToFollow):
		return exitError{err, usageStatus}
	case errors.Is(err, node.ErrNoSeat), errors.Is(err, node.ErrRetired):
		return exitError{fmt.Errorf("--key: %w", err), usageStatus}
	case errors.Is(err, node.ErrWrongFolder), errors.Is(err, node.ErrMayRetire):
		return exitError{fmt.Errorf("--dir: %w", err), usageStatus}
	}
	return err
}

// stopWithin gives up on a node that a stuck disk or loop keeps from ending. The process then ends as in a crash, which loses nothing.
func stopWithin(ctx context.Context, patience time.Duration, run func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- run() }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(patience):
		return fmt.Errorf("the node had not stopped after %v, so its disk or its loop is stuck", patience)
	}
}

type relayCmd struct {
	nodeFlags
	quotaFlags
}

func (c *relayCmd) Run(ctx context.Context, k *kong.Context) error {
	return c.run(ctx, k, "relay", func(opts *node.Options) error {
		opts.HandOn = handOnSignal(ctx, c.Dir, opts.Log)
		return c.addTo(&opts.Gateway)
	})
}

type builderCmd struct {
	nodeFlags
	KeepBatches uint32 `env:"TIDEWATER_KEEP_BATCHES" default:"1000" placeholder:"N" help:"How many of the newest batches to keep, or 0 for all (${default}). Those of the last 130 s, or 790 s with a chain, are kept whatever this says. They take 6 MB a second at 20,000 items a second."`
	MaxStreams  uint32 `env:"TIDEWATER_MAX_STREAMS" placeholder:"N" help:"How many clients may follow the stream (1024)."`
	LaunchDir   string `env:"TIDEWATER_LAUNCH_DIR" hidden:"" help:"It has no effect, and is taken so that older settings still start a node."`
	// GiveUpOn ends a halt in which a builder waits for one that never answers; the time saved was not measured. It is off since
	// a batch that only the absent one has could be replaced. Set it when that one is gone for good. See journal/lost-batches.md.
	GiveUpOn []int `env:"TIDEWATER_GIVE_UP_ON" placeholder:"N" help:"Neither wait for nor take the testimony and votes of these builders, given by their numbers. Only for ending a halt, or launching without them: see docs/operations.md."`

	// GiveUpOnRelays does the same for relays, with the same risk, and is as unmeasured. Set it only if the chain has halted, so
	// that it can't remove them, and they are gone for good. See journal/bugs/bug-01-witnesses.md.
	GiveUpOnRelays []int `env:"TIDEWATER_GIVE_UP_ON_RELAYS" placeholder:"N" help:"Wait for no word from these relays, to vote or to call a batch final. Only for ending a halt, or launching without them: see docs/operations.md."`

	// Redirect ends a halt of builders that can't dial each other, because both have wrong addresses in the roster. It has no risk, since the
	// handshake says who is there, and no gain to measure. It is off since only an operator knows the right ones. See journal/bugs/bug-176-a-builder-that-nobody-can-dial.md.
	Redirect []string `env:"TIDEWATER_REDIRECT" placeholder:"WRONG=RIGHT" help:"Dial the second HOST:PORT wherever the roster has the first. Only for ending a halt: see docs/operations.md."`
}

// redirected returns a way to dial by the pairs of --redirect.
func redirected(pairs []string) (func(context.Context, string) (net.Conn, error), error) {
	routes := make(map[string]string)
	for _, pair := range pairs {
		wrong, right, _ := strings.Cut(pair, "=")
		if err := cmp.Or(checkAddress("--redirect, after its =", right), checkAddress("--redirect, before its =", wrong)); err != nil {
			return nil, err
		}
		routes[wrong] = right
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		return p2p.DialTCP(ctx, cmp.Or(routes[address], address))
	}, nil
}

func (c *builderCmd) Run(ctx context.Context, k *kong.Context) error {
	return c.run(ctx, k, "builder", c.addTo)
}

func (c *builderCmd) addTo(opts *node.Options) (err error) {
	for _, builder := range c.GiveUpOn {
		if seats := len(opts.Genesis.Builders); builder < 0 || builder >= seats {
			return fmt.Errorf("--give-up-on: %d, want 0 to %d", builder, seats-1)
		}
	}
	for _, relay := range c.GiveUpOnRelays {
		if seats := len(opts.Genesis.Relays); relay < 0 || relay >= seats {
			return fmt.Errorf("--give-up-on-relays: %d, want 0 to %d", relay, seats-1)
		}
	}
	if c.AppSocket != "" && opts.Genesis.BlockInterval() == 0 {
		return errors.New("--app-socket: this network has no chain, and so no blocks to order")
	}
	if opts.Dial, err = redirected(c.Redirect); err != nil {
		return err
	}
	opts.KeepBatches, opts.Absent, opts.AbsentRelays = int(c.KeepBatches), c.GiveUpOn, c.GiveUpOnRelays
	opts.Limits.Streams = int(c.MaxStreams)
	return nil
}
