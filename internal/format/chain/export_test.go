package chain

import "sync"

// SettlementOf parses a settlement whose one part is any bytes, under a head that binds it.
func SettlementOf(part []byte) (*Settlement, error) {
	var s settler
	s.parts[0].Bytes(part)
	encoded, root := s.finish()
	return ParseSettlement(Head{Settlement: root}, encoded)
}

// KeyOf is what a ledger finds an item by.
var KeyOf = keyOf

// AddUnder gives a ledger a batch's items, as Apply does, but under another lock.
func (l *Ledger) AddUnder(lock sync.Locker, d *Draft) { l.live.add(d.Head, d.Batch, d.Head, lock) }
