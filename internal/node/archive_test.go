package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// eachBatch has a liar take the requests for batches' files, if it likes.
func (l *liar) eachBatch(take func(w http.ResponseWriter, r *http.Request, height uint64) bool) {
	isBatch := regexp.MustCompile(`^/v1/batches/\d+$`).MatchString
	l.lie.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		height, _ := strconv.ParseUint(path.Base(r.URL.Path), 10, 64)
		return isBatch(r.URL.Path) && take(w, r, height)
	}))
}

// prunedUpTo returns an upstream that says so.
func (f *followed) prunedUpTo(last uint64) *liar {
	l := newLiar(f.t, f.builder)
	l.eachBatch(func(w http.ResponseWriter, r *http.Request, height uint64) bool {
		if height <= last {
			problem(404, "not_found")(w, r)
		}
		return height <= last
	})
	return l
}

func (f *followed) archived(folder string, height uint64) string {
	return filepath.Join(f.folder(followersFolder), folder, fmt.Sprintf("%020d.batch", height))
}

// lastCopies leaves a follower's folder with batches that its upstream has since pruned.
func (f *followed) lastCopies() Upstreams {
	follower, stop := f.startFollower(vfs.Default, from(f.builder))
	f.awaitFile(follower, f.height+2)
	f.awaitSynced(follower)
	stop()
	return from(f.prunedUpTo(f.finalHead(f.builder).Height).Node)
}

func (f *followed) awaitMissing(follower *client.Node) {
	f.t.Helper()
	f.awaitStatus("word of the damage", follower, func(s client.Status) bool { return s.Damage > 0 && s.Chain.Missing > 0 })
	if follower.Synced(f.t.Context()) == nil {
		f.t.Error("it passes /syncz")
	}
}

func TestAFollowerKeepsItsBatchesThroughAStartWithoutTheirCertificates(t *testing.T) {
	f := newFollowed(t)
	upstream, certificates := f.lastCopies(), filepath.Dir(f.archived("certificates", 1))
	fixture.Must(0, os.Rename(certificates, certificates+".away"))
	follower, stop := f.startFollower(vfs.Default, upstream)
	f.awaitFile(follower, f.finalHead(f.builder).Height+1)
	f.awaitMissing(follower)
	stop()
	for _, file := range fixture.Must(filepath.Glob(certificates + ".away/*.batch")) {
		fixture.Must(0, os.Rename(file, filepath.Join(certificates, filepath.Base(file))))
	}
	follower, _ = f.startFollower(vfs.Default, upstream)
	f.awaitSynced(follower)
	f.agree(follower, f.builder, f.body)
}

func TestAFollowerDoesNotStartOnADiskThatReadsNoCertificate(t *testing.T) {
	f := newFollowed(t)
	upstream := f.lastCopies()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	opts := Options{Genesis: f.Genesis, Dir: f.folder(followersFolder), Seams: Seams{FS: errorfs.Wrap(vfs.Default, unreadable("certificates")), APIListener: fixture.Must(virtual.Listen())}}
	defer opts.APIListener.Close()
	if err := RunFollower(ctx, opts, upstream); !errors.Is(err, syscall.EIO) || failure(os.Stat(f.archived("", f.height))) != nil {
		t.Errorf("it has deleted a batch, or hides the error: %v", err)
	}
}

func unreadable(part string) errorfs.Injector {
	return errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && strings.Contains(op.Path, part) {
			return syscall.EIO
		}
		return nil
	})
}

func TestAReadErrorThatPassesCostsAFollowerNoBatch(t *testing.T) {
	f := newFollowed(t)
	upstream, bad := f.lastCopies(), &errorfs.Toggle{Injector: unreadable(strings.TrimSuffix(f.archived("", 1), ".batch"))}
	follower, _ := f.startFollower(errorfs.Wrap(vfs.Default, bad), upstream)
	f.awaitSynced(follower)
	bad.On()
	f.awaitMissing(follower)
	bad.Off()
	f.awaitFile(follower, 1)
	f.awaitSynced(follower)
}

func TestAFollowerFindsFilesThatAreSpoiltWhileItRunsAndKeepsThemUntilItHasOthers(t *testing.T) {
	f := newFollowed(t)
	f.lastCopies()
	l := f.prunedUpTo(f.height + 2)
	follower, _ := f.startFollower(vfs.Default, from(l.Node))
	f.awaitSynced(follower)
	fixture.Must(0, errors.Join(os.Truncate(f.archived("", 1), 99), os.Remove(f.archived("", 2))))
	f.awaitMissing(follower)
	first := func() []string {
		return fixture.Must(filepath.Glob(strings.TrimSuffix(f.archived("", 1), ".batch") + "*"))
	}
	if len(first()) != 1 {
		t.Errorf("of the damaged batch it keeps %v", first())
	}
	l.repent()
	f.awaitSynced(follower)
	if !slices.Equal(first(), []string{f.archived("", 1)}) || failure(os.Stat(f.archived("", 2))) != nil {
		t.Errorf("it passes /syncz with %v, or without batch 2", first())
	}
}

func TestAFollowerMissesOldBatchesWhileAnUpstreamThatMayHaveThemIsSilent(t *testing.T) {
	f := newFollowed(t)
	f.awaitFarHeight(f.builder, f.height+140)
	away := newLiar(t, f.builder)
	away.answer("/", func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	follower, _ := f.startFollower(vfs.NewMem(), from(f.prunedUpTo(f.height).Node, away.Node))
	f.awaitFate(follower, f.body, client.StatePruned)
	f.eventually("/readyz", follower.Ready)
	if follower.Synced(t.Context()) == nil {
		t.Error("it passes /syncz")
	}
}

func TestAFollowerFetchesFirstWhatItsUpstreamIsAboutToPrune(t *testing.T) {
	if first := outrunPruning(t, func(uint64) bool { return false }); first != 1 {
		t.Errorf("its batches begin at %d", first)
	}
}

func TestOneBrokenAnswerCostsAFollowerNoBatchThatIsAboutToBePruned(t *testing.T) {
	var broken atomic.Bool
	if first := outrunPruning(t, func(height uint64) bool { return height == 1 && !broken.Swap(true) }); first != 1 {
		t.Errorf("its batches begin at %d", first)
	}
}

// The outage begins with the first request for batch 1. It lasts for six requests, about half a second, so that no clock decides.
// It spares the newest batches, which are fetched meanwhile and would use up the six.
func TestAShortOutageCostsAFollowerNoBatchThatIsAboutToBePruned(t *testing.T) {
	var asked atomic.Uint64
	first := outrunPruning(t, func(height uint64) bool {
		return (height == 1 || height < 100 && asked.Load() > 0) && asked.Add(1) <= 6
	})
	knownbug.Expect(t, 2371, first != 1, "its batches begin at %d", first)
}

// outrunPruning returns the oldest batch that a new follower gets. Its upstream breaks the answers that it is told to,
// and prunes one batch for every four that it has sent, after the first twenty.
func outrunPruning(t *testing.T, breaks func(height uint64) bool) uint64 {
	f := newFollowed(t)
	f.stopBuilder()
	f.builder, _ = f.start(theBuilder, vfs.Default, func(o *Options) { o.KeepBatches = 1000 })
	f.awaitFarHeight(f.builder, f.height+140)
	l := newLiar(t, f.builder)
	var sent atomic.Uint64
	l.eachBatch(func(w http.ResponseWriter, r *http.Request, height uint64) bool {
		if breaks(height) {
			w.Header().Set("Content-Length", "1000") // and none of them comes
			return true
		}
		if 4*height+20 < sent.Load() {
			problem(404, "not_found")(w, r)
			return true
		}
		sent.Add(1)
		wait.For(r.Context(), 20*time.Millisecond)
		return false
	})
	follower, _ := f.startFollower(vfs.NewMem(), from(l.Node))
	f.awaitSynced(follower)
	return fixture.Must(follower.Batches(t.Context(), 0, 1)).Batches[0].Height
}

func TestAFollowerThatCannotReadItsNoteOfAForkStillAnswersNothing(t *testing.T) {
	f := newFollowed(t)
	upstream := f.lastCopies()
	fixture.Must(0, os.WriteFile(filepath.Join(f.folder(followersFolder), "note"), []byte("spoilt"), 0o600))
	follower, _ := f.startFollower(vfs.Default, upstream)
	if s := f.awaitStatus("a verdict", follower, func(s client.Status) bool { return s.Ready || s.Chain.Fork != "" }); s.Ready {
		t.Error("it has forgotten the fork")
	}
}
