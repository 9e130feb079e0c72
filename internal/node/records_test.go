package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func TestAWipedRelayAsksABuildersDiskBeforeItDeniesAnItem(t *testing.T) {
	w, builderDisk := newLoneChain(t), vfs.NewMem()
	relay, stop := w.start(0, vfs.NewMem())
	w.start(1, vfs.NewMem())
	builder, stopBuilder := w.start(theBuilder, builderDisk)
	id := w.submit(relay)
	var told client.Story
	w.eventually("its ending", func(ctx context.Context) (err error) {
		if told, err = relay.Story(ctx, id); err == nil && !told.Final {
			err = fmt.Errorf("the story is %+v", told)
		}
		return err
	})
	w.awaitHeight(builder, told.Height+5)
	stop()
	stopBuilder()

	relay, _ = w.start(0, w.wipe(0))
	w.start(theBuilder, builderDisk)
	firstAnswer := func(id item.ID) (story client.Story, status int) {
		w.eventually("an answer", func(ctx context.Context) (err error) {
			story, err = relay.Story(ctx, id)
			if p := client.AsProblem(err); p != nil && !p.Refused() {
				status, err = p.Status, nil
			}
			return err
		})
		return story, status
	}
	if story, status := firstAnswer(id); story.State != client.StateIncluded || story.Height != told.Height || story.Expiry != told.Expiry {
		t.Errorf("it had said %+v, and now says %d %+v", told, status, story)
	}
	if story, status := firstAnswer(item.ID{1}); status != http.StatusNotFound {
		t.Errorf("of an item that nobody sent it says %d %+v", status, story)
	}
}

func TestABuilderKeepsEachCensusOnItsDisk(t *testing.T) {
	w, disk := newLoneChain(t), vfs.NewMem()
	relay, _ := w.start(0, vfs.NewMem())
	w.start(1, vfs.NewMem())
	w.start(theBuilder, disk)
	for _, spare := range []time.Duration{2 * time.Second, 10 * time.Second, 40 * time.Second} { // a busy machine may not include the first in time
		w.eventually("submit", func(ctx context.Context) error {
			it := w.Body(0).Decode()
			it.Expiry = item.TimeOf(time.Now().Add(w.Genesis.MinLifetime() + spare))
			body := fixture.Must(it.Encode())
			_, err := relay.Submit(ctx, body, w.Part(body).Proof)
			return err
		})
	}
	w.eventually("a census", func(context.Context) error {
		names, _ := disk.List(filepath.Join(w.folder(theBuilder), "chain", "censuses"))
		if !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".batch") }) {
			return fmt.Errorf("the folder has %v", names)
		}
		return nil
	})
}

func TestABuilderDoesWithoutAFolderOfCensusesThatItCannotOpen(t *testing.T) {
	w := newLoneChain(t)
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.Contains(op.Path, "censuses") {
			return errors.New("input/output error")
		}
		return nil
	}))
	w.start(0, vfs.NewMem())
	w.start(1, vfs.NewMem())
	builder, _ := w.start(theBuilder, disk)
	w.eventually("a final batch", func(ctx context.Context) error {
		_, err := builder.BatchFile(ctx, 1)
		return err
	})
}
