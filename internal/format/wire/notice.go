package wire

import (
	"bytes"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
)

// NoticePull asks for the notice of one height, and gets exactly one Notice.
type NoticePull struct {
	Height uint64
	// Standing is a relay's, for a builder: the answer is to wait until the builder may show the notice, or until the next pull.
	Standing bool
}

// Notice holds a chain.Notice, or nothing if the sender does not have it.
type Notice struct{ Encoded []byte }

// News is the part of a Beat by which batches become witnessed. It goes between a relay and a builder, or two builders, as soon as it could hasten that.
type News struct {
	Witnessed Mark
	Pledges   []Pledge
}

// Inquiry is a question for the builders, and gets exactly one Verdict.
type Inquiry struct {
	About Topic

	// For the census in which Expiry falls, and for evidence.
	Expiry item.Time
	IDs    []item.ID // at most chain.MaxInquiry
	Anchor uint64    // the lowest height from which the asker knows the chain's hashes
	Extra  bool      // the asker has another under way, and this one is to give way to all that are not

	// For heads, from Anchor down to just above this height.
	Floor uint64

	// For fates, of up to chain.MaxQuestions items. With none, the asker learns the chain's height, what is witnessed, and the time.
	Questions []chain.Question
	// The Denials are tagged for these.
	Asker genesis.Node
	Nonce uint64
}

// A Topic is what an Inquiry asks for. One builder answers the first three with proofs, and every builder the last with its word.
type Topic uint8

// The topics.
const (
	Census Topic = iota
	Evidence
	Heads
	Fates
	topics
)

// ForFates reports whether it goes by a link's line for those.
func (m *Inquiry) ForFates() bool { return m.About == Fates }

// Verdict holds a chain.Verdict, or findings for evidence, or Denials for fates, or nothing if the sender cannot answer.
type Verdict struct {
	ForFates bool // it answers such an inquiry, which may overtake others
	Encoded  []byte
	Trail    []byte // a chain.Trail from the anchor towards its lowest head, if that is below
	Denials  []Denial
}

// A Denial is one builder's word of the fate of each item that was asked about.
type Denial struct {
	Builder genesis.Node
	chain.Scope
	Fates []chain.Fate
	// Witnessed and Lacks stand for its pledge, at a relay that no builder brings those to.
	Witnessed Mark
	Lacks     uint64
	// Time is the builder's, if the inquiry has no question and a quorum of the builders have agreed with it; or else 0.
	Time item.Time
	Tag  Tag
}

// AmendmentPull asks for one of the roster's amendments, and gets exactly one Amendment.
type AmendmentPull struct{ Number uint32 }

// Amendment holds the certificate of the block that made it, or nothing if the sender does not have it.
type Amendment struct{ Certificate []byte }

// Kind implements Message.
func (*AmendmentPull) Kind() Kind { return KindAmendmentPull }

// Kind implements Message.
func (*Amendment) Kind() Kind { return KindAmendment }

// Kind implements Message.
func (*NoticePull) Kind() Kind { return KindNoticePull }

// Kind implements Message.
func (*Notice) Kind() Kind { return KindNotice }

// Kind implements Message.
func (*News) Kind() Kind { return KindNews }

// Kind implements Message.
func (*Inquiry) Kind() Kind { return KindInquiry }

// Kind implements Message.
func (*Verdict) Kind() Kind { return KindVerdict }

func (m *News) encode(w *codec.Writer) {
	m.Witnessed.encode(w)
	w.Count(len(m.Pledges))
	for i := range m.Pledges {
		m.Pledges[i].encode(w)
	}
}

func (m *Inquiry) encode(w *codec.Writer) {
	switch w.Count(int(m.About)); m.About {
	case Census:
		w.Bool(m.Extra)
		w.Int(int64(m.Expiry))
		fallthrough
	case Evidence:
		w.Uint(m.Anchor)
		w.Count(len(m.IDs))
		for _, id := range m.IDs {
			w.Bytes(id[:])
		}
	case Heads:
		w.Uint(m.Anchor)
		w.Uint(m.Floor)
	case Fates:
		w.Count(m.Asker)
		w.Uint(m.Nonce)
		w.Count(len(m.Questions))
		for _, q := range m.Questions {
			w.Bytes(q.ID[:])
			w.Int(int64(q.Expiry))
		}
	}
}

func (d *Decoder) inquiry(r *codec.Reader) *Inquiry {
	m := &Inquiry{About: Topic(r.Index("topic", int(topics)))}
	switch m.About {
	case Census:
		m.Extra, m.Expiry = r.Bool(), item.Time(r.Int())
		fallthrough
	case Evidence:
		m.Anchor = r.Uint()
		for range r.Count("items", chain.MaxInquiry, len(item.ID{})) {
			m.IDs = append(m.IDs, r.Hash())
		}
	case Heads:
		if m.Anchor, m.Floor = r.Uint(), r.Uint(); m.Floor == 0 {
			r.Failf("an inquiry for heads has no floor")
		}
	case Fates:
		m.Asker, m.Nonce = r.Index("node", d.nodes), r.Uint()
		for range r.Count("questions", chain.MaxQuestions, len(item.ID{})) {
			m.Questions = append(m.Questions, chain.Question{ID: r.Hash(), Expiry: item.Time(r.Int())})
		}
	}
	return m
}

func (m *Verdict) encode(w *codec.Writer) {
	w.Bool(m.ForFates)
	writeOpaque(w, m.Encoded)
	writeOpaque(w, m.Trail)
	w.Count(len(m.Denials))
	var first []chain.Fate
	for _, d := range m.Denials {
		w.Count(d.Builder)
		w.Uint(d.Through)
		w.Bool(d.Current)
		w.Bool(d.Whole)
		writeFates(w, d.Fates, first)
		first = m.Denials[0].Fates
		d.Witnessed.encode(w)
		w.Uint(d.Lacks)
		w.Uint(uint64(d.Time))
		w.Bytes(d.Tag[:])
	}
}

func (d *Decoder) verdict(r *codec.Reader) *Verdict {
	const minDenialBytes = 7 + len(Denial{}.Tag)
	m := &Verdict{ForFates: r.Bool(), Encoded: d.opaque(r), Trail: d.opaque(r)}
	var first []chain.Fate
	for range r.Count("denials", d.builders, minDenialBytes) {
		denial := Denial{Builder: r.Index("node", d.nodes), Scope: chain.Scope{Through: r.Uint(), Current: r.Bool(), Whole: r.Bool()}}
		denial.Fates, denial.Witnessed, denial.Lacks = readFates(r, first), readMark(r), r.Uint()
		denial.Time = item.Time(r.Uint())
		r.Fill(denial.Tag[:])
		m.Denials = append(m.Denials, denial)
		first = m.Denials[0].Fates
	}
	return m
}

// asFirst stands for a fate that is the same as in a verdict's first denial. Honest builders nearly always agree, and one that does so in all costs a byte.
const asFirst = int(chain.Outcomes)

func writeFates(w *codec.Writer, fates, first []chain.Fate) {
	same := slices.Equal(fates, first)
	if w.Bool(same); same {
		return
	}
	w.Count(len(fates))
	for i, f := range fates {
		if i < len(first) && f == first[i] {
			w.Count(asFirst)
			continue
		}
		w.Count(int(f.Outcome))
		w.Int(int64(f.Expiry))
		w.Uint(f.Height)
	}
}

func readFates(r *codec.Reader, first []chain.Fate) (fates []chain.Fate) {
	if r.Bool() {
		return first
	}
	for i := range r.Count("fates", chain.MaxQuestions, 1) {
		outcome := r.Index("outcome", asFirst+1)
		if outcome == asFirst && i < len(first) {
			fates = append(fates, first[i])
			continue
		}
		fates = append(fates, chain.Fate{Outcome: chain.Outcome(outcome), Expiry: item.Time(r.Int()), Height: r.Uint()})
		if outcome == asFirst || i < len(first) && fates[i] == first[i] {
			r.Failf("a fate repeats the first denial's in full, or stands for one that it lacks")
		}
	}
	if slices.Equal(fates, first) {
		r.Failf("a denial repeats the first one's fates")
	}
	return fates
}

// writeOpaque writes bytes that only package chain reads: checking them takes
// milliseconds, so a node does it only for what it has asked for.
func writeOpaque(w *codec.Writer, encoded []byte) {
	w.Count(len(encoded))
	w.Bytes(encoded)
}

func (d *Decoder) opaque(r *codec.Reader) []byte {
	return bytes.Clone(r.Bytes(r.Count("bytes from the chain", d.noticeBytes, 1)))
}
