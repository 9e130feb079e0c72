package validator

import (
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/set"
)

// slowFile takes a minute to read.
type slowFile struct{ backbone.File }

func (f slowFile) Read(p []byte) (int, error) {
	time.Sleep(time.Second / 2)
	return f.File.Read(p[:min(len(p), int(f.Size()/120))])
}

type zeros struct{ backbone.File }

func (zeros) Size() int64 { return 100 << 20 }

func (zeros) Read(p []byte) (int, error) {
	time.Sleep(time.Second)
	return min(len(p), usefulBytes/2), nil
}

// slowlySupplied has two blocks, and builder 1 takes a minute to send the first.
func slowlySupplied() (*ruin, *chain.Ledger, []byte) {
	r, ledger := newRuin(), new(chain.Ledger)
	var segments []*set.Segment
	for row := range 6 {
		nonces := make([]int, 1000)
		for i := range nonces {
			nonces[i] = 30_000 + 1000*row + i
		}
		segments = append(segments, r.Segment(fixture.Tick-set.Tick(row), 0, nonces...))
	}
	r.chain = r.chain[:1]
	for _, segments := range [][]*set.Segment{segments, nil} {
		d := r.draft(ledger, segments...)
		ledger.Apply(d.Head, d.Batch)
		r.chain = append(r.chain, d)
	}
	r.has(1, r.chain[1:]...)
	file := fixture.Must(r.chain[1].Batch.MarshalBinary())
	r.other(1).HandleFiles(batchService, func(int, []byte) (backbone.File, error) { return slowFile{backbone.InMemory(file)}, nil })
	return r, ledger, file
}

// A liar that is asked beside it sends for an hour.
func TestABatchThatTakesAMinuteToSendComesInTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, ledger, file := slowlySupplied()
		r.other(2).HandleFiles(batchService, func(int, []byte) (backbone.File, error) { return zeros{backbone.InMemory(nil)}, nil })
		r.store(t, r.chain[2])
		r.restart()
		r.v.ledger, r.v.applied = ledger, 2
		r.v.holes.fillFrom(1)
		defer r.run(t)()
		if time.Sleep(3 * time.Minute); !r.v.Batches.Has(1) || r.v.Missing(0) > 0 {
			t.Errorf("an honest builder has been sending its %d bytes for three minutes, and it has %v", len(file), r.v.Batches.Heights())
		}
	})
}

// The other two are down, so no quorum lacks it, and the chain can't go on without it.
func TestABatchThatTheNextBlockNeedsComesThoughItTakesAMinuteToSend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, _ := slowlySupplied()
		r.silence(4)
		r.silence(5)
		if err := r.v.Finalize(r.notice(r.chain[1])); err != nil {
			t.Fatal(err)
		}
		defer r.run(t)()
		if time.Sleep(3 * time.Minute); r.v.History().Applied != 1 {
			t.Errorf("after three minutes it is stuck: %v", r.v.Stuck())
		}
	})
}

// A sharedFile is a slowFile on a line that carries one at a time.
type sharedFile struct {
	slowFile
	line chan struct{}
}

func (f sharedFile) Read(p []byte) (int, error) {
	f.line <- struct{}{}
	defer func() { <-f.line }()
	return f.slowFile.Read(p)
}

func TestASlowBatchComesThoughTwoBuildersSendItOnOneLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, file := slowlySupplied()
		r.has(2, r.chain[1:]...)
		line := make(chan struct{}, 1)
		for builder := 1; builder <= 2; builder++ {
			r.other(builder).HandleFiles(batchService, func(int, []byte) (backbone.File, error) {
				return sharedFile{slowFile{backbone.InMemory(file)}, line}, nil
			})
		}
		r.silence(5)
		if err := r.v.Finalize(r.notice(r.chain[1])); err != nil {
			t.Fatal(err)
		}
		defer r.run(t)()
		if time.Sleep(5 * time.Minute); r.v.History().Applied == 0 {
			t.Error("one of them alone would take a minute, and after five it has not come")
		}
	})
}

// A brokenFile ends after a second, and one piece.
type brokenFile struct{ backbone.File }

func (brokenFile) Read(p []byte) (int, error) {
	time.Sleep(time.Second)
	return len(p), io.ErrUnexpectedEOF
}

// The only honest builder that has the batch breaks off twice, beside a liar that sends for an hour.
func TestALiarCannotKeepABuilderThatYieldsFromBeingAsked(t *testing.T) {
	for name, c := range map[string]struct {
		othersLack bool
		within     time.Duration
	}{"the chain waits": {false, firstYield + 2*holdOut}, "the batch would be skipped": {true, holdOut}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRuin()
				r.has(1, r.chain[1])
				file := fixture.Must(r.chain[1].Batch.MarshalBinary())
				var calls atomic.Int32
				r.other(1).HandleFiles(batchService, func(int, []byte) (backbone.File, error) {
					if calls.Add(1) <= crowdedBreaks {
						return brokenFile{backbone.InMemory(file)}, nil
					}
					return backbone.InMemory(file), nil
				})
				if !c.othersLack {
					r.silence(5)
				}
				r.v.suppliers.line.begin(t.Context(), 2).arrived(1) // the liar's answer
				if err := r.v.Finalize(r.notice(r.chain[1])); err != nil {
					t.Fatal(err)
				}
				defer r.run(t)()
				time.Sleep(c.within)
				r.v.mu.Lock()
				defer r.v.mu.Unlock()
				if r.v.applied != 1 || r.v.losses.skipped.height != 0 {
					t.Errorf("after %d calls it has applied %d batches, and skipped %d", calls.Load(), r.v.applied, r.v.losses.skipped.height)
				}
			})
		})
	}
}

// An unevenFile comes at twice the useful rate, but for a spell in every 20 s, as when a block shares the line.
type unevenFile struct {
	backbone.File
	began time.Time
}

func (f unevenFile) Read(p []byte) (int, error) {
	time.Sleep(veryLate * answerTime / 2)
	if time.Since(f.began)%(20*time.Second) > 14*time.Second {
		p = p[:1]
	}
	return f.File.Read(p)
}

func TestALongAnswerIsListenedToWhileItsMeanRateIsUseful(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.other(1).HandleFiles(batchService, func(int, []byte) (backbone.File, error) {
			return unevenFile{backbone.InMemory(make([]byte, 2<<20)), time.Now()}, nil
		})
		if _, err := r.v.call(t.Context(), 1, query{service: batchService, limit: 2 << 20}, nil, time.Hour, func() {}); err != nil {
			t.Error(err)
		}
		time.Sleep(2 * holdOut) // for the sender to notice
	})
}

const thinBytesPerS = 30_000

// A thinFile is on a line which carries a few packets at a time.
type thinFile struct {
	backbone.File
	line chan struct{}
}

func (f thinFile) Read(p []byte) (int, error) {
	f.line <- struct{}{}
	defer func() { <-f.line }()
	time.Sleep(100 * time.Millisecond)
	return f.File.Read(p[:min(len(p), thinBytesPerS/10)])
}

// The first answers are each too slow and are cut off, twice, which alone wastes over 20 ticks.
func TestManyBatchesComeInTimeThoughTwoBuildersSendThemOnOneThinLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, ledger, line := newRuin(), new(chain.Ledger), make(chan struct{}, 1)
		r.chain = r.chain[:1]
		var files [][]byte
		var needed time.Duration
		for row := range 6 {
			nonces := make([]int, 400)
			for i := range nonces {
				nonces[i] = 30_000 + 1000*row + i
			}
			d := r.draft(ledger, r.Segment(fixture.Tick-set.Tick(row), 0, nonces...))
			ledger.Apply(d.Head, d.Batch)
			r.chain, files = append(r.chain, d), append(files, fixture.Must(d.Batch.MarshalBinary()))
			needed += time.Duration(len(files[row])) * time.Second / thinBytesPerS
		}
		for builder := 1; builder <= 2; builder++ {
			r.has(builder, r.chain[1:]...)
			r.other(builder).HandleFiles(batchService, func(_ int, request []byte) (backbone.File, error) {
				return thinFile{backbone.InMemory(files[fixture.Must(chain.ParseHead(request)).Height-1]), line}, nil
			})
		}
		r.silence(5)
		if err := r.v.Finalize(r.notice(r.chain[len(files)])); err != nil {
			t.Fatal(err)
		}
		defer r.run(t)()
		time.Sleep(needed + set.DefaultCadence.Of(20))
		knownbug.Expect(t, 187, len(r.v.Batches.Heights()) < len(files), "the line could carry them in %v, and 20 ticks after that it has %v", needed, r.v.Batches.Heights())
	})
}
