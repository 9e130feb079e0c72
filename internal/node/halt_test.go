package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func TestEveryAnswerToASubmissionTellsOfAHaltAndOfACut(t *testing.T) {
	w := networkOf(t, fixture.NewChain(2, 4, time.Second))
	nodes, stops, disks := make([]*client.Node, w.Genesis.Nodes()), make([]func(), w.Genesis.Nodes()), make([]vfs.FS, w.Genesis.Nodes())
	for n := range nodes {
		disks[n] = vfs.NewMem()
		nodes[n], stops[n] = w.start(n, disks[n])
	}
	relay, waitsFor := nodes[0], func(what string) func(client.Status) bool {
		return func(s client.Status) bool { return s.Chain.Halt != nil && s.Chain.Halt.WaitsFor == what }
	}
	w.awaitStatus("an idle chain that goes on", relay, func(s client.Status) bool { return s.Height >= 10 && s.Chain.Halt == nil })

	stops[4]()
	stops[5]()
	w.awaitStatus("the halt", relay, waitsFor("builders"))
	w.awaitStatus("the halt", nodes[theBuilder], waitsFor("builders"))
	body, other := w.liveBody(1), w.liveBody(2)
	answer := fixture.Must(relay.WithAck(client.AckLogged).Submit(t.Context(), body, w.Part(body).Proof))
	bundled := fixture.Must(relay.WithAck(client.AckLogged).SubmitBundle(t.Context(), []item.Body{other}, w.Part(other).Proof))
	_, rejection := relay.Submit(t.Context(), w.liveBody(3), w.Part(body).Proof)
	for what, h := range map[string]*client.Halt{
		"answer": answer.Halt, "bundle's answer": bundled[0].Halt, "rejection": client.AsProblem(rejection).Halt, "story": fixture.Must(relay.Story(t.Context(), body.ID())).Halt,
	} {
		if !h.Everywhere() || h.ForMs < 5000 {
			t.Errorf("the %s tells of the halt as %+v", what, h)
		}
	}

	stops[3]()
	w.awaitStatus("what may be a cut", relay, waitsFor("contact"))
	for n := 3; n < len(nodes); n++ {
		w.start(n, disks[n])
	}
	w.awaitStatus("the halt's end", relay, func(s client.Status) bool { return s.Chain.Halt == nil })
}
