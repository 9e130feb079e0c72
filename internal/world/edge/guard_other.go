//go:build !linux

package edge

import (
	"errors"
	"net/netip"
	"syscall"
)

func ignoreDials(syscall.RawConn, []netip.Prefix) error { return errors.ErrUnsupported }
