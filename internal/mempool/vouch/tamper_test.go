package vouch

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

func TestNoByteOfASealedSecretCanBeChanged(t *testing.T) {
	genuine, keyring := sealed(builder, relay), keyringOf(relay)
	for at := range genuine.Envelope {
		forged := *genuine
		if forged.Envelope = flipped(genuine.Envelope, at); keyring.Open(member(builder), &forged) != (item.Hash{}) {
			t.Fatalf("a secret is taken with byte %d changed", at)
		}
	}
}

// alterEach changes each number and flag within a value in turn, and calls check with its path meanwhile.
func alterEach(v reflect.Value, path string, check func(path string)) {
	was := reflect.ValueOf(v.Interface())
	switch {
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			alterEach(v.Field(i), path+"."+v.Type().Field(i).Name, check)
		}
		return
	case v.Kind() == reflect.Slice, v.Kind() == reflect.Array:
		for i := range v.Len() {
			alterEach(v.Index(i), path, check)
		}
		return
	case v.CanInt():
		v.SetInt(v.Int() ^ 1)
	case v.CanUint():
		v.SetUint(v.Uint() ^ 1)
	default:
		v.SetBool(!v.Bool())
	}
	check(path)
	v.Set(was)
}

// Whoever gathers denials can change anything that their tags leave out.
func TestADenialsTagCoversEveryFieldThatBearsOnIt(t *testing.T) {
	idle := []string{".Asked.Expiry", ".Asked.Anchor", ".Asked.Extra", ".Asked.Floor", ".Denial.Tag"} // an inquiry for fates has none of the first four
	keys := keysOf(t, network.Genesis, relay)
	m := struct {
		Asked  wire.Inquiry
		Denial wire.Denial
	}{wire.Inquiry{About: wire.Fates, Questions: make([]chain.Question, 2)}, wire.Denial{Fates: make([]chain.Fate, 2), Witnessed: wire.Mark{Height: 2}}}
	genuine, _ := keys.DenialTag(builder, &m.Asked, m.Denial)
	alterEach(reflect.ValueOf(&m).Elem(), "", func(path string) {
		if tag, _ := keys.DenialTag(builder, &m.Asked, m.Denial); tag == genuine && !slices.Contains(idle, path) {
			t.Errorf("%s can be changed", path)
		}
	})
}

func TestAVouchersTagCoversItsCheck(t *testing.T) {
	keys, check := keysOf(t, network.Genesis, relay), chain.Check{}
	genuine, _ := keys.VoucherTag(builder, item.Hash{}, check)
	alterEach(reflect.ValueOf(&check).Elem(), "", func(path string) {
		if tag, _ := keys.VoucherTag(builder, item.Hash{}, check); tag == genuine {
			t.Errorf("%s can be changed", path)
		}
	})
}
