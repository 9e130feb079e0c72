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
type NoticePull struct{ Height uint64 }

// Notice holds a chain.Notice, or nothing if the sender does not have it.
type Notice struct{ Encoded []byte }

// Inquiry asks whether items were included, and gets exactly one Verdict. The
// answer comes from the census in which Expiry falls. Or it is a Search of the
// batches, for items of which none expires before Expiry.
type Inquiry struct {
	Expiry item.Time
	IDs    []item.ID // at most chain.MaxInquiry
	Anchor uint64    // the lowest height from which the asker knows the chain's hashes
	Extra  bool      // the asker has another under way, and this one is to give way to all that are not
	Search bool
	// Undated is for a search with an item whose expiry the asker doesn't know: see chain.LookUpUndated.
	Undated bool
	// Hasty has the builder answer as soon as a quorum has. Liars may be among those, so the asker must also send searches without it.
	Hasty bool
	// Questions, up to chain.MaxQuestions, make it a search for fates. That has no IDs, Expiry or Anchor, and gets no evidence.
	Questions []chain.Question
	// Sift makes it a search for up to MaxSifted IDs, which goes the way of one for fates. It has no Anchor, and gets no evidence.
	Sift bool
	// Joined makes it several ordinary searches, from one builder to another: up to MaxJoined, with at most chain.MaxInquiry IDs in all.
	// Nothing else is set but Search. Its Verdict has a denial for each in turn, which is the zero value where the builder has none.
	Joined []JoinedSearch

	// A search's Denials are tagged for these.
	Asker genesis.Node
	Nonce uint64

	// Floor makes it a request for heads alone, from Anchor down to just above this height. No search has one.
	Floor uint64
}

const (
	forCensus = iota
	forSearch
	forHeads
	forFates
	forSift
	forJoined
)

// A JoinedSearch is what a denial's tag covers of an ordinary search.
type JoinedSearch struct {
	Expiry  item.Time
	IDs     []item.ID
	Undated bool
	Asker   genesis.Node
	Nonce   uint64
}

// MaxJoined bounds Inquiry.Joined.
const MaxJoined = 16

// MaxSifted is about what the busiest gateway accepts in a tick.
const MaxSifted = 8192

// ForFates reports whether it is a search for fates, or a sift.
func (m *Inquiry) ForFates() bool { return len(m.Questions) > 0 || m.Sift }

// Groups splits the IDs into those that share a bit of a Denial. Only a sift's groups have more than one.
func (m *Inquiry) Groups() [][]item.ID {
	return slices.Collect(slices.Chunk(m.IDs, max(1, (len(m.IDs)+chain.MaxInquiry-1)/chain.MaxInquiry)))
}

// Verdict holds a chain.Verdict, or chain.Findings for a search, or nothing if the sender cannot answer.
type Verdict struct {
	ForFates bool // it answers such a search, which may overtake other inquiries
	Encoded  []byte
	Trail    []byte // a chain.Trail from the anchor towards its lowest head, if that is below
	Denials  []Denial
}

// A Denial is a builder's word that some of a search's items are in no batch.
type Denial struct {
	Builder genesis.Node
	Through uint64 // its newest height
	Absent  uint64 // a bit for each of the search's Groups, from the least
	// Tentative says that it knows of no higher batch, but can't rule one out, as while it reaches no quorum.
	Tentative bool
	// Never is likewise those that are in no batch, lost ones included, and can be in no later one, if they expire after one time and by another.
	Never        uint64
	After, Until item.Time
	// Fates, unless it is empty, has one for each question or ID. A search for fates gets nothing else, and an undated one only those that are pending.
	Fates []chain.Fate
	// Witnessed and Lacks stand for its pledge, at a relay that no builder brings those to.
	Witnessed Mark
	Lacks     uint64
	Tag       Tag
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
func (*Inquiry) Kind() Kind { return KindInquiry }

// Kind implements Message.
func (*Verdict) Kind() Kind { return KindVerdict }

func (m *Inquiry) encode(w *codec.Writer) {
	w.Bool(m.Extra)
	switch {
	case len(m.Joined) > 0:
		w.Count(forJoined)
		w.Count(len(m.Joined))
		for _, search := range m.Joined {
			w.Bool(search.Undated)
			w.Count(search.Asker)
			w.Uint(search.Nonce)
			w.Int(int64(search.Expiry))
			writeIDs(w, search.IDs)
		}
		return
	case m.Sift:
		w.Count(forSift)
		w.Count(m.Asker)
		w.Uint(m.Nonce)
	case m.ForFates():
		w.Count(forFates)
		w.Count(m.Asker)
		w.Uint(m.Nonce)
		w.Count(len(m.Questions))
		for _, q := range m.Questions {
			w.Bytes(q.ID[:])
			w.Int(int64(q.Expiry))
		}
		return
	case m.Search:
		w.Count(forSearch)
		w.Bool(m.Undated)
		w.Bool(m.Hasty)
		w.Count(m.Asker)
		w.Uint(m.Nonce)
	case m.Floor > 0:
		w.Count(forHeads)
		w.Uint(m.Floor)
	default:
		w.Count(forCensus)
	}
	w.Uint(m.Anchor)
	w.Int(int64(m.Expiry))
	writeIDs(w, m.IDs)
}

func writeIDs(w *codec.Writer, ids []item.ID) {
	w.Count(len(ids))
	for _, id := range ids {
		w.Bytes(id[:])
	}
}

func readIDs(r *codec.Reader, most int) (ids []item.ID) {
	for range r.Count("items", most, len(item.ID{})) {
		ids = append(ids, r.Hash())
	}
	return ids
}

func (d *Decoder) inquiry(r *codec.Reader) *Inquiry {
	m, most := &Inquiry{Extra: r.Bool()}, chain.MaxInquiry
	switch r.Index("kind of inquiry", forJoined+1) {
	case forJoined:
		m.Search = true
		for range r.Count("searches", MaxJoined, 1) {
			search := JoinedSearch{Undated: r.Bool(), Asker: r.Index("node", d.nodes), Nonce: r.Uint(), Expiry: item.Time(r.Int()), IDs: readIDs(r, most)}
			m.Joined, most = append(m.Joined, search), most-len(search.IDs)
		}
		if len(m.Joined) < 2 {
			r.Failf("fewer than two searches are joined")
		}
		return m
	case forSift:
		m.Search, m.Sift, m.Asker, m.Nonce, most = true, true, r.Index("node", d.nodes), r.Uint(), MaxSifted
	case forFates:
		m.Search, m.Asker, m.Nonce = true, r.Index("node", d.nodes), r.Uint()
		for range r.Count("questions", chain.MaxQuestions, len(item.ID{})) {
			m.Questions = append(m.Questions, chain.Question{ID: r.Hash(), Expiry: item.Time(r.Int())})
		}
		if !m.ForFates() {
			r.Failf("a search for fates has no item")
		}
		return m
	case forSearch:
		m.Search, m.Undated, m.Hasty, m.Asker, m.Nonce = true, r.Bool(), r.Bool(), r.Index("node", d.nodes), r.Uint()
	case forHeads:
		if m.Floor = r.Uint(); m.Floor == 0 {
			r.Failf("an inquiry for heads has no floor")
		}
	}
	m.Anchor, m.Expiry = r.Uint(), item.Time(r.Int())
	m.IDs = readIDs(r, most)
	return m
}

// tentativeBit is in a denial's height.
const tentativeBit uint64 = 1 << 63

func (m *Verdict) encode(w *codec.Writer) {
	w.Bool(m.ForFates)
	writeOpaque(w, m.Encoded)
	writeOpaque(w, m.Trail)
	w.Count(len(m.Denials))
	var first []chain.Fate
	for _, d := range m.Denials {
		w.Count(d.Builder)
		if d.Tentative {
			d.Through |= tentativeBit
		}
		w.Uint(d.Through)
		w.Uint(d.Absent)
		w.Uint(d.Never)
		w.Uint(uint64(d.After))
		w.Uint(uint64(d.Until))
		writeFates(w, d.Fates, first)
		first = m.Denials[0].Fates
		d.Witnessed.encode(w)
		w.Uint(d.Lacks)
		w.Bytes(d.Tag[:])
	}
}

func (d *Decoder) verdict(r *codec.Reader) *Verdict {
	const minDenialBytes = 9 + len(Denial{}.Tag)
	m := &Verdict{ForFates: r.Bool(), Encoded: d.opaque(r), Trail: d.opaque(r)}
	var first []chain.Fate
	for range r.Count("denials", max(d.builders, MaxJoined), minDenialBytes) {
		denial := Denial{Builder: r.Index("node", d.nodes), Through: r.Uint(), Absent: r.Uint()}
		denial.Through, denial.Tentative = denial.Through&^tentativeBit, denial.Through&tentativeBit != 0
		denial.Never, denial.After, denial.Until = r.Uint(), item.Time(r.Uint()), item.Time(r.Uint())
		denial.Fates, denial.Witnessed, denial.Lacks = readFates(r, first), readMark(r), r.Uint()
		r.Fill(denial.Tag[:])
		m.Denials = append(m.Denials, denial)
		first = m.Denials[0].Fates
	}
	return m
}

// asFirst stands for a fate that is the same as in a verdict's first denial. Honest builders nearly always agree, so each further one costs a byte an item.
const asFirst = int(chain.Outcomes)

func writeFates(w *codec.Writer, fates, first []chain.Fate) {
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
