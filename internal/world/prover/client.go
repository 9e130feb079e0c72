// Package prover puts a proof.System in another process, behind the gRPC service in pb/prover.proto.
//
// Invariant: only an explicit verdict of a prover for this very network is passed on as one.
// Whatever else goes wrong is a failure, after which the same call may be made again.
package prover

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/prover/pb"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// patience is how long a call may take before it is given up for lost. It doubles each time that
	// a fold is, and halves when one is quick, so a prover that has become slow still gets to finish.
	// A check gets no more: peers bring others at every tick, and each holds its proof while it waits.
	patience     set.Ticks = 20
	maxDoublings int32     = 6
	// readWithin is how long a prover may leave its socket unread. However busy, it reads: gRPC has its own flow control.
	readWithin set.Ticks = 6
	// restartTime is how long a call waits for a prover that has gone. One that a supervisor
	// restarts at once then costs only that moment, where a failed call would cost a tick and refusals.
	restartTime = 500 * time.Millisecond
	redialPause = 25 * time.Millisecond
	// windowBytes lets a fold's proofs cross without waiting for flow control.
	windowBytes = 16 << 20
	// maxMessageBytes holds a builder's first fold at the rated load several times over.
	maxMessageBytes = 1 << 30
)

// Client is a proof.System whose work is done at the other end of a socket.
type Client struct {
	network   item.Network
	sizes     genesis.Sizes
	patience  time.Duration
	doublings atomic.Int32

	conn   *grpc.ClientConn
	remote pb.ProverClient
	bases  bases // what the prover is believed to keep

	roster func() *roster.Roster // see Entitle; nil if there are no amendments
}

// Dial returns a client of the prover at a Unix socket, which need not be there yet.
func Dial(g *genesis.Genesis, socket string) (*Client, error) {
	conn, err := grpc.NewClient("passthrough:///localhost",
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "unix", socket)
			if err != nil {
				return nil, err
			}
			return impatientConn{conn, g.Tick().Of(readWithin)}, nil
		}),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: redialPause, Multiplier: 1, MaxDelay: redialPause},
			MinConnectTimeout: g.Tick().Of(patience),
		}),
		grpc.WithWriteBufferSize(bufferBytes), grpc.WithReadBufferSize(bufferBytes),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
	)
	if err != nil {
		return nil, err
	}
	return &Client{network: g.Network(), sizes: g.ProofSizes(), patience: g.Tick().Of(patience), conn: conn, remote: pb.NewProverClient(conn)}, nil
}

// An impatientConn fails when a write is stuck. While one is, gRPC keeps every later request, even after
// its call has been given up; once the connection is gone, calls wait with nothing queued.
type impatientConn struct {
	net.Conn
	within time.Duration
}

func (c impatientConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(c.within)); err != nil {
		return 0, err
	}
	n, err := c.Conn.Write(p)
	if err != nil {
		_ = c.Close() // gRPC leaves that to its reader, which would wait for ever
	}
	return n, err
}

// Close makes every call fail, those in progress too.
func (c *Client) Close() error { return c.conn.Close() }

// VerifyItem implements proof.System.
func (c *Client) VerifyItem(id item.ID, p proof.Proof) error {
	_, err := check(c, c.remote.VerifyItem, &pb.VerifyItemRequest{Network: c.network[:], Id: id[:], Proof: p})
	return err
}

// VerifyBundle implements proof.BundleVerifier, also for a prover that lacks the call.
func (c *Client) VerifyBundle(ids []item.ID, p proof.Proof) error {
	_, err := check(c, c.remote.VerifyBundle, &pb.VerifyBundleRequest{Network: c.network[:], Ids: encodeIDs(ids), Proof: p})
	if status.Code(err) == codes.Unimplemented {
		_, err = c.Bundle([]proof.Part{{IDs: ids, Proof: p}})
	}
	return err
}

// Verify implements proof.System.
func (c *Client) Verify(s set.Statement, p proof.Proof) error {
	_, err := check(c, c.remote.Verify, &pb.VerifyRequest{Network: c.network[:], Root: s.Root[:], Cutoff: int64(s.Cutoff), Proof: p})
	return err
}

// ProveItem implements proof.System.
func (c *Client) ProveItem(s item.Signed) (proof.Proof, error) {
	return prove(c, c.remote.ProveItem, &pb.ProveItemRequest{
		Network: c.network[:], Body: s.Body, PublicKey: s.Key, Signature: s.Signature, Start: int64(s.Term.Start), Deadline: int64(s.Term.Deadline),
	})
}

// Bundle implements proof.System.
func (c *Client) Bundle(parts []proof.Part) (bundle proof.Part, err error) {
	if bundle.Proof, err = prove(c, c.remote.Bundle, &pb.BundleRequest{Network: c.network[:], Parts: encodeParts(parts)}); err != nil {
		return proof.Part{}, err
	}
	for _, part := range parts {
		bundle.IDs = append(bundle.IDs, part.IDs...)
	}
	return bundle, nil
}

// Fold implements proof.System.
func (c *Client) Fold(f proof.Fold) (proof.Proof, error) {
	f = f.Trimmed()
	var worked atomic.Uint32 // a call that is overdue has copies
	fold := func(ctx context.Context, r *pb.FoldRequest, options ...grpc.CallOption) (*pb.Answer, error) {
		answer, err := c.remote.Fold(ctx, r, options...)
		if answer.GetVerdict() == pb.Verdict_VERDICT_VALID {
			worked.Store(answer.WorkedMicros)
		}
		return answer, err
	}
	if f.Worked != nil {
		defer func() { *f.Worked = time.Duration(worked.Load()) * time.Microsecond }()
	}
	p, err := prove(c, fold, encodeFold(c.network, f, &c.bases))
	amended := f.Own != nil && c.roster != nil && (f.Own.Segment.Term() > 0 || f.Own.Segment.Len() > c.roster().Genesis().SegmentCeiling())
	if !errors.Is(err, errUnknownBase) && (!amended || !proof.Invalid(err)) {
		return p, err
	}
	// It has restarted, or two folds crossed on their way, or it has not heard of an amendment, or has one that was replaced.
	c.bases.forget()
	whole := encodeFold(c.network, f, new(bases))
	var unread error // those before it may be enough
	if amended {
		whole.Own.Amendments, unread = roster.Certificates(c.roster().Amendments())
	}
	if p, err = prove(c, fold, whole); err != nil && unread != nil { // a verdict on part of the witness is none on the fold
		return nil, fmt.Errorf("%s; it was not sent amendment %d: %w", err.Error(), len(whole.Own.Amendments)+1, unread)
	}
	return p, err
}

type method[R any] func(context.Context, R, ...grpc.CallOption) (*pb.Answer, error)

// prove is call for the methods that make a proof.
func prove[R any](c *Client, m method[R], request R) (proof.Proof, error) {
	began, doublings := time.Now(), c.doublings.Load()
	ctx, cancel := context.WithTimeout(context.Background(), c.patience<<doublings)
	defer cancel()
	p, err := c.hedged(ctx, func(ctx context.Context) (proof.Proof, error) { return call(ctx, c, m, request) })
	switch took, allowed := time.Since(began), c.patience<<doublings; {
	case took >= allowed:
		c.doublings.Store(min(doublings+1, maxDoublings))
	case err == nil && took < allowed/4:
		c.doublings.CompareAndSwap(doublings, max(doublings-1, 0))
	}
	if err == nil && !c.sizes.Has(len(p)) { // peers would ban the node that sent it
		return nil, fmt.Errorf("the prover made a proof of %d bytes, and genesis allows %v", len(p), c.sizes)
	}
	return p, err
}

// check is call for the methods that only give a verdict.
func check[R any](c *Client, m method[R], request R) (proof.Proof, error) {
	ctx, cancel := context.WithTimeout(context.Background(), c.patience)
	defer cancel()
	return call(ctx, c, m, request)
}

func call[R any](ctx context.Context, c *Client, m method[R], request R) (proof.Proof, error) {
	answer, err := m(ctx, request)
	if status.Code(err) == codes.Unavailable && c.awaitRestart() {
		answer, err = m(ctx, request) // once only, since it may be this request that kills it
	}
	if err != nil {
		return nil, fmt.Errorf("the prover's socket: %w", err)
	}
	switch answer.Verdict {
	case pb.Verdict_VERDICT_VALID:
		return answer.Proof, nil
	case pb.Verdict_VERDICT_INVALID:
		return nil, fmt.Errorf("%w, says the prover: %s", proof.ErrInvalid, answer.Detail)
	case pb.Verdict_VERDICT_UNKNOWN_BASE:
		return nil, errUnknownBase
	}
	return nil, fmt.Errorf("the prover gave no verdict (%v): %s", answer.Verdict, answer.Detail)
}

// awaitRestart reports whether there is a prover at the socket within restartTime.
func (c *Client) awaitRestart() bool {
	ctx, cancel := context.WithTimeout(context.Background(), restartTime)
	defer cancel()
	for wait.For(ctx, redialPause) {
		if c.conn.Connect(); c.conn.GetState() == connectivity.Ready {
			return true
		}
	}
	return false
}
