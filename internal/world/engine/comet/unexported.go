package comet

import (
	"context"
	"reflect"
	"sync"
	"unsafe"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
)

// CometBFT has no way to be given a log, or to recover in the goroutines that it starts for each peer.
// This file has all that reaches past its exported names. Read it against each new version.

func fieldOf(pointer any, name string) reflect.Value {
	field := reflect.ValueOf(pointer).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Elem()
}

// setLog must come before the start, at which consensus would open a log of its own.
func setLog(state *consensus.State, log consensus.WAL) {
	fieldOf(state, "wal").Set(reflect.ValueOf(log))
}

// emptyQueue releases whoever waits for room in it, which a consensus that has panicked will never make.
func emptyQueue(state *consensus.State) {
	for queue, more := fieldOf(state, "peerMsgQueue"), true; more; {
		_, more = queue.TryRecv()
	}
}

// timeOut ends a step as its ticker would, which can't be set twice for one step.
func timeOut(ctx context.Context, state *consensus.State, height int64, round int32, step cstypes.RoundStepType) {
	timeouts := fieldOf(fieldOf(state, "timeoutTicker").Interface(), "tockChan")
	timeout := reflect.New(timeouts.Type().Elem()).Elem()
	for name, value := range map[string]any{"Height": height, "Round": round, "Step": step} {
		timeout.FieldByName(name).Set(reflect.ValueOf(value))
	}
	reflect.Select([]reflect.SelectCase{
		{Dir: reflect.SelectSend, Chan: timeouts, Send: timeout},
		{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(ctx.Done())},
	})
}

// messageOf returns the vote, proposal or part in what consensus logs, or nil.
func messageOf(logged consensus.WALMessage) consensus.Message {
	if field := reflect.ValueOf(logged).FieldByName("Msg"); field.IsValid() {
		return field.Interface().(consensus.Message)
	}
	return nil
}

// enterRound is for the consensus goroutine, between two messages. It does nothing unless the round is a later one of the present height.
func enterRound(state *consensus.State, height int64, round int32) {
	lock := fieldOf(state, "mtx").Addr().Interface().(sync.Locker)
	lock.Lock()
	defer lock.Unlock()
	enterNewRound(state, height, round)
}

//go:linkname enterNewRound github.com/cometbft/cometbft/consensus.(*State).enterNewRound
func enterNewRound(state *consensus.State, height int64, round int32)

// showState tells the reactor's gossip what consensus has. CometBFT does that only as a step ends.
//
//go:linkname showState github.com/cometbft/cometbft/consensus.(*Reactor).updateRoundState
func showState(*consensus.Reactor, *cstypes.RoundState)

// These four are all that Reactor.AddPeer does.

//go:linkname gossipData github.com/cometbft/cometbft/consensus.(*Reactor).gossipDataRoutine
func gossipData(*consensus.Reactor, p2p.Peer, *consensus.PeerState)

//go:linkname gossipVotes github.com/cometbft/cometbft/consensus.(*Reactor).gossipVotesRoutine
func gossipVotes(*consensus.Reactor, p2p.Peer, *consensus.PeerState)

//go:linkname gossipMajorities github.com/cometbft/cometbft/consensus.(*Reactor).queryMaj23Routine
func gossipMajorities(*consensus.Reactor, p2p.Peer, *consensus.PeerState)

//go:linkname sendStep github.com/cometbft/cometbft/consensus.(*Reactor).sendNewRoundStepMessage
func sendStep(*consensus.Reactor, p2p.Peer)
