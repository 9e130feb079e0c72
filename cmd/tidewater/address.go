package main

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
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

func (a addresses) check(setting string) error {
	for _, address := range a {
		if u, err := url.Parse(client.NewNode(address, nil).URL()); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return fmt.Errorf("%s: %q is not an API address, such as 127.0.0.1:7400", setting, shown(address))
		}
	}
	return nil
}

func (a addresses) nodes() (nodes []*client.Node) {
	for _, url := range a {
		nodes = append(nodes, client.NewNode(url, nil))
	}
	return nodes
}

// shown is a node's address as it may be printed, which is without a gateway's user and password.
func shown(address string) string {
	if strings.Contains(address, "@") {
		return client.NewNode(address, nil).URL()
	}
	return address
}

// credentials finds what is between a URL's scheme and its host, or a user and password with no scheme. An @ alone may be in a file's name.
var credentials = regexp.MustCompile(`(?s)^(?:-[\w-]+=)?(?:.*?://(.+@)|(.*:.*@))`)

// rewordedError keeps an error's exit status.
type rewordedError struct {
	error
	text string
}

func (e rewordedError) Error() string { return e.text }
func (e rewordedError) Unwrap() error { return e.error }

// withoutPasswords is for a command's last error, which may quote an address that was given where none belongs.
func withoutPasswords(err error, args []string) error {
	if err == nil {
		return nil
	}
	text := err.Error()
	for _, arg := range args {
		for _, part := range append([]string{arg}, strings.Split(arg, ",")...) {
			if found := credentials.FindStringSubmatch(part); found != nil {
				secret := found[1] + found[2]
				quoted := strconv.Quote(secret)
				text = strings.NewReplacer(secret, "", quoted[1:len(quoted)-1], "").Replace(text)
			}
		}
	}
	return rewordedError{err, text}
}
