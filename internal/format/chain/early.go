package chain

import (
	"errors"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
)

// IsEarlyNotice reports whether some bytes are a notice from before heads had the field Barred.
// With that field put in, the rest falls into place, and the settlement's hash shows that this is no chance.
func IsEarlyNotice(encoded []byte) bool {
	const barredAt, barredBytes = 6*8 + 2*4, 2 * 8
	if len(encoded) < barredAt {
		return false
	}
	r := codec.NewReader(slices.Concat(encoded[:barredAt], make([]byte, barredBytes), encoded[barredAt:]))
	head, _ := readCertified(&r)
	_, err := parseSettlement(head, r.Rest())
	return r.Finish() == nil && (err == nil || errors.Is(err, errRows))
}
