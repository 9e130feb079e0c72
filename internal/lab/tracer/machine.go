package tracer

import (
	"iter"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/quiet"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A machine acts as the one that it wraps does.
type machine struct {
	core.Machine
	*tracer
	logging map[uint64]record.Mark // by Seq, until the write ends
	listed  *wire.Export           // the last that was sent; its copies follow it
	export  *wire.Export           // a new one, until its proof follows
}

func (t *tracer) watch(m core.Machine) core.Machine {
	return &machine{Machine: m, tracer: t, logging: map[uint64]record.Mark{}}
}

func (m *machine) Step(now core.Now, event core.Event) []core.Effect {
	done, isOutcome := event.(*outcome)
	if isOutcome {
		event = done.event
	}
	clock := m.on()
	if clock == nil {
		return m.Machine.Step(now, event)
	}
	began, cause := clock.Now(), record.Mark(0)
	if isOutcome && done.Mark != 0 {
		if done.Taken = began; !done.Fold {
			cause = done.Mark
		}
		note(m.tracer, &m.trace.Tasks, done.Task)
	}
	m.noteEvent(event, began)
	effects := m.Machine.Step(now, event)
	ended := clock.Now()
	for i, effect := range effects {
		switch e := effect.(type) {
		case core.Task:
			effects[i] = m.timed(e, clock, began)
		case core.Spared: // its way to the builders waits for no sync
			m.stamp(record.Stamp{Point: record.Logging, Mark: record.MarkOf(e.Proof), At: began, Items: numbers(slices.All(e.Bodies))})
			m.stamp(record.Stamp{Point: record.Synced, Mark: record.MarkOf(e.Proof), At: began})
		case core.Log:
			m.logging[e.Seq] = record.MarkOf(e.Proof)
			m.stamp(record.Stamp{Point: record.Logging, Mark: m.logging[e.Seq], At: ended, Items: numbers(slices.All(e.Bodies))})
		case core.Send:
			m.noteSend(e, ended)
		case core.Covered:
			note(m.tracer, &m.trace.Listings, record.Listing{Mark: cause, At: ended, Cells: m.cells(slices.Values(e.Segments))})
		}
	}
	return effects
}

func (m *machine) noteEvent(event core.Event, at record.Time) {
	switch e := event.(type) {
	case core.Submitted:
		m.stamp(record.Stamp{Point: record.Submitted, Mark: record.MarkOf(e.Proof), At: at})
	case core.Logged:
		if mark, ok := m.logging[e.Seq]; ok && e.Err == nil {
			m.stamp(record.Stamp{Point: record.Synced, Mark: mark, At: at})
		}
		delete(m.logging, e.Seq)
	case core.Received:
		if p, ok := e.Message.(*wire.Proof); ok && m.builder {
			m.stamp(record.Stamp{Point: record.Heard, Mark: record.MarkOf(p.Proof), At: at})
		}
	}
}

func (m *machine) noteSend(e core.Send, at record.Time) {
	if !m.Plan.IsBuilder(e.Peer) {
		return
	}
	switch message := e.Message.(type) {
	case *wire.Export:
		if m.builder && message != m.listed {
			m.export, m.listed = message, message
		}
	case *wire.Proof:
		mark := record.MarkOf(message.Proof)
		m.stamp(record.Stamp{Point: record.Queued, Mark: mark, Peer: e.Peer, At: at})
		if m.export != nil {
			note(m.tracer, &m.trace.Listings, record.Listing{Export: true, Mark: mark, At: at, Cells: m.cells(m.export.Set.Segments())})
			m.export = nil
		}
	}
}

func (t *tracer) cells(segments iter.Seq[*set.Segment]) (cells []record.Cell) {
	for s := range segments {
		cells = append(cells, t.cell(s))
	}
	return cells
}

func (t *tracer) cell(s *set.Segment) record.Cell {
	name := s.Name()
	return record.CellOf(t.genesis.RelayAt(genesis.SeatOf(name)), name.Tick)
}

// numbers reads the items' numbers in the plan, which the lab's clients use as their nonces.
func numbers(bodies iter.Seq2[int, item.Body]) (numbers []int32) {
	for _, body := range bodies {
		numbers = append(numbers, int32(body.Nonce()))
	}
	return numbers
}

// An outcome is a task's event on its way to the loop, with the task's times. Its Mark is 0 if the task is none that hops follows.
type outcome struct {
	record.Task
	event core.Event
}

// Unwrap implements core.Wrapper.
func (o *outcome) Unwrap() core.Event { return o.event }

// Wasted implements core.Check.
func (o *outcome) Wasted() bool {
	check, ok := o.event.(core.Check)
	return ok && check.Wasted()
}

func (t *tracer) timed(task core.Task, clock *record.Clock, asked record.Time) core.Task {
	return core.Task{Lane: task.Lane, Run: func(system proof.System) core.Event {
		o := &outcome{Task: record.Task{Asked: asked, Began: clock.Now()}}
		p := &prover{System: system, tracer: t, task: &o.Task}
		o.CPU = length(quiet.CPUTime(func() { o.event = task.Run(p) }))
		if o.Ended = clock.Now(); !p.used && o.Ended-o.Began >= record.At(long) {
			note(t, &t.trace.Spans, record.Span{Kind: record.LongTask + core.Kind(o.event), From: o.Began, Until: o.Ended, CPU: o.CPU})
		}
		return o
	}}
}

// A prover notes which proof one task checked or made.
type prover struct {
	proof.System
	*tracer
	task *record.Task
	used bool
}

func (p *prover) VerifyItem(id item.ID, pr proof.Proof) error {
	return p.VerifyBundle([]item.ID{id}, pr)
}

func (p *prover) VerifyBundle(ids []item.ID, pr proof.Proof) error {
	p.used, p.task.Mark = true, record.MarkOf(pr)
	return proof.VerifyItems(p.System, ids, pr)
}

func (p *prover) Verify(s set.Statement, pr proof.Proof) error {
	if p.used = true; p.builder {
		p.task.Mark = record.MarkOf(pr)
	}
	return p.System.Verify(s, pr)
}

func (p *prover) Bundle(parts []proof.Part) (proof.Part, error) {
	p.used = true
	return p.System.Bundle(parts)
}

func (p *prover) Fold(f proof.Fold) (proof.Proof, error) {
	made, err := p.System.Fold(f)
	p.used, p.task.Mark, p.task.Fold = true, record.MarkOf(made), true
	if f.Own != nil {
		p.task.Own, p.task.Items = p.cell(f.Own.Segment), numbers(f.Own.Segment.Items())
	}
	if p.builder {
		for _, in := range f.Inputs {
			p.task.Inputs = append(p.task.Inputs, record.MarkOf(in.Proof))
		}
	}
	return made, err
}
