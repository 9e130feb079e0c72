package validator

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/set"
)

// slowFile is some or all of a file that takes a minute to read.
type slowFile struct {
	backbone.File
	whole int
}

func (f slowFile) Read(p []byte) (int, error) {
	time.Sleep(time.Second / 2)
	return f.File.Read(p[:min(len(p), f.whole/120)])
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
	r.sends(1, func(f backbone.File) backbone.File { return slowFile{f, len(file)} })
	return r, ledger, file
}

// sends has another builder send the chain's batches in some way.
func (r *ruin) sends(builder int, way func(backbone.File) backbone.File) {
	r.other(builder).HandleFiles(batchService, func(_ int, request []byte) (backbone.File, error) {
		head, offset, err := parseBatchRequest(request)
		return way(backbone.InMemory(fixture.Must(r.chain[head.Height].Batch.MarshalBinary())[offset:])), err
	})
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
			r.sends(builder, func(f backbone.File) backbone.File { return sharedFile{slowFile{f, len(file)}, line} })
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

func (f brokenFile) Read(p []byte) (int, error) {
	time.Sleep(time.Second)
	n, _ := f.File.Read(p)
	return n, io.ErrUnexpectedEOF
}

// The only honest builder that has the batch breaks off twice, beside a liar that sends for an hour.
func TestALiarCannotKeepABuilderThatBreaksOffFromBeingAsked(t *testing.T) {
	for name, othersLack := range map[string]bool{"the chain waits": false, "the batch would be skipped": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRuin()
				r.has(1, r.chain[1])
				var calls atomic.Int32
				r.sends(1, func(f backbone.File) backbone.File {
					if calls.Add(1) <= 2 {
						return brokenFile{f}
					}
					return f
				})
				if !othersLack {
					r.silence(5)
				}
				liar := r.v.suppliers.line.take(2, r.chain[1].Head.Append(nil))
				liar.arrived(1<<20, 1<<20+1)
				r.wantApplied(t, 1, holdOut)
			})
		})
	}
}

// wantApplied runs the keeper for a while, in which it must reach a height and skip nothing.
func (r *ruin) wantApplied(t *testing.T, height uint64, within time.Duration) {
	t.Helper()
	if err := r.v.Finalize(r.notice(r.chain[height])); err != nil {
		t.Fatal(err)
	}
	defer r.run(t)()
	time.Sleep(within)
	r.v.mu.Lock()
	defer r.v.mu.Unlock()
	if r.v.applied != height || r.v.losses.skipped.height != 0 {
		t.Errorf("after %v it has applied %d batches, and skipped %d: %v", within, r.v.applied, r.v.losses.skipped.height, r.v.keeper.stuck)
	}
}

// A teasingFile is zeros that are always about to end.
type teasingFile struct {
	backbone.File
	sent *int64
}

func (f teasingFile) Read(p []byte) (int, error) {
	n := min(int64(len(p)), f.Size()-1000-*f.sent)
	if n <= 0 {
		time.Sleep(time.Second)
		n = 1
	}
	*f.sent += n
	return int(n), nil
}

func TestALiarThatSeemsTheQuickerHoldsASlowBatchUpOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, _ := slowlySupplied()
		r.other(2).HandleFiles(batchService, func(int, []byte) (backbone.File, error) {
			return teasingFile{backbone.InMemory(make([]byte, 1<<20)), new(int64)}, nil
		})
		r.silence(5)
		r.wantApplied(t, 1, 3*time.Minute)
	})
}

func TestABatchComesFromABuilderThatTakesNoOffset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.has(1, r.chain[1])
		var calls atomic.Int32
		r.other(1).HandleFiles(batchService, func(_ int, request []byte) (backbone.File, error) {
			file := backbone.InMemory(fixture.Must(r.chain[1].Batch.MarshalBinary()))
			if calls.Add(1) == 1 {
				return brokenFile{file}, nil
			}
			_, err := chain.ParseHead(request)
			return file, err
		})
		r.wantApplied(t, 1, holdOut)
	})
}

func TestABatchComesThoughEveryCallBreaksOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, _ := slowlySupplied()
		r.sends(1, func(f backbone.File) backbone.File { return brokenFile{f} })
		r.silence(4)
		r.silence(5)
		r.wantApplied(t, 1, 3*time.Minute)
	})
}

func TestABuilderSendsABatchFromAnyOffsetWithinIt(t *testing.T) {
	r := newRuin()
	r.store(t, r.chain[1])
	file := fixture.Must(r.chain[1].Batch.MarshalBinary())
	from := func(offset int) (backbone.File, error) {
		return r.v.answerBatch(1, binary.BigEndian.AppendUint32(r.chain[1].Head.Append(nil), uint32(offset)))
	}
	for _, offset := range []int{0, 1, len(file) - 1} {
		rest := fixture.Must(from(offset))
		if got := fixture.Must(io.ReadAll(rest)); !bytes.Equal(got, file[offset:]) || rest.Size() != int64(len(got)) || rest.Close() != nil {
			t.Errorf("from byte %d of %d it sends %d", offset, len(file), len(got))
		}
	}
	if _, err := from(len(file)); err == nil {
		t.Error("it answers for an offset beyond the file, as if it lacked the batch")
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
		r, _, _ := slowlySupplied()
		r.sends(1, func(f backbone.File) backbone.File { return unevenFile{f, time.Now()} })
		r.silence(4)
		r.silence(5)
		r.wantApplied(t, 1, 2*holdOut)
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
			r.sends(builder, func(f backbone.File) backbone.File { return thinFile{f, line} })
		}
		r.silence(5)
		if err := r.v.Finalize(r.notice(r.chain[len(files)])); err != nil {
			t.Fatal(err)
		}
		defer r.run(t)()
		time.Sleep(needed + set.DefaultCadence.Of(20))
		if len(r.v.Batches.Heights()) < len(files) {
			t.Errorf("the line could carry them in %v, and 20 ticks after that it has %v", needed, r.v.Batches.Heights())
		}
	})
}

// A crowdedConn has no whole record to read while over four share the line.
type crowdedConn struct {
	net.Conn
	open *atomic.Int32
}

func (c crowdedConn) Write(p []byte) (int, error) {
	for time.Sleep(2 * time.Second); c.open.Load() > 4; {
		time.Sleep(time.Second)
	}
	return c.Conn.Write(p)
}

func TestBatchesComeThoughManyCallsAtOnceStallEachOther(t *testing.T) {
	for _, service := range []string{batchService, noticeService} {
		synctest.Test(t, func(t *testing.T) {
			r, open := newRuin(), new(atomic.Int32)
			r.v.Relays = nil
			for builder := 1; builder <= 2; builder++ {
				r.has(builder, r.chain[1:]...)
				serve := r.services[2+builder][service]
				r.services[2+builder][service] = func(from int, c net.Conn) {
					open.Add(1)
					defer open.Add(-1)
					serve(from, crowdedConn{c, open})
				}
			}
			r.silence(5)
			r.wantApplied(t, tipHeight, 2*holdOut)
		})
	}
}
