package stripe

import (
	"bytes"
	"fmt"

	"github.com/klauspost/reedsolomon"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

func codeOf(head *wire.Striped) (reedsolomon.Encoder, error) {
	return reedsolomon.New(head.Needed(), len(head.Stripes)-head.Needed(), reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
}

// headOf has no hashes yet.
func headOf(export *wire.Export, stripes int) *wire.Striped {
	return &wire.Striped{Bytes: wire.Size(export), Stripes: make([]item.Hash, stripes)}
}

// Cut encodes an export in 1 to wire.MaxStripes stripes.
func Cut(export *wire.Export, count int) (*wire.Striped, []*wire.Stripe) {
	head := headOf(export, count)
	code, err := codeOf(head)
	if err != nil {
		panic(fmt.Sprintf("stripe: no code of %d stripes: %v", count, err))
	}
	shards, _ := code.Split(wire.Append(make([]byte, 0, count*head.StripeBytes()), export)) // it fails only for no bytes
	_ = code.Encode(shards)                                                                 // and this only for shards that Split did not make
	stripes := make([]*wire.Stripe, count)
	for i, data := range shards {
		stripes[i] = wire.NewStripe(data)
		head.Stripes[i] = stripes[i].Hash
	}
	return head, stripes
}

// join rebuilds an export from enough of its stripes' data, which it does not change. Those that are missing are nil.
func join(head *wire.Striped, shards [][]byte, decoder *wire.Decoder) (*wire.Export, error) {
	code, err := codeOf(head)
	if err != nil {
		return nil, err
	}
	if err := code.ReconstructData(shards); err != nil {
		return nil, err
	}
	message, err := decoder.Decode(bytes.Join(shards[:head.Needed()], nil)[:head.Bytes])
	export, ok := message.(*wire.Export)
	if err == nil && !ok {
		err = fmt.Errorf("they hold a message of the kind %v", message.Kind())
	}
	return export, err
}
