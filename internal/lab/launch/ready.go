package launch

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// readyPoll is how much later than the truth a node can be seen to be ready.
const readyPoll = 40 * time.Millisecond

// returned counts a relay as back when only its disk keeps it from being ready: a full disk excuses its refusals, and none of its pairs.
func returned(unready error) bool {
	problem := client.AsProblem(unready)
	return unready == nil || problem != nil && problem.Code == string(core.CodeDisk)
}

// AwaitReady asks the node in the process until it is ready. It reports false if
// the process or ctx ends first.
func (p *Process) AwaitReady(ctx context.Context, api *client.Node) bool {
	for !returned(api.Ready(ctx)) {
		select {
		case <-time.After(readyPoll):
		case <-p.done:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// AwaitLaunch asks a node until it is a full witness, which a relay is once the chain's first batches are final. Until then the chain needs every node.
func AwaitLaunch(ctx context.Context, api *client.Node) error {
	for {
		status, err := api.Status(ctx)
		if err == nil && (status.Chain == nil || status.Chain.Unsure == "") {
			return nil
		}
		if !wait.For(ctx, readyPoll) {
			return errors.Join(errors.New("no batch has become final"), err)
		}
	}
}
