//go:build !linux

package tcp

import (
	"fmt"
	"net"
)

func setControl(_ int, name string) error { return fmt.Errorf("only Linux has %s", name) }

// Control is known only on Linux.
func Control(net.Conn) string { return "" }
