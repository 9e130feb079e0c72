package wire

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// ErrMalformed means that a peer sent bytes that no honest node sends.
var ErrMalformed = errors.New("malformed message")

// Decoder reads one network's messages. It is safe for concurrent use.
type Decoder struct {
	limits      codec.SegmentLimits
	noticeBytes int // 0 if there is no chain
}

// NewDecoder returns a decoder that holds messages to the network's limits.
func NewDecoder(g *genesis.Genesis) *Decoder {
	d := &Decoder{limits: codec.SegmentLimits{Origins: len(g.Relays), Items: g.SegmentCeiling(), Bytes: MaxSegmentsBytes}}
	if g.BlockInterval() > 0 {
		d.noticeBytes = max(chain.LimitsOf(g).NoticeBytes, chain.MaxVerdictBytes)
	}
	return d
}

// MaxSize bounds a message, so that a transport can refuse one by its length.
// The largest is an offer that replaces a full grid and pushes all it may: 6 MB
// at 4,000 relays. In a small network with a chain, it is a notice.
func (d *Decoder) MaxSize() int {
	const rowHeaderBytes = 48 // tick, root and two bitmap headers
	rowBytes := rowHeaderBytes + 2*(d.limits.Origins/8+1)
	printBytes := 4 * MaxRows * d.limits.Origins
	offerBytes := 2*MaxRows*rowBytes + printBytes + MaxSegmentsBytes*3/2 // names add under half
	return max(offerBytes, d.noticeBytes+rowHeaderBytes)
}

// Decode returns the message that data encodes. It shares no memory with data.
// It hashes every item, so call it on the link's goroutine.
func (d *Decoder) Decode(data []byte) (Message, error) {
	if len(data) > d.MaxSize() {
		return nil, fmt.Errorf("%w: %d bytes, at most %d", ErrMalformed, len(data), d.MaxSize())
	}
	r := codec.NewReader(data)
	var m Message
	kind := Kind(r.Byte())
	switch kind {
	case KindBeat:
		m = decodeBeat(&r)
	case KindOffer:
		m = d.offer(&r)
	case KindProof:
		m = &Proof{Proof: r.Proof()}
	case KindPull:
		m = d.pull(&r)
	case KindSegments:
		m = &Segments{More: r.Bool(), Segments: r.PackedSegments(d.limits)}
	case KindNoticePull:
		m = &NoticePull{Height: r.Uint()}
	case KindNotice:
		m = &Notice{Encoded: d.opaque(&r)}
	case KindInquiry:
		m = decodeInquiry(&r)
	case KindVerdict:
		m = &Verdict{Encoded: d.opaque(&r)}
	default:
		r.Failf("no message is of this kind")
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %v: %w", ErrMalformed, kind, err)
	}
	return m, nil
}

func decodeBeat(r *codec.Reader) *Beat {
	return &Beat{
		Time:   item.Time(r.Int()),
		Echo:   item.Time(r.Int()),
		Held:   time.Duration(r.Int()),
		Offers: r.Uint(),
		Wanted: r.Bool(),
		Need:   decodeNeed(r),
		Spare:  r.Bool(),
		Busy:   r.Bool(),
		Height: r.Uint(),
	}
}

func decodeNeed(r *codec.Reader) Need {
	need := r.Uint()
	if need > uint64(NeedFeed) {
		r.Failf("need %d, at most %d", need, NeedFeed)
	}
	return Need(need)
}

// minRowBytes is a tick and two empty bitmaps.
const minRowBytes = 3

func (d *Decoder) offer(r *codec.Reader) *Offer {
	m := new(Offer)
	r.Fill(m.Salt[:])
	m.Cutoff = item.Time(r.Int())
	m.Rows = make([]RowChange, r.Count("rows", 2*MaxRows, minRowBytes))
	var last set.Tick
	for i := range m.Rows {
		row := &m.Rows[i]
		row.Tick = r.Tick(&last)
		if i > 0 && row.Tick <= m.Rows[i-1].Tick {
			r.Failf("row %d cannot follow row %d", row.Tick, m.Rows[i-1].Tick)
		}
		row.Root = r.Hash()
		row.Added = r.Bitmap(d.limits.Origins)
		row.Dropped = r.Bitmap(d.limits.Origins)
		row.Prints = r.Prints(row.Added.Len())
	}
	m.Pushed = r.Segments(d.limits)
	return m
}

func (d *Decoder) pull(r *codec.Reader) *Pull {
	m := &Pull{Rows: make([]RowPull, r.Count("rows", MaxRows, minRowBytes))}
	var last set.Tick
	for i := range m.Rows {
		m.Rows[i] = RowPull{Tick: r.Tick(&last), Whole: r.Bitmap(d.limits.Origins), Stubs: r.Bitmap(d.limits.Origins)}
	}
	return m
}
