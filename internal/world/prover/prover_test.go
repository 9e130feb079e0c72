package prover

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/relation"
	"github.com/tidewater-chain/tidewater/internal/world/prover/pb"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var network = fixture.NewNetwork(4, "rated")

// connect serves a system as one network's, and returns a client that is for the other.
func connect(t testing.TB, served item.Network, system proof.System, g *genesis.Genesis) *Client {
	dir := fixture.Must(os.MkdirTemp("", "prover")) // t.TempDir's name is too long for a socket
	socket := filepath.Join(dir, "socket")
	l, client := fixture.Must(Listen(socket)), fixture.Must(Dial(g, socket))
	var serving sync.WaitGroup
	serving.Go(func() { _ = Serve(t.Context(), l, served, system) })
	t.Cleanup(func() {
		serving.Wait()
		if err := errors.Join(client.Close(), os.RemoveAll(dir)); err != nil {
			t.Error(err)
		}
	})
	return client
}

func TestTheRelationHoldsThroughTheSocket(t *testing.T) {
	g := *network.Genesis
	g.MinProofBytes, g.MaxProofBytes = 100<<10, 264<<10
	client := connect(t, g.Network(), fixture.Must(proof.NewStandIn(&g)).Unmetered(), &g)
	for o := range fixture.Must(relation.Check(client, &g, [2]genesis.Key{fixture.Key(0), fixture.Key(2)})) {
		if o.Err != nil {
			t.Errorf("%s: %v", o.Case, o.Err)
		}
	}
}

// fiveCalls is a prover that was written before VerifyBundle was.
type fiveCalls struct{ pb.ProverClient }

func (fiveCalls) VerifyBundle(context.Context, *pb.VerifyBundleRequest, ...grpc.CallOption) (*pb.Answer, error) {
	return nil, status.Error(codes.Unimplemented, "unknown method VerifyBundle")
}

func TestAProverThatLacksVerifyBundleStillChecksBundles(t *testing.T) {
	client := connect(t, network.ID, network.Prover, network.Genesis)
	client.remote = fiveCalls{client.remote}
	for name, system := range map[string]proof.System{"at a socket": client, "in Go": struct{ proof.System }{network.Prover}} {
		for o := range fixture.Must(relation.Check(system, network.Genesis, [2]genesis.Key{fixture.Key(0), fixture.Key(2)})) {
			if o.Err != nil {
				t.Errorf("%s: %s: %v", name, o.Case, o.Err)
			}
		}
	}
}

// grid returns made-up segments: so many rows, each with the origins that has picks.
func grid(rows, origins int, has func(row, origin int) bool) set.Set {
	var segments []*set.Segment
	for row := range rows {
		for origin := range origins {
			if has(row, origin) {
				name := set.Name{Tick: fixture.Tick + set.Tick(row), Origin: origin}
				segments = append(segments, set.Stub(name, set.Digest(name, set.Title{}, 0, nil)))
			}
		}
	}
	return fixture.Must(set.Of(segments...))
}

func forged(s set.Set) proof.Input {
	return proof.Aggregate{Set: s, Proof: fixture.Forge(network.Genesis.SetupSecret, network.ID, s.Statement(0))}.Input()
}

func TestTheSocketChangesNoProofAndNoPriceWhateverEitherEndHasForgotten(t *testing.T) {
	local, remote := network.Prover.Unmetered(), &server{system: network.Prover.Unmetered()}
	client := connect(t, network.ID, local, network.Genesis)
	client.remote = direct{server: remote}
	rapid.Check(t, func(t *rapid.T) {
		some := func(*rapid.T) set.Set {
			bits := rapid.Uint32().Draw(t, "cells")
			s := grid(3, 10, func(row, origin int) bool { return bits>>(10*row+origin)&1 != 0 })
			rival := set.Stub(set.Name{Tick: fixture.Tick, Origin: 3}, item.Hash{rapid.ByteMax(1).Draw(t, "version")})
			return fixture.Must(set.Of(append([]*set.Segment{rival}, slices.Collect(s.Segments())...)...))
		}
		for range 6 {
			first, second := some(t), some(t)
			f := proof.Fold{Inputs: []proof.Input{forged(first), forged(second)}, Output: some(t)}
			if rapid.Bool().Draw(t, "honest") {
				f.Output = fixture.Must(set.Of(slices.AppendSeq(slices.Collect(first.Segments()), second.Segments())...))
			}
			switch rapid.IntRange(0, 7).Draw(t, "forgets") {
			case 0:
				remote.bases.forget()
			case 1:
				client.bases.forget()
			}
			want, wantErr := local.Fold(f)
			got, err := client.Fold(f)
			if !bytes.Equal(got, want) || proof.Invalid(err) != proof.Invalid(wantErr) || proof.Failed(err) {
				t.Fatalf("got %v, want %v", err, wantErr)
			}
			if got, want := remote.system.(*proof.StandIn).Charged(), local.Charged(); got != want {
				t.Fatalf("charged %v, want %v", got, want)
			}
		}
	})
}

// steadyTick is a fold of so many inputs, in which five young rows grow, and the forty oldest each lose a fiftieth of their columns.
func steadyTick(rows, origins, inputs, tick int) proof.Fold {
	held := func(tick int, young func(origin int) bool) set.Set {
		return grid(tick+rows, origins, func(row, origin int) bool {
			age := tick + rows - 1 - row
			return row >= tick && origin%100 >= 2*age-40 && (age >= 5 || origin%5 <= age && young(origin))
		})
	}
	all := func(int) bool { return true }
	f := proof.Fold{Inputs: []proof.Input{forged(held(tick, all))}, Output: held(tick+1, all)}
	for i := range inputs - 1 {
		peers := held(tick+1, func(origin int) bool { return origin/5%(inputs-1) == i })
		young := func(r *set.Row) bool { return r.Tick() > fixture.Tick+set.Tick(tick+rows-5) }
		f.Inputs = append(f.Inputs, forged(peers.Filter(young))) // so no old row can be copied from them
	}
	return f
}

// witnessBytes is the size of a request, less its proofs.
func witnessBytes(r *pb.FoldRequest) int { return proto.Size(r) - len(r.Inputs)*proof.Size }

func TestATickDoesNotResendTheSet(t *testing.T) {
	var known bases
	first := witnessBytes(encodeFold(network.ID, steadyTick(60, 1000, 5, 0).Trimmed(), &known))
	next := witnessBytes(encodeFold(network.ID, steadyTick(60, 1000, 5, 1).Trimmed(), &known))
	if next > first/5 {
		t.Errorf("the first witness has %d bytes, and the next %d", first, next)
	}
}

// broken folds as it is told.
type broken struct {
	proof.System
	fold func() (proof.Proof, error)
}

func (b broken) Fold(proof.Fold) (proof.Proof, error) { return b.fold() }

func TestWhateverGoesWrongIsAFailureAndNoVerdict(t *testing.T) {
	folding := func(p proof.Proof, err error) *Client {
		return connect(t, network.ID, broken{fold: func() (proof.Proof, error) { return p, err }}, network.Genesis)
	}
	absent := fixture.Must(Dial(network.Genesis, "nowhere"))
	defer absent.Close()
	mute := folding(nil, nil)
	mute.remote = direct{}
	for name, client := range map[string]*Client{
		"no prover":           absent,
		"another network's":   connect(t, item.Network{1}, network.Prover, network.Genesis),
		"out of memory":       folding(nil, errors.New("out of memory")),
		"no proof":            folding(nil, nil),
		"too large a proof":   folding(make(proof.Proof, proof.Size+1), nil),
		"an answer of no use": mute,
	} {
		if _, err := client.Fold(proof.Fold{}); !proof.Failed(err) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

type paused struct {
	proof.System
	resumed <-chan struct{}
}

func (p paused) Verify(set.Statement, proof.Proof) error { <-p.resumed; return nil }

func TestAProverThatStopsReadingIsHungUpOn(t *testing.T) {
	dir := fixture.Must(os.MkdirTemp("", "prover"))
	defer os.RemoveAll(dir)
	socket := filepath.Join(dir, "socket")
	l, client := fixture.Must(Listen(socket)), fixture.Must(Dial(network.Genesis, socket))
	defer l.Close()
	defer client.Close()
	client.patience = time.Minute
	failed := make(chan error)
	go func() { failed <- client.Verify(set.Statement{}, make(proof.Proof, 8<<20)) }()

	// It says that it has room for anything, as a prover that is then paused has done.
	conn := fixture.Must(l.Accept())
	defer conn.Close()
	l.Close()
	frames := http2.NewFramer(conn, conn)
	if err := errors.Join(frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: windowBytes}), frames.WriteWindowUpdate(0, windowBytes)); err != nil {
		t.Fatal(err)
	}
	if err := <-failed; !proof.Failed(err) || status.Code(err) != codes.Unavailable {
		t.Errorf("the connection, and all that was queued on it, outlived the call: %v", err)
	}
}

func FuzzFold(f *testing.F) {
	own := network.Own(network.Segment(fixture.Tick, 0, 1))
	own.Parts[0].Proof = nil
	witness := steadyTick(8, 20, 2, 0).Trimmed()
	witness.Own, witness.Inputs[0].Proof, witness.Inputs[1].Proof = own, nil, nil
	f.Add(fixture.Must(proto.Marshal(encodeFold(network.ID, witness, new(bases)))))
	s := &server{system: network.Prover}
	f.Fuzz(func(t *testing.T, data []byte) {
		if r := new(pb.FoldRequest); proto.Unmarshal(data, r) == nil {
			_, _ = s.Fold(context.Background(), r)
		}
	})
}

// direct takes folds to a server without a socket. With no server, its answers are empty.
type direct struct {
	pb.ProverClient
	server *server
}

func (d direct) Fold(ctx context.Context, r *pb.FoldRequest, _ ...grpc.CallOption) (*pb.Answer, error) {
	if d.server == nil {
		return new(pb.Answer), nil
	}
	return d.server.Fold(ctx, r)
}

func TestAFoldsCPUTimeCrossesTheSocket(t *testing.T) {
	standIn := fixture.Must(proof.NewStandIn(network.Genesis))
	for name, c := range map[string]struct {
		system proof.System
		least  time.Duration
	}{"tells it": {standIn, standIn.Profile().Base}, "does not": {standIn.Unmetered(), 0}} {
		worked, began := time.Duration(-1), time.Now()
		fixture.Must(connect(t, network.ID, c.system, network.Genesis).Fold(proof.Fold{Cutoff: fixture.Now, Worked: &worked}))
		if worked < c.least || worked > time.Since(began) || (worked == 0) != (c.system != standIn) {
			t.Errorf("a prover that %s worked for %v of %v", name, worked, time.Since(began))
		}
	}
}

// leisurely notes the leisure of its last fold.
type leisurely struct {
	proof.System
	leisure *atomic.Int64
}

func (l leisurely) Fold(f proof.Fold) (proof.Proof, error) {
	l.leisure.Store(int64(f.Leisure))
	return l.System.Fold(f)
}

func TestAFoldsLeisureCrossesTheSocket(t *testing.T) {
	system := leisurely{fixture.Must(proof.NewStandIn(network.Genesis)).Unmetered(), new(atomic.Int64)}
	client := connect(t, network.ID, system, network.Genesis)
	for sent, want := range map[time.Duration]time.Duration{375 * time.Millisecond: 375 * time.Millisecond, 0: 0, -time.Second: 0} {
		fixture.Must(client.Fold(proof.Fold{Cutoff: fixture.Now, Leisure: sent}))
		if got := time.Duration(system.leisure.Load()); got != want {
			t.Errorf("a leisure of %v came as %v", sent, got)
		}
	}
}
