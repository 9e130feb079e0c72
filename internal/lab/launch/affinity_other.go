//go:build !linux

package launch

import "errors"

var errNoAffinity = errors.New("only Linux can hold a process to some of the cores")

// Cores fails here.
func Cores() ([]int, error) { return nil, errNoAffinity }

// Confine fails here.
func (p *Process) Confine([]int) error { return errNoAffinity }
