package item_test

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"pgregory.net/rapid"
)

var network = fixture.NewNetwork(1, "free")

func TestEveryFieldSurvivesEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		it := rapid.Make[item.Item]().Draw(t, "item")
		it.Kind = rapid.SampledFrom([]item.Kind{item.Transaction, item.BlobRoot}).Draw(t, "kind")
		it.Payload = rapid.SliceOfN(rapid.Byte(), 0, item.MaxPayload).Draw(t, "payload")
		body, err := it.Encode()
		if err != nil {
			t.Fatal(err)
		}
		if got := body.Decode(); !reflect.DeepEqual(got, it) {
			t.Fatalf("got %+v", got)
		}
	})
}

func TestParseSaysWhatIsWrong(t *testing.T) {
	good := network.Body(1)
	changed := func(at int, to ...byte) []byte { return slices.Replace(slices.Clone(good), at, at+len(to), to...) }
	for name, c := range map[string]struct {
		bytes []byte
		want  error
	}{
		"nothing":           {nil, item.ErrTruncated},
		"part of a header":  {good[:item.HeaderSize-1], item.ErrTruncated},
		"part of a payload": {good[:len(good)-1], item.ErrTruncated},
		"a byte more":       {append(slices.Clone(good), 0), item.ErrMalformed},
		"kind 0":            {changed(0, 0), item.ErrMalformed},
		"kind 3":            {changed(0, 3), item.ErrMalformed},
		"a long payload":    {changed(item.HeaderSize-2, (item.MaxPayload+1)>>8, (item.MaxPayload+1)&0xff), item.ErrOversized},
	} {
		if _, err := item.Parse(c.bytes); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
	// 65,536 would be written as a length of 0.
	if _, err := (item.Item{Kind: item.Transaction, Payload: make([]byte, 1<<16)}).Encode(); !errors.Is(err, item.ErrOversized) {
		t.Errorf("encoding a long payload: got %v", err)
	}
}

func TestOnlyTheSenderCanSign(t *testing.T) {
	body := network.Body(1)
	good, thief := network.Sender.Sign(body), item.NewKey([32]byte{9}).Sign(body)
	for name, c := range map[string]struct {
		signed item.Signed
		want   error
	}{
		"the sender":          {good, nil},
		"another key":         {thief, item.ErrWrongSender},
		"no key":              {item.Signed{Body: body, Signature: good.Signature}, item.ErrWrongSender},
		"another's signature": {item.Signed{Body: body, Key: good.Key, Signature: thief.Signature}, item.ErrBadSignature},
		"no signature":        {item.Signed{Body: body, Key: good.Key}, item.ErrBadSignature},
		"another body":        {item.Signed{Body: network.Body(2), Key: good.Key, Signature: good.Signature}, item.ErrBadSignature},
		"no body":             {item.Signed{Key: good.Key, Signature: good.Signature}, item.ErrTruncated},
	} {
		if err := c.signed.Verify(); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestFarTimesDoNotLookNear(t *testing.T) {
	const now = fixture.Now
	if got := (now + 1500).Sub(now); got != 1500*time.Millisecond {
		t.Errorf("1500 ms later is %v later", got)
	}
	for _, far := range []item.Time{now + 1<<58 + 10_000, now - 1<<58 + 10_000, math.MaxInt64, math.MinInt64} {
		ahead, behind := far.Sub(now), now.Sub(far)
		if ahead != -behind || ahead.Abs() < 24*time.Hour || (ahead > 0) != (far > now) {
			t.Errorf("%d is %v after now, and now is %v after it", far, ahead, behind)
		}
	}
}

func TestHashesAreHexadecimal(t *testing.T) {
	id := network.Body(1).ID()
	var got item.ID
	if err := got.UnmarshalText(fixture.Must(id.MarshalText())); err != nil || got != id {
		t.Errorf("got %v, %v, want %v", got, err, id)
	}
	for _, bad := range []string{"", id.String()[2:], id.String() + "00", "zz" + id.String()[2:]} {
		if got.UnmarshalText([]byte(bad)) == nil {
			t.Errorf("%q was taken for an ID", bad)
		}
	}
}

// FuzzCut checks that an item has one encoding: whatever is read encodes back to the same bytes.
func FuzzCut(f *testing.F) {
	f.Add([]byte(network.Body(1)))
	f.Add([]byte(append(network.Body(2), 1, 2, 3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		body, rest, err := item.Cut(data)
		if err != nil {
			return
		}
		again, err := body.Decode().Encode()
		if err != nil || !bytes.Equal(append(again, rest...), data) {
			t.Fatalf("%x came back as %x, %v", []byte(body), again, err)
		}
	})
}
