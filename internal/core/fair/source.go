// Package fair shares what a node has among clients that it does not know.
//
// All that a node can tell about a stranger is where it connects from, and addresses
// are cheap within a network and dear across networks. So sharing is max-min at every
// level of a [Source]: among wide networks, within each among narrow ones, and within
// each of those among hosts. Nothing is limited while there is enough for everybody.
//
// A [Queue] shares what clients hold or wait for, and [Shares] what they use up.
package fair

import "encoding/binary"

// A Source is a path from the root of all clients to one host. The zero value is a source like any other.
type Source [4]uint32

// A Class sets apart clients that have shown something, whatever their addresses: that they
// have sent a request, say, or a bad proof. It is the first level of a Source, so
// that no number of addresses gets one class more than its share.
type Class uint32

// SourceOf returns the source of an address of 4 or 16 bytes: its /16, /24 and /32, or its /32, /48 and
// /64. An IPv6 host can use any address in its /64, and a site any in its /48. No two
// families share a network, since no IPv6 host has an address under ::/16.
func SourceOf(ip []byte) Source {
	switch len(ip) {
	case 4:
		return Source{0, uint32(binary.BigEndian.Uint16(ip)), uint32(ip[2]), uint32(ip[3])}
	case 16:
		return Source{0, binary.BigEndian.Uint32(ip), uint32(binary.BigEndian.Uint16(ip[4:])), uint32(binary.BigEndian.Uint16(ip[6:]))}
	}
	return Source{}
}

// In returns the same host in another class.
func (s Source) In(class Class) Source {
	s[0] = uint32(class)
	return s
}

func (s Source) address() []uint32 { return s[1:] }
