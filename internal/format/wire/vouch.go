package wire

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/set"
)

// A Tag authenticates one message between a relay and a builder. Only those two can make or check it.
//
// A forger learns whether a guess was right only by sending it, so a quantum computer is no help.
// A billion guesses a second for a century succeed with a chance of 2^-66.
type Tag [16]byte

// A Voucher is a builder's word to a relay that it has synced that relay's segment of some row. Its tag covers the segment's digest, and the check.
type Voucher struct {
	Builder, Relay genesis.Node
	Row            set.Tick
	Check          chain.Check // whether the segment's items are new
	Tag            Tag
}

// MaxVouchers bounds those in one message, to about 100 KB, or twice that if builders lie.
const MaxVouchers = 4096

// Vouchers go from their maker to other builders, from a builder to its feeds, and from a feed to its peers.
type Vouchers struct{ List []Voucher }

// Unvouched names a segment whose relay asks for its vouchers again.
type Unvouched struct {
	Relay genesis.Node
	Row   set.Tick
	// Earlier has bit i set if the segment of i+1 rows before is asked about too. One voucher then answers for that whole run.
	Earlier uint8
}

// RunRows is how many rows before its own an Unvouched can name.
const RunRows = 8

// Rows yields the rows that are asked about, from the youngest.
func (u Unvouched) Rows(yield func(set.Tick) bool) {
	for row, bits := u.Row, uint(u.Earlier)<<1|1; bits != 0; row, bits = row-1, bits>>1 {
		if bits&1 != 0 && !yield(row) {
			return
		}
	}
}

// MaxUnvouched bounds those in a Beat, and so what a builder answers for another in a tick. It is two for each of its places.
func MaxUnvouched(g *genesis.Genesis) int { return 2 * MaxListed(g) }

// Kind implements Message.
func (*Vouchers) Kind() Kind { return KindVouchers }

// Nearly every check is the same as the last voucher's, and then costs no byte: a bit beside the builder says that one follows.
func (m *Vouchers) encode(w *codec.Writer) {
	w.Count(len(m.List))
	var last set.Tick
	var check chain.Check
	for i := range m.List {
		v := &m.List[i]
		if v.Check == check {
			w.Count(2 * v.Builder)
		} else {
			check = v.Check
			w.Count(2*v.Builder + 1)
			w.Count(int(check.Depth))
			w.Uint(check.Height)
			w.Uint(check.Repeats)
		}
		w.Count(v.Relay)
		w.Tick(v.Row, &last)
		w.Bytes(v.Tag[:])
	}
}

func (d *Decoder) vouchers(r *codec.Reader) *Vouchers {
	m := &Vouchers{make([]Voucher, r.Count("vouchers", MaxVouchers, 3+len(Tag{})))}
	var last set.Tick
	var check chain.Check
	for i := range m.List {
		maker := r.Index("twice a node", 2*d.nodes)
		if before := check; maker%2 == 1 {
			if check = (chain.Check{Depth: chain.Depth(r.Index("depth", int(chain.Depths))), Height: r.Uint(), Repeats: r.Uint()}); check == before {
				r.Failf("a voucher repeats the last one's check")
			}
		}
		m.List[i] = Voucher{Builder: maker / 2, Relay: r.Index("node", d.nodes), Row: r.Tick(&last), Check: check}
		r.Fill(m.List[i].Tag[:])
	}
	return m
}

func (m *Beat) encodeRoutes(w *codec.Writer) {
	w.Bitmap(m.Routes)
	w.Bitmap(m.Express)
	w.Bool(m.Awaits)
	w.Count(len(m.Unvouched))
	var last set.Tick
	for _, u := range m.Unvouched {
		w.Count(u.Relay)
		w.Tick(u.Row, &last)
		w.Count(int(u.Earlier))
	}
}

func (d *Decoder) routes(r *codec.Reader, m *Beat) {
	m.Routes, m.Express, m.Awaits = r.Bitmap(d.nodes-d.builders), r.Bitmap(d.nodes-d.builders), r.Bool()
	var last set.Tick
	for range r.Count("unvouched segments", d.unvouched, 2) {
		m.Unvouched = append(m.Unvouched, Unvouched{r.Index("node", d.nodes), r.Tick(&last), uint8(r.Index("earlier rows", 1<<RunRows))})
	}
}
