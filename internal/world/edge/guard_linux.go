package edge

import (
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// ignoreDials has a listening socket drop the SYNs of some hosts, and of no others.
func ignoreDials(socket syscall.RawConn, hosts []netip.Prefix) (err error) {
	program := filterOf(hosts)
	failure := socket.Control(func(fd uintptr) {
		if len(hosts) == 0 {
			err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		} else {
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
		}
	})
	return errors.Join(failure, err)
}

// filterOf is in classic BPF, whose packet begins with the header of TCP. Accepted connections inherit it.
func filterOf(hosts []netip.Prefix) []unix.SockFilter {
	const (
		ipHeader           = 0xfff00000 // SKF_NET_OFF
		tcpFlags, syn, ack = 13, 0x02, 0x10

		loadByte, loadWord = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		mask, equals, keep = unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	)
	pass := unix.SockFilter{Code: keep, K: math.MaxUint32}
	program := []unix.SockFilter{{Code: loadByte, K: tcpFlags}, {Code: mask, K: syn | ack}, {Code: equals, K: syn, Jt: 1}, pass}
	for _, host := range hosts {
		version, source, words := uint32(0x40), uint32(12), uint8(host.Bits()/32)
		if host.Addr().Is6() {
			version, source = 0x60, 8
		}
		// Each comparison that fails jumps to the next host.
		program = append(program, unix.SockFilter{Code: loadByte, K: ipHeader}, unix.SockFilter{Code: mask, K: 0xf0}, unix.SockFilter{Code: equals, K: version, Jf: 2*words + 1})
		for i := range words {
			word := binary.BigEndian.Uint32(host.Addr().AsSlice()[4*i:])
			program = append(program, unix.SockFilter{Code: loadWord, K: ipHeader + source + 4*uint32(i)}, unix.SockFilter{Code: equals, K: word, Jf: 2*(words-i) - 1})
		}
		program = append(program, unix.SockFilter{Code: keep, K: 0})
	}
	return append(program, pass)
}
