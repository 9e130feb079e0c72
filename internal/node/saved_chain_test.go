//go:build !realtime

package node

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// A savedNetwork is one of those in testdata, run by today's nodes. Only virtual time can go back to its date.
type savedNetwork struct {
	*network
	files   string
	final   []client.Story // by relay
	pending []client.Story // from relay 0 on
	apis    []*client.Node
	restart []func(chain.Checkpoint) *client.Node
}

// openSaved starts every node some time after it was killed. A disk in memory doesn't show that its files are copies.
func openSaved(t *testing.T, name string, after time.Duration, disk vfs.FS) *savedNetwork {
	saved := unpack(t, name)
	g := fixture.Must(genesis.Load(filepath.Join(saved, "genesis.json")))
	w := &savedNetwork{files: saved, network: networkOf(t, &fixture.Network{
		Genesis: g, ID: g.Network(), Prover: fixture.Must(proof.NewStandIn(g)).Unmetered(), Sender: item.NewKey([32]byte{2}),
	})}
	w.final, w.pending = w.stories(filepath.Join(saved, "final.json")), w.stories(filepath.Join(saved, "pending.json"))
	const pendingLife = 115 * time.Second
	time.Sleep(time.Until(time.UnixMilli(int64(w.pending[0].Expiry)).Add(after - pendingLife)))
	w.booted = time.Now()
	for n := range g.Nodes() {
		if g.Member(n).Vacant() {
			continue
		}
		from, dir := filepath.Join(saved, strings.ReplaceAll(g.Describe(n), " ", "")), filepath.Join(w.dir, fmt.Sprint(n))
		fixture.Must(vfs.Clone(vfs.Default, disk, from, dir))
		key := fixture.Must(genesis.LoadKey(from + ".key"))
		api, stop := w.start(n, disk, func(o *Options) { o.Key = key })
		w.apis = append(w.apis, api)
		w.restart = append(w.restart, func(word chain.Checkpoint) *client.Node {
			stop()
			api, stop = w.start(n, disk, func(o *Options) { o.Key, o.Checkpoint = key, word })
			return api
		})
	}
	return w
}

// wantToWaitForAWord requires builders on backups to wait for their operator, and then does what the guide says.
func (w *savedNetwork) wantToWaitForAWord() *savedNetwork {
	if store.Birth(vfs.Default, w.dir) == 0 {
		return w
	}
	var word chain.Checkpoint
	for _, builder := range w.apis[len(w.final):] {
		s := w.awaitStatus("the survey", builder, votesOrAsksForAWord)
		if s.Chain.NotVoting == "" {
			w.t.Fatalf("%s votes after height %d, though every folder is a copy", builder.URL(), s.Height)
		}
		word = renew(s)
	}
	for n := len(w.final); n < len(w.apis); n++ {
		w.apis[n] = w.restart[n](word)
	}
	return w
}

func (w *savedNetwork) stories(file string) (stories []client.Story) {
	for line := range bytes.Lines(fixture.Must(os.ReadFile(file))) {
		var story client.Story
		if err := json.Unmarshal(line, &story); err != nil {
			w.t.Fatal(err)
		}
		stories = append(stories, story)
	}
	return stories
}

// wantHistory requires what was final to be so at its relay and at every builder, and the chain to go on from it.
func (w *savedNetwork) wantHistory() {
	builders := w.apis[len(w.final):]
	for relay, was := range w.final {
		for _, api := range append([]*client.Node{w.apis[relay]}, builders...) {
			var now client.Story
			w.eventually("an old story", func(ctx context.Context) (err error) {
				now, err = api.Story(ctx, was.ID)
				if problem := client.AsProblem(err); problem != nil && !problem.Refused() {
					w.t.Fatalf("%s says of %v: %v", api.URL(), was.ID, problem)
				}
				return err
			})
			if now.State != was.State || !now.Final || now.Height != was.Height {
				w.t.Errorf("%s tells %+v, which was %+v", api.URL(), now, was)
			}
		}
	}
	id := w.submit(w.apis[1])
	for _, builder := range builders {
		w.awaitFinal(builder, id)
		for height := range w.final[0].Height {
			w.awaitFile(builder, height+1)
		}
	}
	for _, api := range w.apis {
		if status := fixture.Must(api.Status(w.t.Context())); status.Damage != 0 {
			w.t.Errorf("%s took its folder for damaged: %+v", api.URL(), status)
		}
	}
}

func (w *savedNetwork) wantHistoryAndPending() {
	w.wantHistory()
	for _, story := range w.pending {
		w.awaitFinal(w.apis[len(w.apis)-1], story.ID)
	}
}

func TestANetworkOfFormatOneKeepsItsHistoryAndItsPendingItem(t *testing.T) {
	openSaved(t, "format-1", 10*time.Second, vfs.NewMem()).wantHistoryAndPending()
}

func TestANetworkOfFormatOneGoesOnFromBackupsAfterALongStop(t *testing.T) {
	openSaved(t, "format-1", 5*time.Minute, vfs.Default).wantToWaitForAWord().wantHistory()
}

func TestANetworkOfFormatTwoKeepsItsHistoryAndItsPendingItems(t *testing.T) {
	openSaved(t, "format-2", 10*time.Second, vfs.NewMem()).wantHistoryAndPending()
}

func TestANetworkOfFormatTwoGoesOnFromBackupsAfterALongStop(t *testing.T) {
	openSaved(t, "format-2", 5*time.Minute, vfs.Default).wantToWaitForAWord().wantHistory()
}

func TestANetworkOfFormatThreeKeepsItsHistoryAndItsPendingItems(t *testing.T) {
	openSaved(t, "format-3", 10*time.Second, vfs.NewMem()).wantHistoryAndPending()
}

func TestANetworkOfFormatThreeGoesOnFromBackupsAfterALongStop(t *testing.T) {
	openSaved(t, "format-3", 5*time.Minute, vfs.Default).wantToWaitForAWord().wantHistory()
}

func TestANetworkOfFormatFourKeepsItsHistoryAndItsPendingItems(t *testing.T) {
	openSaved(t, "format-4", 10*time.Second, vfs.NewMem()).wantHistoryAndPending()
}

func TestANetworkOfFormatFourGoesOnFromBackupsAfterALongStop(t *testing.T) {
	openSaved(t, "format-4", 5*time.Minute, vfs.Default).wantToWaitForAWord().wantHistory()
}

func TestANetworkOfFormatFiveKeepsItsHistoryAndItsPendingItems(t *testing.T) {
	openSaved(t, "format-5", 10*time.Second, vfs.NewMem()).wantHistoryAndPending()
}

func TestANetworkOfFormatFiveGoesOnFromBackupsAfterALongStop(t *testing.T) {
	openSaved(t, "format-5", 5*time.Minute, vfs.Default).wantToWaitForAWord().wantHistory()
}

func TestANetworkOfFormatSixKeepsItsHistoryAndItsPendingItems(t *testing.T) {
	openSaved(t, "format-6", 10*time.Second, vfs.NewMem()).wantHistoryAndPending()
}

func TestANetworkOfFormatSixGoesOnFromBackupsAfterALongStop(t *testing.T) {
	openSaved(t, "format-6", 5*time.Minute, vfs.Default).wantToWaitForAWord().wantHistory()
}

func TestANetworkOfFormatSevenKeepsItsHistoryAndItsPendingItems(t *testing.T) {
	openSaved(t, "format-7", 10*time.Second, vfs.NewMem()).wantHistoryAndPending()
}

func TestANetworkOfFormatSevenGoesOnFromBackupsAfterALongStop(t *testing.T) {
	openSaved(t, "format-7", 5*time.Minute, vfs.Default).wantToWaitForAWord().wantHistory()
}

func TestANetworkOfFormatEightKeepsItsHistoryAndItsPendingItems(t *testing.T) {
	openSaved(t, "format-8", 10*time.Second, vfs.NewMem()).wantHistoryAndPending()
}

func TestANetworkOfFormatEightGoesOnFromBackupsAfterALongStop(t *testing.T) {
	openSaved(t, "format-8", 5*time.Minute, vfs.Default).wantToWaitForAWord().wantHistory()
}

func TestAFollowerOfFormatEightServesItsOwnBatchesAndGoesOn(t *testing.T) {
	disk := vfs.NewMem()
	w := openSaved(t, "format-8", 10*time.Second, disk)
	fixture.Must(vfs.Clone(vfs.Default, disk, filepath.Join(w.files, "follower"), w.folder(followersFolder)))
	alone, stop := w.startFollower(disk, from(w.apis[0])) // a relay has no batches to give it
	for _, was := range w.final {
		w.awaitFile(alone, was.Height)
	}
	stop()
	follower, _ := w.startFollower(disk, from(w.apis[len(w.final):]...))
	for _, story := range slices.Concat(w.final, w.pending) {
		w.awaitFinal(follower, story.ID)
	}
}
