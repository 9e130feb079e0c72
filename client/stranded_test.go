package client

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

func TestWaitingSendsAnItemThatIsNeverReplicatedToAnotherRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cutOff, healthy := says(Story{State: StateCovered}), says(Story{State: StateIncluded, Final: true, Replicated: true})
		w, s := walletOf(t, cutOff, healthy)
		receipt, err := w.Submit(t.Context(), s)
		if err != nil || len(healthy.posts) > 0 {
			t.Fatalf("the first relay did not take it: %v", err)
		}
		if story, err := w.Wait(t.Context(), receipt, nil); story.State != StateIncluded || len(cutOff.posts) != 1 {
			t.Errorf("after %d uploads to the first relay it is %q: %v", len(cutOff.posts), story.State, err)
		}
	})
}

func TestAStrandedItemPassesOverARelayThatWontTakeIt(t *testing.T) {
	for name, answer := range map[string]any{"dead": errDown, "declining": rejection(422, "declined")} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cutOff := says(Story{State: StateCovered})
				w, s := walletOf(t, says(answer), cutOff, says(Story{State: StateIncluded, Final: true, Replicated: true}))
				receipt, err := w.Submit(t.Context(), s)
				if err != nil {
					t.Fatal(err)
				}
				if story, err := w.Wait(t.Context(), receipt, nil); story.State != StateIncluded || len(cutOff.posts) != 1 {
					t.Errorf("after %d uploads to the relay that is cut off it is %q: %v", len(cutOff.posts), story.State, err)
				}
			})
		})
	}
}

func TestAPasswordThatIsNotEscapedIsNotShown(t *testing.T) {
	for _, password := range []string{"#secret", "123/secret", "?secret"} {
		if shown := NewNode("http://user:"+password+"@relay", nil).URL(); strings.Contains(shown, "secret") {
			t.Errorf("it shows %s", shown)
		}
	}
}

func TestASecondCallWaitsForWhatADeadRelayMayHave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s := walletOf(t)
		returns := time.Now().Add(10 * time.Second)
		w.relays = nodesOf(transport(func(req *http.Request) (*http.Response, error) {
			fate := Fate{State: StateUnseen}
			if time.Now().After(returns) {
				fate = Fate{State: StateIncluded, Height: 7}
			}
			return knows(rejection(422, "declined"), map[item.ID]Fate{s.Body.ID(): fate})(req)
		}))
		if stories, err := w.SendInOrder(t.Context(), s.bundle()); err != nil || len(stories) != 1 || stories[0].State != StateIncluded {
			t.Errorf("of an item that was included it tells %v: %v", stories, err)
		}
	})
}

func TestByIDAnotherNetworksNeverDoesNotOutweighUnknown(t *testing.T) {
	id := item.ID{1}
	nodes := nodesOf(foreign, knows(tooOld, map[item.ID]Fate{id: {State: StateUnknown}}))
	if fates, err := FatesAtAny(t.Context(), nodes, []Question{{ID: id, Expiry: 1}}); err != nil || fates[0].State != StateUnknown {
		t.Errorf("it says %v: %v", fates, err)
	}
}
