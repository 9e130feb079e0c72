package tcp

import (
	"errors"
	"fmt"
	"net"

	"golang.org/x/sys/unix"
)

func setControl(fd int, name string) error {
	err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	switch {
	case errors.Is(err, unix.ENOENT):
		return fmt.Errorf("the kernel has not loaded %s: run 'modprobe tcp_%[1]s' on the host (%w)", name, err)
	case err != nil:
		return fmt.Errorf("the kernel refuses %s: see that net.ipv4.tcp_allowed_congestion_control lists it, and that no route locks another (%w)", name, err)
	}
	return nil
}

// Control returns the name of c's congestion control, or "" if that is unknown.
func Control(c net.Conn) (name string) {
	_ = On(c, func(fd int) (err error) {
		name, err = unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		return err
	})
	return name
}
