package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/text"
)

// An applicant is a file that keygen printed.
type applicant struct {
	genesis.Member
	file string
	// claim is the seat's index in a name such as relay7.json, or -1. People
	// will take that name for the seat's, so the file gets that seat or none.
	claim int
}

var seatPattern = regexp.MustCompile(`^(relay|builder)[-_]?(\d{1,9})(\.json)?$`)

func readApplicant(file string) (applicant, error) {
	a := applicant{file: file, claim: -1}
	data, err := text.ReadFile(file)
	if err != nil {
		return a, err
	}
	if json.Unmarshal(data, &a.Member) != nil || a.Vacant() {
		return a, errors.New("this is not what `tidewater keygen` prints")
	}
	if name := seatPattern.FindStringSubmatch(filepath.Base(file)); name != nil {
		if name[1] != a.role() {
			return a, fmt.Errorf("it has the keys of a %s", a.role())
		}
		a.claim, _ = strconv.Atoi(name[2]) // the pattern has checked it
	}
	return a, checkAddress("address", a.Address)
}

func (a applicant) role() string {
	if len(a.ValidatorKey) == 0 {
		return "relay"
	}
	return "builder"
}

func readApplicants(files []string) (applicants []applicant, _ error) {
	for _, file := range files {
		a, err := readApplicant(file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		applicants = append(applicants, a)
	}
	return applicants, nil
}

// assignSeats returns a vacant seat for each applicant: the one that its file names, or else the lowest that is left.
func assignSeats(g *genesis.Genesis, applicants []applicant, vacant func(genesis.Node) bool) ([]genesis.Node, error) {
	seats, taken := make([]genesis.Node, len(applicants)), map[genesis.Node]bool{}
	for _, claims := range []bool{true, false} {
		for i, a := range applicants {
			if claims != (a.claim >= 0) {
				continue
			}
			first, end := 0, len(g.Relays)
			if a.role() == "builder" {
				first, end = end, g.Nodes()
			}
			n := first + max(a.claim, 0)
			for !claims && n < end && (taken[n] || !vacant(n)) {
				n++
			}
			if n >= end || taken[n] || !vacant(n) {
				return nil, fmt.Errorf("%s: %w", a.file, a.unseated(end-first))
			}
			seats[i], taken[n] = n, true
		}
	}
	return seats, nil
}

func (a applicant) unseated(seats int) error {
	switch {
	case a.claim < 0:
		return errors.New("no seat of its role is spare; remove a member first, or replace one")
	case a.claim >= seats:
		return fmt.Errorf("the seats are %[1]s0 to %[1]s%[2]d, and its name says another; rename it", a.role(), seats-1)
	}
	return fmt.Errorf("the seat in its name, %s%d, is taken; rename it", a.role(), a.claim)
}

// seatName is as genesis.Describe, but one word: relay7.
func seatName(g *genesis.Genesis, n genesis.Node) string {
	return strings.ReplaceAll(g.Describe(n), " ", "")
}
