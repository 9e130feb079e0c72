// Package embed runs a relay or a builder inside another program, for another chain.
//
// Everything that the program brings is optional: a check of items at submission, an order
// for its blocks, its own prover, and its own engine. docs/adopting.md is the guide, and examples/rollup a whole chain.
package embed

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/node"
	"github.com/tidewater-chain/tidewater/internal/world/api"
	"github.com/tidewater-chain/tidewater/internal/world/spool"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// A Checker decides whether a relay may take an item, as CometBFT's CheckTx does.
type Checker interface {
	// Check returns "" to let an item in, or a reason of up to 200 bytes, which its client gets. After an
	// error, a panic or 250 ms, the client is told to try again. Up to 16 calls are made at once.
	//
	// The item's proof has not been checked yet, and the relay may still refuse it, so Check must reserve nothing,
	// and leave the body as it is. It is never asked about an item that this relay has accepted, or has from a peer.
	Check(ctx context.Context, body item.Body) (reason string, _ error)
}

// An Orderer orders the blocks that a builder proposes, as CometBFT's PrepareProposal does.
type Orderer interface {
	// Order is shown exactly the items that the block will have, and must not change them. After an error, a panic, an order
	// that doesn't fit or the end of ctx, the default is used. One call is made at a time. The block may yet not become final.
	Order(ctx context.Context, draft *batch.Batch) (batch.Order, error)
}

// Gateway has the settings trusted_proxy, customer_header, quota and customer_quota of docs/operations.md.
type Gateway = api.Gateway

// Limits has the settings max_connections, max_streams, upload_timeout and idle_timeout.
type Limits = api.Limits

// Config describes one node. The first four fields are required.
type Config struct {
	Genesis *genesis.Genesis
	// Key finds the node's seat in Genesis, and so whether it is a relay or a builder.
	Key genesis.Key
	// Dir is the node's own folder.
	Dir string
	// API is the host:port at which it serves clients.
	API string

	// Checker is used by a relay, and Orderer by a builder.
	Checker Checker
	Orderer Orderer
	// Prover takes the place of the stand-in, which is not secure.
	Prover proof.System
	// Engine takes the place of CometBFT. Every node needs it if Genesis names one, and none may have it otherwise.
	Engine Engine

	// Deprecated: KeyFile has no effect. A new chain needs [Launch].
	KeyFile string
	// Listen is the host:port for peers, if not the one in Genesis.
	Listen string
	// Join lists the API addresses of running nodes, from which to verify the roster's changes since genesis. A new member needs one.
	Join []string
	// Checkpoint is the operator's word on the chain, for a node that has been away for longer than the trusting period.
	// A builder that asks for a renewed one takes what `tidewater checkpoint --renew` prints, or client.Status.Chain.Renewable.
	Checkpoint verify.Checkpoint
	// GiveUpOn and GiveUpOnRelays are the seats of nodes whose disks are gone for good, and for which a builder is not to wait. See docs/operations.md.
	GiveUpOn, GiveUpOnRelays []int
	// Token lets a builder's owner seal from another machine.
	Token string
	// Origins are those whose pages may call the API, and Certificate has it served over TLS.
	Origins     []string
	Certificate *tls.Certificate
	// GetCertificate takes the place of a Certificate that is to be renewed. It is called for each handshake, and must return one.
	GetCertificate func() *tls.Certificate
	Gateway        Gateway
	Limits         Limits
	// KeepBatches is how many of its newest batches a builder keeps at least; 0 is all.
	KeepBatches int
	// Log is slog.Default() if nil. The node never waits for it, and drops lines if it falls far behind.
	Log *slog.Logger
}

// Launch gives the operator's word that the network is new to the builder of a Dir, which may be running. Without it, builders on
// empty folders wait, since they may have lost a chain. Call it when the network is made, and never at each start.
func Launch(dir string) error { return store.GiveLaunch(vfs.Default, dir) }

// Run runs a node until ctx ends, and then drains it. It returns early if the node can't start, or its Engine's Run returns.
func Run(ctx context.Context, c Config) error {
	if c.Genesis == nil || c.Dir == "" || c.API == "" {
		return errors.New("embed: a Config needs Genesis, Key, Dir and API")
	}
	if err := c.Genesis.Check(); err != nil {
		return err
	}
	if !seatsBelow(len(c.Genesis.Builders), c.GiveUpOn) || !seatsBelow(len(c.Genesis.Relays), c.GiveUpOnRelays) {
		return errors.New("embed: GiveUpOn or GiveUpOnRelays names a seat that Genesis lacks")
	}
	log := spool.Start(cmp.Or(c.Log, slog.Default()))
	defer log.Close()
	opts := node.Options{
		Genesis: c.Genesis, Key: c.Key, Dir: c.Dir, API: c.API, Address: c.Listen, Token: c.Token, Origins: c.Origins,
		Join: c.Join, Checkpoint: c.Checkpoint, Absent: c.GiveUpOn, AbsentRelays: c.GiveUpOnRelays,
		Gateway: c.Gateway, Limits: c.Limits, KeepBatches: c.KeepBatches, Log: log.Logger(), Seams: node.Seams{Prover: c.Prover},
	}
	if opts.Certificate = c.GetCertificate; c.Certificate != nil {
		opts.Certificate = func() *tls.Certificate { return c.Certificate }
	}
	if c.Checker != nil {
		opts.Check = c.Checker.Check
	}
	if c.Orderer != nil {
		opts.Order = c.Orderer.Order
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var failure error
	if c.Engine != nil {
		opts.Engine = guest{c.Engine, c.Genesis.Network(), func(err error) { failure = err; stop() }}
	}
	err := node.Run(ctx, opts)
	return errors.Join(err, failure)
}

func seatsBelow(count int, seats []int) bool {
	return len(seats) == 0 || slices.Min(seats) >= 0 && slices.Max(seats) < count
}

// OpenWitnessed is OpenFinal, and also wants a quorum's attestation that the batch is witnessed, which client.Node.FinalBatch asks for.
// It fails with ErrUnattested if the file has none. Fetch that file again, or from another builder.
func OpenWitnessed(c Config, file []byte) (*batch.Batch, error) {
	b, head, err := openCommitted(c, file)
	if err != nil {
		return nil, err
	}
	encoded, _, _ := batch.CutAttestation(file) // it has been cut once already
	if encoded == nil {
		return nil, ErrUnattested
	}
	a, err := chain.ParseAttestation(encoded)
	if err == nil {
		err = cmp.Or(a.Check(head), chain.TrustIn(roster.New(c.Genesis)).CheckAttestation(a, b.Network))
	}
	if err != nil {
		return nil, err
	}
	return b, nil
}

// ErrUnattested means that a batch was committed, and nothing shows that it can't be replaced.
var ErrUnattested = chain.ErrUnattested

// OpenFinal checks a batch's file, as a builder serves it with its commit, offline: its proof, its order, and that
// c.Engine finalized just that. It uses only c.Genesis, c.Prover and c.Engine. For CometBFT's batches, see package client/verify.
//
// A batch that was replaced before it was witnessed passes too, so use [OpenWitnessed] for the files of a builder that may be hostile.
func OpenFinal(c Config, file []byte) (*batch.Batch, error) {
	b, _, err := openCommitted(c, file)
	return b, err
}

func openCommitted(c Config, file []byte) (_ *batch.Batch, head chain.Head, _ error) {
	if c.Genesis == nil || c.Engine == nil {
		return nil, head, errors.New("embed: checking a batch needs Genesis and Engine")
	}
	if c.Prover == nil {
		standIn, err := proof.NewStandIn(c.Genesis)
		if err != nil {
			return nil, head, err
		}
		c.Prover = standIn.Unmetered()
	}
	certificate, bare, err := batch.CutCertificate(file)
	if err != nil {
		return nil, head, err
	}
	network := c.Genesis.Network()
	head, err = chain.OpenCertificate(certificate, guest{engine: c.Engine, network: network})
	if err != nil {
		return nil, head, err
	}
	b, err := head.Open(bare, network, c.Prover, nil)
	return b, head, err
}
