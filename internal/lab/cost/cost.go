// Package cost says what a node's work costs in CPU time, apart from its prover.
//
// The cost is linear in a few terms that any version of the protocol has. The
// simulator counts them, and charges each the price in table.json. That file is
// measured on the real code by 'tidewater calibrate', and never edited by hand.
package cost

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

// Term is one kind of work.
type Term int

// The terms. Bytes are split by purpose as in wire.Split.
const (
	// The protocol and its codec.
	Step        Term = iota // one event through the machine
	SetByteIn               // offers, pulls and stubs: these grow with the cells that are named
	SetByteOut              //
	NameByteIn              // what frames a whole segment: these grow with the segments that are carried
	NameByteOut             //
	BodyByteIn              // copying and hashing items
	CoveredItem             // a builder's index

	// The rest of a node's process: kernel, TLS, disk, HTTP and collector.
	Second        // being alive
	BuilderSecond // on top of that: serving its batches, and its part in the chain
	Message       // each one sent or received
	Byte          // likewise: a relay sends about what it receives, so no measurement tells the two apart
	Upload        // a client's request, whatever the answer
	LoggedItem    // a submission that is synced
	BuilderItem   // streaming, sealing and storing an item that was covered
	Handshake     // at each end

	// The lab's own process on each machine.
	Send         // making and uploading an item
	Watch        // keeping one node's records for a second
	ObservedItem // following an item that one of the machine's builders covered

	// Terms counts them.
	Terms
)

var names = [Terms]string{
	"step", "set_byte_in", "set_byte_out", "name_byte_in", "name_byte_out", "body_byte_in", "covered_item",
	"second", "builder_second", "message", "byte", "upload", "logged_item", "builder_item", "handshake",
	"send", "watch", "observed_item",
}

func (t Term) String() string { return names[t] }

// Work counts each term.
type Work [Terms]int64

// Table holds each term's price, in nanoseconds of one core.
type Table [Terms]float64

// Of is the price of count units of a term.
func (t *Table) Of(term Term, count int64) time.Duration {
	return time.Duration(t[term] * float64(count))
}

//go:embed table.json
var measured []byte

// Measured returns the table that was last measured.
func Measured() *Table {
	t := new(Table)
	if err := json.Unmarshal(measured, t); err != nil {
		panic(fmt.Sprint("cost: table.json: ", err))
	}
	return t
}

// MarshalJSON writes the prices by name, to three digits: no measurement gives more.
func (t *Table) MarshalJSON() ([]byte, error) {
	text := []byte("{")
	for term, price := range t {
		text = fmt.Appendf(text, "%q:%.3g,", Term(term), price)
	}
	return append(text[:len(text)-1], '}'), nil
}

// UnmarshalJSON needs a price for every term, and no other.
func (t *Table) UnmarshalJSON(text []byte) error {
	var prices map[string]float64
	if err := json.Unmarshal(text, &prices); err != nil {
		return err
	}
	for name, price := range prices {
		term := slices.Index(names[:], name)
		if term < 0 || price < 0 {
			return fmt.Errorf("%q at %v is no price of a term", name, price)
		}
		t[term] = price
	}
	if len(prices) != len(t) {
		return fmt.Errorf("%d prices, want those of %v", len(prices), names)
	}
	return nil
}
