package api

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/item"
)

// wait submits an item that waits for a state, and returns once the relay has accepted it.
func (r *rig) wait(until client.State) (item.ID, <-chan client.Story) {
	body, answer := newBody(), make(chan client.Story, 1)
	go func() {
		story, err := r.client.SubmitAndWait(r.t.Context(), body, proofOf(body), until)
		if err != nil {
			r.t.Error(err)
		}
		answer <- story
	}()
	for _, err := r.Story(r.t.Context(), body.ID()); err != nil; _, err = r.Story(r.t.Context(), body.ID()) {
		time.Sleep(time.Millisecond)
	}
	return body.ID(), answer
}

func (r *rig) move(id item.ID, state core.State, final bool) {
	r.change(func() { r.stories[id] = core.Story{ID: id, State: state, Final: final} })
}

func TestAWaitEndsAtItsGoalOrWithTheStory(t *testing.T) {
	r := newRig(t)
	for _, c := range []struct {
		until client.State
		steps []core.State // of which the last ends the wait
	}{
		{client.StateCovered, []core.State{core.StateAccepted, core.StateCovered}},
		{client.StateIncluded, []core.State{core.StateCovered, core.StateIncluded}},
		{client.StateIncluded, []core.State{core.StateExpired, core.StateExpired}},
	} {
		id, answer := r.wait(c.until)
		r.move(id, c.steps[0], false)
		time.Sleep(lookInterval * 3 / 2)
		final := c.until == client.StateIncluded
		r.move(id, c.steps[1], final)
		if got := <-answer; string(got.State) != string(c.steps[1]) || got.Final != final {
			t.Errorf("waiting until %s through %s: got %+v", c.until, c.steps, got)
		}
	}
}

func TestAWaitThatIsCutShortStillSaysAccepted(t *testing.T) {
	r := newRig(t, func(s *Server) { s.followers = edge.NewPool(1) })
	_, first := r.wait(client.StateIncluded)
	_, second := r.wait(client.StateIncluded)
	var evicted, stopped client.Story
	select {
	case evicted = <-first:
		r.stop()
		stopped = <-second
	case evicted = <-second:
		r.stop()
		stopped = <-first
	}
	if evicted.State != client.StateAccepted || stopped.State != client.StateAccepted {
		t.Errorf("got %+v on losing the slot, and %+v when the relay stopped", evicted, stopped)
	}
}

func TestAnUndecidedStoryEndsNoWaitForCovered(t *testing.T) {
	r, body := newRig(t), newBody()
	r.change(func() {
		r.onLogged = func(context.Context) error {
			r.move(body.ID(), core.StateUndecided, false)
			time.AfterFunc(3*lookInterval, func() { r.move(body.ID(), core.StateCovered, false) })
			return nil
		}
	})
	if _, answer := r.send("POST", "/v1/items?wait=covered", bytes.NewReader(slices.Concat(body, item.Body(proofOf(body))))); !bytes.Contains(answer, []byte(`"covered"`)) {
		t.Errorf("the answer is %s", answer)
	}
}

func TestAWaitThatCannotEndIsTurnedDownBeforeTheItemIsTaken(t *testing.T) {
	r := newRig(t, func(s *Server) { s.Genesis = new(genesis.Genesis) })
	for _, until := range []string{"included", "sealed", ""} {
		body := newBody()
		resp, answer := r.send("POST", "/v1/items?wait="+until, bytes.NewReader(slices.Concat(body, item.Body(proofOf(body)))))
		wantAnswer(t, resp, answer, 400, codeBadRequest)
	}
	if n := r.submits.Load(); n != 0 {
		t.Errorf("%d items were taken", n)
	}
}

func TestAStorysStreamHasEachChangeAndEndsWithIt(t *testing.T) {
	r := newRig(t)
	id, want := item.ID{1}, []core.State{core.StateAccepted, core.StateCovered, core.StateIncluded}
	r.move(id, want[0], false)
	resp := must(r.http.Get("http://" + r.addr + "/v1/items/" + id.String() + "/stream"))(t)
	defer resp.Body.Close()
	var got []core.State
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		var story core.Story
		if data, ok := strings.CutPrefix(lines.Text(), "data: "); ok && json.Unmarshal([]byte(data), &story) == nil {
			if got = append(got, story.State); len(got) < len(want) {
				r.move(id, want[len(got)], len(got) == len(want)-1)
			}
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAskingForAStreamsHeadersLeavesTheConnectionFree(t *testing.T) {
	r, id := newRig(t), item.ID{1}
	r.move(id, core.StateAccepted, false)
	for _, path := range []string{"/v1/stream", "/v1/items/" + id.String() + "/stream"} {
		conn := must(net.Dial("tcp", r.addr))(t)
		defer conn.Close()
		must(0, conn.SetDeadline(time.Now().Add(2*heartbeat)))(t)
		must(fmt.Fprintf(conn, "HEAD %s HTTP/1.1\r\nHost: %s\r\n\r\nGET /livez HTTP/1.1\r\nHost: %[2]s\r\nConnection: close\r\n\r\n", path, r.addr))(t)
		if answers, err := io.ReadAll(conn); bytes.Count(answers, []byte("200 OK")) != 2 {
			t.Errorf("after HEAD %s: %v, and the answers are %q", path, err, answers)
		}
	}
}
