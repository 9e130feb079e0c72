package prover

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/prover/pb"
	"github.com/tidewater-chain/tidewater/proof"
)

const testPatience, forEver = 10 * time.Second, time.Hour

// paced is a prover that answers each fold after a delay, or refuses it if the delay is negative.
type paced struct {
	pb.ProverClient
	delay func(valid bool) time.Duration
}

func (p paced) Fold(ctx context.Context, r *pb.FoldRequest, _ ...grpc.CallOption) (*pb.Answer, error) {
	valid := len(r.Inputs) == 0
	switch delay := p.delay(valid); {
	case delay < 0:
		return nil, status.Error(codes.ResourceExhausted, "busy")
	case !wait.For(ctx, delay):
		return nil, status.FromContextError(ctx.Err()).Err()
	case !valid:
		return &pb.Answer{Verdict: pb.Verdict_VERDICT_INVALID}, nil
	}
	return answer(make(proof.Proof, proof.Size), nil)
}

func pacedClient(delay func(valid bool) time.Duration) *Client {
	return &Client{sizes: network.Genesis.ProofSizes(), patience: testPatience, remote: paced{delay: delay}}
}

// timeToFold asks until it has a proof, as a node does.
func timeToFold(c *Client) time.Duration {
	for began := time.Now(); ; {
		if _, err := c.Fold(proof.Fold{}); err == nil || time.Since(began) > forEver {
			return time.Since(began)
		}
	}
}

// waitAfterHang is how long a proof takes once a prover has stopped losing calls.
func waitAfterHang(t *testing.T, hang time.Duration, rejectsMeanwhile bool) (late time.Duration) {
	synctest.Test(t, func(*testing.T) {
		began := time.Now()
		late = timeToFold(pacedClient(func(valid bool) time.Duration {
			if time.Since(began) < hang && (valid || !rejectsMeanwhile) {
				return forEver
			}
			return time.Millisecond
		})) - hang
	})
	return late
}

func TestALostFoldDoesNotOutlastTheProversFault(t *testing.T) {
	for hang := time.Second; hang < 15*time.Minute; hang += 7 * time.Second {
		if late := waitAfterHang(t, hang, false); late > testPatience {
			t.Fatalf("after a hang of %v, the proof took %v more", hang, late)
		}
	}
}

func TestALostFoldDoesNotOutlastAFaultThatProbesPass(t *testing.T) {
	for hang := time.Second; hang < 15*time.Minute; hang += 7 * time.Second {
		if late := waitAfterHang(t, hang, true); late > longestFold+testPatience/probesPerPatience {
			t.Fatalf("after a hang of %v, the proof took %v more", hang, late)
		}
	}
}

// The first call is never given up for its copies.
func TestAProverThatIsSlowerThanAnyItemAllowsStillFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = 5 * longestFold
		client := pacedClient(func(valid bool) time.Duration {
			if valid {
				return each
			}
			return time.Millisecond
		})
		timeToFold(client)
		if took := timeToFold(client); took != each {
			t.Errorf("a proof of %v took %v", each, took)
		}
	})
}

func TestASlowProverIsNotBuriedInCopies(t *testing.T) {
	const each = 25 * time.Second
	for name, c := range map[string]struct {
		delay func(work, queue time.Duration) time.Duration
		most  int64 // proofs begun until the first is returned
	}{
		"it queues":         {func(work, queue time.Duration) time.Duration { return work + queue }, 4},
		"it has many cores": {func(work, _ time.Duration) time.Duration { return work }, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			var begun, busyUntil atomic.Int64
			client := pacedClient(func(valid bool) time.Duration {
				queue := max(0, time.Until(time.Unix(0, busyUntil.Load())))
				if !valid {
					return c.delay(time.Millisecond, queue)
				}
				begun.Add(1)
				busyUntil.Store(time.Now().Add(queue + each).UnixNano()) // even if the call is given up
				return c.delay(each, queue)
			})
			if took := timeToFold(client); begun.Load() > c.most || took > 4*each {
				t.Errorf("%s: the first proof took %v and %d calls", name, took, begun.Load())
			}
			begun.Store(0)
			if took := timeToFold(client); begun.Load() != 1 || took != each {
				t.Errorf("%s: the next proof took %v and %d calls", name, took, begun.Load())
			}
		})
	}
}

func TestARefusedCopyDoesNotEndTheCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var busy atomic.Bool
		client := pacedClient(func(bool) time.Duration {
			if busy.Swap(true) {
				return -1
			}
			return 3 * testPatience
		})
		client.doublings.Store(2)
		if _, err := client.Fold(proof.Fold{}); err != nil {
			t.Error(err)
		}
	})
}

func TestTheStockProverAnswersAProbe(t *testing.T) {
	client, answered := connect(t, network.ID, fixture.Must(proof.NewStandIn(network.Genesis)), network.Genesis), make(chan bool)
	client.patience = forEver
	go client.probe(t.Context(), answered)
	if !<-answered {
		t.Error("it has not answered")
	}
}
