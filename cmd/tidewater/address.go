package main

import (
	"errors"
	"strings"

	"github.com/tidewater-chain/tidewater/client"
)

// addresses are nodes' APIs, from a flag that was split at its commas.
type addresses []string

// Validate refuses what may be the parts of one password, which would be dialled and printed.
func (a addresses) Validate() error {
	for i := 1; i < len(a); i++ {
		if strings.Contains(a[i], "@") && !strings.Contains(a[i], "://") && !strings.Contains(a[i-1], "@") {
			return errors.New("write a comma in a password as %2C, and begin an address that has a password with http:// or https://")
		}
	}
	return nil
}

// shown is a node's address as it may be printed, which is without a gateway's user and password.
func shown(address string) string {
	if strings.Contains(address, "@") {
		return client.NewNode(address, nil).URL()
	}
	return address
}
