package status

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/memlog"
	"github.com/tidewater-chain/tidewater/item"
)

// save stands for a checkpoint, among events.
const save = event(len(transitions))

// Every order of five events and checkpoints is tried on one story.
func TestWhatAClientHearsAsFinalNeverChanges(t *testing.T) {
	var extend func(history []event)
	extend = func(history []event) {
		if len(history) == 5 {
			replay(t, history)
			return
		}
		for e := range save + 1 {
			extend(append(history, e))
		}
	}
	extend(nil)
}

func replay(t *testing.T, history []event) {
	ss := newStories(memlog.Endings{})
	s := ss.begin(item.ID{1}, 1000)
	var last core.Story
	var disk []core.Story
	for _, e := range history {
		if e == save {
			written := ss.beginSave()
			ss.endSave(written, true)
			disk = append(disk, written...)
		} else {
			ss.apply(s, e)
		}
		told, _ := ss.retell(s.ID)
		next := newStories(memlog.EndingsOf(disk))
		next.restore(disk)
		_, _ = next.recall(s.ID, 0) // as Tell does
		switch restarted, _ := next.retell(s.ID); {
		case last.Final && told != last:
			t.Fatalf("by events %v, %+v became %+v", history, last, told)
		case !told.Final && (told.State == included || told.State == expired):
			t.Fatalf("by events %v, a client hears %s before it is final", history, told.State)
		case told.Final && restarted != told:
			t.Fatalf("by events %v, a restart turns %+v into %+v", history, told, restarted)
		case e == save && s.Final && !told.Final:
			t.Fatalf("by events %v, a saved ending is not final", history)
		case (ss.lost == 1) != (s.State == lost):
			t.Fatalf("by events %v, %d count as lost and the story is %s", history, ss.lost, s.State)
		}
		last = told
	}
}
