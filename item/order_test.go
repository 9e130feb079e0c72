package item_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

func orderFor(t *testing.T, length time.Duration) item.Order {
	const start item.Time = 1_800_000_000_000
	key := item.NewKey([32]byte{1})
	last, _ := item.Item{Kind: item.Transaction, Sender: key.Sender(), Expiry: start.Add(length), Amount: 250}.Encode()
	o, err := item.SignOrder(key, last, start)
	if err != nil {
		t.Fatal(err)
	}
	return o
}

// A wallet that asks about an order's items has then asked about all that its signature can prove.
func TestAnOrderProvesItsItemsAndNoOthers(t *testing.T) {
	for length, items := range map[time.Duration]int{time.Millisecond: 1, 100 * time.Second: 1, 100001 * time.Millisecond: 2, 250 * time.Second: 3, item.MaxTerm: 6048} {
		o := orderFor(t, length)
		if got := o.Term().Items(); got != items || !bytes.Equal(o.Item(items-1).Body, o.Last) {
			t.Fatalf("an order of %v has %d items, want %d", length, got, items)
		}
		listed := map[item.Time]bool{}
		for i := range items {
			listed[o.Item(i).Body.Expiry()] = true
		}
		for _, near := range []item.Time{-1 << 63, 0, o.Start, o.Start + 100_000, o.Start + 200_000, o.Start + 300_000, o.Last.Expiry(), o.Last.Expiry() + 100_000} {
			for _, expiry := range []item.Time{near - 1, near, near + 1} {
				signed, it := o.Item(0), o.Last.Decode()
				it.Expiry = expiry
				if signed.Body, _ = it.Encode(); (signed.Verify() == nil) != listed[expiry] {
					t.Errorf("in an order of %v, an item that expires %d ms after the start: %v", length, expiry-o.Start, signed.Verify())
				}
			}
		}
		if (item.Signed{Body: o.Last, Key: o.Key, Signature: o.Signature}).Verify() == nil {
			t.Error("an order's signature passed for an item's")
		}
	}
}

func TestNoDamageToAnOrdersLineMakesAnotherOrder(t *testing.T) {
	o := orderFor(t, time.Hour)
	line, _ := json.Marshal(o)
	var read item.Order
	if err := json.Unmarshal(line, &read); err != nil || !reflect.DeepEqual(read, o) {
		t.Fatalf("it reads back as %+v: %v", read, err)
	}
	for at := range bytes.Index(line, []byte(`"key"`)) {
		damaged := bytes.Clone(line)
		if damaged[at] ^= 1; json.Unmarshal(damaged, &read) == nil && read.ID() != o.ID() {
			t.Errorf("with byte %d changed, it is another order", at)
		}
	}
}
