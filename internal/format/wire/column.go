package wire

import "github.com/tidewater-chain/tidewater/set"

// Column names the rows in which a relay has a live segment of its own. It goes in the relay's
// hello, since a builder that is full must choose between links before it hears anything on a new one.
//
// A row's bit is its tick modulo MaxRows: no more rows than that are current at once.
type Column [MaxRows / 8]byte

// Add puts a row in the column.
func (c *Column) Add(tick set.Tick) { c[uint64(tick)%MaxRows/8] |= 1 << (tick & 7) }

// Has reports whether a current row is in the column.
func (c *Column) Has(tick set.Tick) bool { return c[uint64(tick)%MaxRows/8]>>(tick&7)&1 != 0 }
