package main

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/genesis"
)

const (
	// blockTime is how often the pool loses its older messages, as it would to blocks.
	blockTime = 2 * time.Second
	// packetBytes is 64 times the default, so that a bundle is not cut into hundreds of packets.
	packetBytes = 64 << 10
)

var errNoDistance = errors.New("CometBFT's transport takes no delay line: race it with --round-trip 0")

// flood is CometBFT's mempool on its own transport, with no consensus, RPC, recheck or disk, and no limit on size or rate.
type flood struct {
	pool  *mempool.CListMempool
	links *p2p.Switch
}

// joinFlood returns once the node has all its links.
func (n *node) joinFlood(ctx context.Context) (carrier, error) {
	poolConfig, linkConfig := config.DefaultMempoolConfig(), config.DefaultP2PConfig()
	poolConfig.Size, poolConfig.MaxTxsBytes, poolConfig.CacheSize, poolConfig.Recheck = math.MaxInt32, math.MaxInt64, 2*n.Heat.queue(), false
	linkConfig.AllowDuplicateIP, linkConfig.SendRate, linkConfig.RecvRate, linkConfig.MaxPacketMsgPayloadSize = true, 0, 0, packetBytes

	key := n.cometKey(n.Node)
	info := p2p.DefaultNodeInfo{
		DefaultNodeID: key.ID(), ListenAddr: n.peerAddress(n.Node), Network: topicName, Moniker: "node", Channels: []byte{mempool.MempoolChannel},
	}
	transport := p2p.NewMultiplexTransport(info, *key, p2p.MConnConfig(linkConfig))
	app := proxy.NewAppConnMempool(abcicli.NewLocalClient(nil, &checker{node: n}), proxy.NopMetrics())
	f := flood{mempool.NewCListMempool(poolConfig, app, 0), p2p.NewSwitch(linkConfig, transport)}
	f.links.AddReactor("MEMPOOL", withoutConsensus{mempool.NewReactor(poolConfig, f.pool, false)})
	f.links.SetNodeInfo(info)
	f.links.SetNodeKey(key)

	var addresses []*p2p.NetAddress
	for of := range n.genesis.Nodes() {
		address, err := p2p.NewNetAddressString(p2p.IDAddressString(n.cometKey(of).ID(), n.peerAddress(of)))
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, address)
	}
	if err := errors.Join(transport.Listen(*addresses[n.Node]), f.links.Start()); err != nil {
		return nil, err
	}
	for wanted := peers(n.genesis, n.Node); f.links.Peers().Size() < len(wanted) && ctx.Err() == nil; time.Sleep(redial) {
		for _, other := range wanted {
			if other < n.Node {
				_ = f.links.DialPeerWithAddress(addresses[other]) // fails if they are linked, or the other is not yet listening
			}
		}
	}
	go f.drain(ctx)
	return f, ctx.Err()
}

func (n *node) cometKey(of genesis.Node) *p2p.NodeKey {
	return &p2p.NodeKey{PrivKey: ed25519.GenPrivKeyFromSecret(n.keys[of][:])}
}

func (f flood) publish(_ context.Context, message []byte) error {
	if err := f.pool.CheckTx(message, nil, mempool.TxInfo{}); !errors.Is(err, mempool.ErrTxInCache) {
		return err
	}
	return nil
}

// received leaves out the framing and padding of the links' encryption.
func (f flood) received() (bytes int64) {
	f.links.Peers().ForEach(func(p p2p.Peer) { bytes += p.Status().RecvMonitor.Bytes })
	return bytes
}

// drain takes out the messages that have been in the pool for two blocks. Any that it has not passed on by then is late anyway.
func (f flood) drain(ctx context.Context) {
	for older, old := 0, 0; ctx.Err() == nil; older, old = old, f.pool.Size()-old {
		time.Sleep(blockTime)
		block := f.pool.ReapMaxTxs(older)[:older]
		f.pool.Lock()
		_ = f.pool.Update(0, block, slices.Repeat([]*abci.ExecTxResult{{}}, older), nil, nil) // never fails
		f.pool.Unlock()
	}
}

// checker is the application, which the pool asks once about each message.
type checker struct {
	abci.BaseApplication
	node *node
}

func (c *checker) CheckTx(_ context.Context, r *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if c.node.take(r.Tx) != nil {
		return &abci.ResponseCheckTx{Code: 1}, nil
	}
	return &abci.ResponseCheckTx{}, nil
}

// withoutConsensus says of each peer that it has caught up, without which the pool would send it nothing.
type withoutConsensus struct{ *mempool.Reactor }

func (w withoutConsensus) InitPeer(p p2p.Peer) p2p.Peer {
	p.Set(types.PeerStateKey, w)
	return w.Reactor.InitPeer(p)
}

// GetHeight implements mempool.PeerState.
func (withoutConsensus) GetHeight() int64 { return 0 }
