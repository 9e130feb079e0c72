package prover

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"os"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater-chain/tidewater/internal/world/prover/pb"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// bufferBytes lets a proof cross in one system call.
const bufferBytes = 256 << 10

// Listen makes a Unix socket that only this user may use, in place of any that a dead prover left.
func Listen(socket string) (net.Listener, error) {
	if info, err := os.Lstat(socket); err == nil && info.Mode()&fs.ModeSocket != 0 {
		if conn, err := net.Dial("unix", socket); err == nil {
			return nil, errors.Join(fmt.Errorf("something is listening at %s", socket), conn.Close())
		}
		_ = os.Remove(socket) // or else Listen says why not
	}
	l, err := net.Listen("unix", socket)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(socket, 0o600); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// Serve answers with a network's proof system until ctx ends, and closes the listener.
func Serve(ctx context.Context, l net.Listener, network item.Network, system proof.System) error {
	type request interface{ GetNetwork() []byte }
	rpc := grpc.NewServer(
		grpc.MaxRecvMsgSize(maxMessageBytes), grpc.WriteBufferSize(bufferBytes), grpc.ReadBufferSize(bufferBytes),
		grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes),
		grpc.UnaryInterceptor(func(ctx context.Context, r any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if asked := r.(request).GetNetwork(); !bytes.Equal(asked, network[:]) {
				return nil, status.Errorf(codes.FailedPrecondition, "this prover is for network %v, and not %x", network, asked)
			}
			return handle(ctx, r)
		}),
	)
	pb.RegisterProverServer(rpc, &server{system: system})
	defer context.AfterFunc(ctx, rpc.Stop)()
	if err := rpc.Serve(l); ctx.Err() == nil {
		return err
	}
	return nil
}

type server struct {
	pb.UnimplementedProverServer
	system proof.System
	bases  bases
}

func answer(p proof.Proof, err error) (*pb.Answer, error) {
	switch {
	case err == nil:
		return &pb.Answer{Verdict: pb.Verdict_VERDICT_VALID, Proof: p}, nil
	case proof.Invalid(err):
		return &pb.Answer{Verdict: pb.Verdict_VERDICT_INVALID, Detail: err.Error()}, nil
	case errors.Is(err, errUnknownBase):
		return &pb.Answer{Verdict: pb.Verdict_VERDICT_UNKNOWN_BASE}, nil
	case errors.Is(err, errMalformed):
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return nil, status.Error(codes.Internal, err.Error())
}

func (s *server) VerifyItem(_ context.Context, r *pb.VerifyItemRequest) (*pb.Answer, error) {
	var d decoder
	id := d.hash(r.Id)
	if d.err != nil {
		return answer(nil, d.err)
	}
	return answer(nil, s.system.VerifyItem(id, r.Proof))
}

func (s *server) VerifyBundle(_ context.Context, r *pb.VerifyBundleRequest) (*pb.Answer, error) {
	var d decoder
	ids := d.ids(r.Ids)
	if d.err != nil {
		return answer(nil, d.err)
	}
	return answer(nil, proof.VerifyItems(s.system, ids, r.Proof))
}

func (s *server) Verify(_ context.Context, r *pb.VerifyRequest) (*pb.Answer, error) {
	var d decoder
	statement := set.Statement{Root: d.hash(r.Root), Cutoff: item.Time(r.Cutoff)}
	if d.err != nil {
		return answer(nil, d.err)
	}
	return answer(nil, s.system.Verify(statement, r.Proof))
}

func (s *server) ProveItem(_ context.Context, r *pb.ProveItemRequest) (*pb.Answer, error) {
	term := item.Term{Start: item.Time(r.Start), Deadline: item.Time(r.Deadline)}
	return answer(s.system.ProveItem(item.Signed{Body: r.Body, Key: r.PublicKey, Signature: r.Signature, Term: term}))
}

func (s *server) Bundle(_ context.Context, r *pb.BundleRequest) (*pb.Answer, error) {
	var d decoder
	parts := d.parts(r.Parts)
	if d.err != nil {
		return answer(nil, d.err)
	}
	bundle, err := s.system.Bundle(parts)
	return answer(bundle.Proof, err)
}

func (s *server) Fold(_ context.Context, r *pb.FoldRequest) (*pb.Answer, error) {
	f, err := decodeFold(r, &s.bases)
	system := s.system
	if t, ok := system.(*titled); ok && err == nil && f.Own != nil {
		system, err = t.learn(f.Own.Segment, r.Own.Amendments)
	}
	if err != nil {
		return answer(nil, err)
	}
	var worked time.Duration
	f.Worked = &worked
	a, err := answer(system.Fold(f))
	if err == nil {
		a.WorkedMicros = uint32(min(worked.Microseconds(), math.MaxUint32))
	}
	return a, err
}
