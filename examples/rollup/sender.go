package main

import (
	"bufio"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

// sender is an item.Signer with an Ed25519 key, whose public half is its name.
type sender ed25519.PrivateKey

func newSender(seed [32]byte) sender { return sender(ed25519.NewKeyFromSeed(seed[:])) }

func (s sender) Sender() item.Hash { return item.Hash(s.Public()) }

func (s sender) Public() item.PublicKey {
	return item.PublicKey(ed25519.PrivateKey(s).Public().(ed25519.PublicKey))
}

func (s sender) SignMessage(context string, message []byte) ([]byte, error) {
	return ed25519.Sign(ed25519.PrivateKey(s), inContext(context, message)), nil
}

// inContext is what is signed, since plain Ed25519 has no contexts.
func inContext(context string, message []byte) []byte {
	return slices.Concat([]byte(context), []byte{0}, message)
}

// signLines is a program for `tidewater --signer`.
func signLines(keyFile string, in io.Reader, out io.Writer) error {
	seed, err := genesis.LoadKey(keyFile)
	if err != nil {
		return err
	}
	s, lines := newSender(seed), bufio.NewScanner(in)
	fmt.Fprintf(out, "%v %x\n", s.Sender(), s.Public())
	for lines.Scan() {
		context, digits, _ := strings.Cut(lines.Text(), " ")
		message, err := hex.DecodeString(digits)
		if err != nil {
			return err
		}
		signature, _ := s.SignMessage(context, message) // it never fails
		fmt.Fprintf(out, "%x\n", signature)
	}
	return lines.Err()
}
