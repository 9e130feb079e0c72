package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// Each column is a run of varints: how far a value is from a prediction of it.
const (
	colLength = iota
	colSeq
	colTry
	colSent
	colAnswered
	colWaited
	colOutcome
	colCode
	colStorySeq
	colAsked
	colState
	colHeight
	colMoment
	colRun
	colRank
	colBatchItem
	colLinkEnd
	colLinkTime
	colProof
	colSetTime
	colSetBytes
	colEvent
	colSample   // and one more for each further field of a sample
	columnCount = colSample + sampleFields

	sampleFields = 21
)

var errDamaged = errors.New("a column is damaged, or names a send that the scenario does not have")

// columns either writes a record's bulk or reads it back. One walk over the record
// does both, so the two directions cannot drift apart.
type columns struct {
	reading bool
	data    [columnCount][]byte
	err     error
}

type integer interface {
	~int | ~int16 | ~int32 | ~int64 | ~uint8 | ~uint64
}

// code writes *v as its distance from a prediction, or reads it back.
func code[T integer](c *columns, column int, v *T, predicted T) {
	if !c.reading {
		c.data[column] = binary.AppendVarint(c.data[column], int64(*v)-int64(predicted))
		return
	}
	distance, n := binary.Varint(c.data[column])
	if c.check(n > 0) {
		*v, c.data[column] = T(int64(predicted)+distance), c.data[column][n:]
	}
}

func (c *columns) check(ok bool) bool {
	if !ok {
		c.err = errDamaged
	}
	return c.err == nil
}

// each codes a list's length, and then each element beside the one before it. Every
// element takes at least a byte of the column first, which bounds what is allocated.
func each[T any](c *columns, first int, list *[]T, visit func(v, previous *T)) {
	n := len(*list)
	code(c, colLength, &n, 0)
	if c.reading && c.check(n >= 0 && n <= len(c.data[first])) && n > 0 {
		*list = make([]T, n)
	}
	previous := new(T)
	for i := 0; i < len(*list) && c.err == nil; i++ {
		visit(&(*list)[i], previous)
		previous = &(*list)[i]
	}
}

// layout is what the plan lets the columns predict.
type layout struct {
	source  []byte  // of the scenario
	planned []Time  // by send
	byRelay []int32 // item numbers by relay, then time: a segment's items are neighbours
}

// follow makes l the layout of a scenario, unless it is already.
func (l *layout) follow(source []byte) error {
	if l.source != nil && bytes.Equal(l.source, source) {
		return nil
	}
	plan, err := scenario.Parse(source)
	if err != nil {
		return fmt.Errorf("the record's scenario: %w", err)
	}
	*l = layout{source: source}
	items := make([][]int32, plan.Network.Relays)
	for s := range plan.Sends() {
		l.planned = append(l.planned, At(s.At))
		if !s.Duplicate {
			items[s.Relay] = append(items[s.Relay], s.Item)
		}
	}
	l.byRelay = slices.Concat(items...)
	return nil
}

// sortedCopy orders r's lists so that neighbours predict each other.
func sortedCopy(r *Record) *Record {
	s := *r
	s.Answers = sortedBy(r.Answers, func(a Answer) (int, int) { return int(a.Seq), int(a.Try) })
	s.Stories = sortedBy(r.Stories, func(s Story) (int, int) { return int(s.Seq), int(s.Asked) })
	s.Links = sortedBy(r.Links, func(l Link) (int, int) { return l.Node, int(l.Up) })
	s.Samples = sortedBy(r.Samples, func(s Sample) (int, int) { return s.Node, s.Second })
	s.Batches = slices.Clone(r.Batches)
	for i := range s.Batches {
		s.Batches[i].Items = slices.Sorted(slices.Values(s.Batches[i].Items))
	}
	return &s
}

func sortedBy[T any](list []T, key func(T) (int, int)) []T {
	return slices.SortedStableFunc(slices.Values(list), func(a, b T) int {
		a1, a2 := key(a)
		b1, b2 := key(b)
		return cmp.Or(cmp.Compare(a1, b1), cmp.Compare(a2, b2))
	})
}

// withoutColumns returns r less all that columns.record covers.
func withoutColumns(r *Record) *Record {
	rest := *r
	rest.Answers, rest.Stories, rest.Links, rest.Samples, rest.Coverage, rest.Batches = nil, nil, nil, nil, nil, nil
	for _, c := range r.Coverage {
		rest.Coverage = append(rest.Coverage, &Coverage{Builder: c.Builder, Started: c.Started})
	}
	for _, b := range r.Batches {
		b.Items = nil
		rest.Batches = append(rest.Batches, b)
	}
	return &rest
}

func (c *columns) record(r *Record, l *layout) {
	each(c, colSeq, &r.Answers, func(a, previous *Answer) { c.answer(a, previous, l) })
	each(c, colStorySeq, &r.Stories, c.story)
	each(c, colLinkEnd, &r.Links, c.link)
	each(c, colSample, &r.Samples, c.sample)
	for _, coverage := range r.Coverage {
		c.coverage(coverage, l)
	}
	for i := range r.Batches {
		each(c, colBatchItem, &r.Batches[i].Items, func(item, previous *int32) { code(c, colBatchItem, item, *previous) })
	}
}

func (c *columns) answer(a, previous *Answer, l *layout) {
	code(c, colSeq, &a.Seq, previous.Seq)
	if !c.check(a.Seq >= 0 && int(a.Seq) < len(l.planned)) {
		return
	}
	if code(c, colTry, &a.Try, 0); a.Try != 0 {
		code(c, colTry, &a.Relay, 0)
	}
	code(c, colSent, &a.Sent, l.planned[a.Seq])
	code(c, colAnswered, &a.Answered, a.Sent)
	waited := Time(-1)
	if a.Taken {
		waited = a.Waited
	}
	if code(c, colWaited, &waited, 0); waited >= 0 {
		a.Taken, a.Waited = true, waited
	}
	code(c, colOutcome, &a.Outcome, 0)
	c.check(a.Outcome <= Failed)
	c.text(colCode, &a.Code)
}

func (c *columns) text(column int, s *string) {
	text := []byte(*s)
	each(c, column, &text, func(b, _ *byte) { code(c, column, b, 'a') })
	*s = string(text)
}

func (c *columns) story(s, previous *Story) {
	code(c, colStorySeq, &s.Seq, previous.Seq)
	code(c, colTry, &s.Try, 0)
	code(c, colAsked, &s.Asked, previous.Asked)
	code(c, colHeight, &s.Height, previous.Height)
	code(c, colState, &s.State, 0)
	for _, flag := range []*bool{&s.Final, &s.Replicated, &s.Unsure} {
		bit := 0
		if *flag {
			bit = 1
		}
		code(c, colState, &bit, 0)
		*flag = bit == 1
	}
}

func (c *columns) link(l, previous *Link) {
	code(c, colLinkEnd, &l.Node, previous.Node)
	code(c, colLinkEnd, &l.Peer, 0)
	code(c, colLinkTime, &l.Up, previous.Up)
	code(c, colLinkTime, &l.Down, previous.Down)
	code(c, colLength, &l.ItemProofs, 0)
	each(c, colProof, &l.Proofs, func(t, previous *Time) { code(c, colProof, t, *previous+usualTick) })
	for i := range l.Sets {
		code(c, colSetTime, &l.Sets[i].At, 0)
		code(c, colSetBytes, &l.Sets[i].Bytes, previous.Sets[i].Bytes)
	}
}

func (c *columns) sample(s, previous *Sample) {
	code(c, colSample, &s.Node, previous.Node)
	code(c, colSample+1, &s.Second, previous.Second)
	predicted := previous.amounts()
	for i, amount := range s.amounts() {
		code(c, colSample+2+i, amount, *predicted[i])
	}
	c.text(colEvent, &s.Loop.Event)
}

func (s *Sample) amounts() [sampleFields - 2]*int64 {
	return [...]*int64{
		&s.In, &s.Out, &s.InHostile, &s.Uploads, &s.Injected, &s.CPUMs, &s.ProverMs, &s.ChecksMs, &s.ProverUsedMs, &s.ProverOwedMs, &s.RSSKB, &s.Pending,
		&s.Loop.CPU, &s.Loop.Busy, &s.Loop.Longest, &s.Chain.In, &s.Chain.Out, &s.Chain.Pieces, &s.Chain.Decided,
	}
}

// run is a stretch of layout.byRelay that was covered at one moment: a segment, as a rule.
type run struct{ length, rank int }

// coverage codes about a byte for each segment. A builder covers many segments at
// each of few moments, so a moment's rank among them is shorter than its time.
func (c *columns) coverage(cov *Coverage, l *layout) {
	var moments []Time
	var runs []run
	if !c.reading {
		moments, runs = toRuns(cov, l)
	}
	each(c, colMoment, &moments, func(t, previous *Time) { code(c, colMoment, t, *previous) })
	// A relay's next segment is usually covered a tick later, and one that was never
	// covered, whose rank is 0, says nothing about the next.
	predicted := 0
	each(c, colRun, &runs, func(r, _ *run) {
		if r.rank == 0 {
			r.length = -r.length
		}
		code(c, colRun, &r.length, 0)
		if r.length < 0 {
			r.length = -r.length
			return
		}
		code(c, colRank, &r.rank, predicted)
		if c.check(r.rank > 0 && r.rank <= len(moments)) {
			predicted, _ = slices.BinarySearch(moments, moments[r.rank-1]+usualTick)
		}
	})
	if c.reading && c.err == nil {
		c.fromRuns(cov, l, moments, runs)
	}
}

func toRuns(cov *Coverage, l *layout) (moments []Time, runs []run) {
	moments = slices.Compact(slices.Sorted(slices.Values(cov.Times)))
	moments = slices.DeleteFunc(moments, func(t Time) bool { return t == Never })
	for _, item := range l.byRelay {
		rank := 0
		if at, found := slices.BinarySearch(moments, cov.Time(item)); found {
			rank = at + 1
		}
		if len(runs) == 0 || runs[len(runs)-1].rank != rank {
			runs = append(runs, run{rank: rank})
		}
		runs[len(runs)-1].length++
	}
	return moments, runs
}

func (c *columns) fromRuns(cov *Coverage, l *layout, moments []Time, runs []run) {
	items := l.byRelay
	cov.Times = slices.Repeat([]Time{Never}, len(items))
	for _, r := range runs {
		if !c.check(r.length >= 0 && r.length <= len(items)) {
			return
		}
		if r.rank > 0 {
			for _, item := range items[:r.length] {
				cov.Times[item] = moments[r.rank-1]
			}
		}
		items = items[r.length:]
	}
}
