package api

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

var pendingID = item.ID{byte(chain.Pending)}

func TestHeldFatesAreToldAtTheEnding(t *testing.T) {
	for _, role := range []func(*Server){func(s *Server) { s.Relay = nil }, func(s *Server) { s.Builder = nil }} {
		r, began := newRig(t, role), time.Now()
		time.AfterFunc(100*time.Millisecond, r.server.Endings.Raise) // another item's
		time.AfterFunc(200*time.Millisecond, func() {
			r.move(pendingID, core.StateIncluded, true)
			r.server.Endings.Raise()
		})
		fates := must(r.client.WithWait(maxWait).Fates(t.Context(), []client.Question{{ID: pendingID}}))(t)
		if took := time.Since(began); !fates[0].Final || took > maxWait/2 {
			t.Errorf("after %v the fate is %+v", took, fates[0])
		}
	}
}

func TestAHeldStoryIsToldWhenItChanges(t *testing.T) {
	r := newRig(t)
	r.move(pendingID, core.StateAccepted, false)
	for _, next := range []core.State{core.StateCovered, core.StateIncluded} {
		time.AfterFunc(2*lookInterval, func() { r.move(pendingID, next, next == core.StateIncluded) })
		if story := must(r.client.WithWait(maxWait).Story(t.Context(), pendingID))(t); string(story.State) != string(next) {
			t.Errorf("the story is %+v, want it %s", story, next)
		}
	}
}

func TestAHoldEndsWithTheAnswerSoFar(t *testing.T) {
	r := newRig(t)
	r.move(pendingID, core.StateCovered, false)
	waiting, began := r.client.WithWait(time.Second), time.Now()
	story := must(waiting.Story(t.Context(), pendingID))(t)
	fates := must(waiting.Fates(t.Context(), []client.Question{{ID: pendingID}}))(t)
	if took := time.Since(began); story.State != client.StateCovered || fates[0].State != client.StatePending || took < 2*time.Second {
		t.Errorf("after %v: %+v and %+v", took, story, fates[0])
	}
}

func TestNoAnswerWithNewsIsHeld(t *testing.T) {
	r, ended := newRig(t), item.ID{1}
	r.move(ended, core.StateExpired, true)
	r.move(pendingID, core.StateCovered, false)
	waiting, began := r.client.WithWait(maxWait), time.Now()
	must(waiting.Story(t.Context(), ended))(t)
	must(waiting.Fates(t.Context(), []client.Question{{ID: pendingID}, {ID: item.ID{byte(chain.Unseen), 1}}}))(t)
	for _, senseless := range []string{"wait", "wait=", "wait=-1", "wait=soon", "waiting=30"} {
		if resp, answer := r.send("GET", "/v1/items/"+pendingID.String(), nil, "Prefer", senseless); resp.StatusCode != 200 || !strings.Contains(string(answer), "covered") {
			t.Errorf("with %q: %s %s", senseless, resp.Status, answer)
		}
	}
	if took := time.Since(began); took > maxWait/2 {
		t.Errorf("the answers took %v", took)
	}
}
