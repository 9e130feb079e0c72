package main

import (
	"bufio"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"

	"github.com/tidewater-chain/tidewater/client/socket"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// proverFlag is for the commands that prove or verify, and are no node.
type proverFlag struct {
	ProverSocket string `env:"TIDEWATER_PROVER_SOCKET" placeholder:"FILE" help:"The Unix socket of the network's prover, if that is not the stand-in."`
}

// prover lasts as long as the process.
func (f proverFlag) prover(g *genesis.Genesis) (proof.System, error) {
	if f.ProverSocket != "" {
		if _, err := os.Stat(f.ProverSocket); err != nil {
			return nil, fmt.Errorf("--prover-socket: %w", err)
		}
		return socket.Dial(g, f.ProverSocket)
	}
	if g.System() != genesis.StandIn {
		return nil, fmt.Errorf("the proof system %q is not built in: give its prover with --prover-socket", g.System())
	}
	return proof.NewStandIn(g)
}

// keyFlags say who signs.
type keyFlags struct {
	Sender *string `placeholder:"FILE" xor:"signer" help:"The sender's key file, from keygen sender. Without this or --signer, submit and prove use a new key, and forget it."`
	Signer string  `placeholder:"COMMAND" xor:"signer" help:"A program that signs, in any scheme that the network's prover checks. docs/prover.md has its three kinds of line."`

	seed genesis.Key // unless there is a program
}

func (f *keyFlags) keepsKey() bool { return f.Sender != nil || f.Signer != "" }

func (f *keyFlags) signer() (_ item.Signer, err error) {
	switch {
	case f.Signer != "":
		return startSigner(f.Signer)
	case f.Sender == nil:
		rand.Read(f.seed[:])
	default:
		f.seed, err = genesis.LoadKey(*f.Sender)
	}
	return item.NewKey(f.seed), err
}

// A signingProgram says its sender and its key, and then answers each line with a signature. It must end when its input does, which is with this process.
type signingProgram struct {
	sender item.Hash
	key    item.PublicKey

	mu      sync.Mutex
	asks    io.Writer
	answers *bufio.Reader
}

func startSigner(command string) (item.Signer, error) {
	cmd := exec.Command("sh", "-c", command)
	cmd.Stderr = os.Stderr
	asks, _ := cmd.StdinPipe() // these fail only if the streams are taken, or Start does too
	answers, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("--signer: %w", err)
	}
	p := &signingProgram{asks: asks, answers: bufio.NewReader(answers)}
	first, err := p.read()
	if err != nil {
		return nil, err
	}
	sender, key, _ := strings.Cut(first, " ")
	if p.key, err = hex.DecodeString(key); errors.Join(err, p.sender.UnmarshalText([]byte(sender))) != nil || key == "" {
		return nil, errors.New("--signer: its first line must be the sender, a space and the public key, in hexadecimal")
	}
	return p, nil
}

func (p *signingProgram) read() (string, error) {
	line, err := p.answers.ReadString('\n')
	if err != nil {
		return "", errors.New("--signer: the program ended without an answer")
	}
	return strings.TrimSpace(line), nil
}

func (p *signingProgram) Sender() item.Hash      { return p.sender }
func (p *signingProgram) Public() item.PublicKey { return p.key }

func (p *signingProgram) SignMessage(context string, message []byte) ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, _ = fmt.Fprintf(p.asks, "%s %x\n", context, message) // if it has ended, the read says so
	answer, err := p.read()
	if err != nil {
		return nil, err
	}
	signature, err := hex.DecodeString(answer)
	if err != nil || answer == "" {
		return nil, fmt.Errorf("--signer: want a signature in hexadecimal, got %.40q", answer)
	}
	return signature, nil
}
