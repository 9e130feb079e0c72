package main

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/world/records"
	"github.com/tidewater-chain/tidewater/item"
)

type keygenCmd struct {
	Role    string `arg:"" enum:"relay,builder,sender" help:"relay, builder or sender."`
	Address string `placeholder:"HOST:PORT" help:"Where peers will reach the node."`
	Key     string `type:"path" placeholder:"FILE" help:"Where to write the secret key (node.key, or sender.key). An existing file is never replaced."`
}

func (keygenCmd) Help() string {
	return `The secret key goes to a file that only you can read, and never leaves the machine.
A node's public half is printed: hand that to whoever makes the genesis file.

    tidewater keygen relay --address relay0.example.org:7700 > relay0.json

A sender's key is for --sender, and what is printed is the name by which items refer to it.
The file KEY.unused lets its first payment begin a folder of records.

    tidewater keygen sender`
}

func (c *keygenCmd) Validate() error {
	if c.Role != "sender" {
		return checkAddress("--address", c.Address)
	}
	if c.Address != "" {
		return errors.New("--address: a sender has none")
	}
	return nil
}

func (c *keygenCmd) Run(k *kong.Context) error {
	var key genesis.Key
	rand.Read(key[:])
	file := "node.key"
	if c.Role == "sender" {
		file = "sender.key"
	}
	file = cmp.Or(c.Key, file)
	err := key.Save(file)
	if err == nil && c.Role == "sender" {
		err = records.MarkUnused(file, identityOf(file, item.NewKey(key).Sender()))
	}
	if err == nil {
		return c.printPublic(k, key)
	}
	// The shell has already emptied the file that an earlier run printed to.
	if kept, unread := genesis.LoadKey(file); errors.Is(err, fs.ErrExist) && unread == nil {
		err = errors.Join(fmt.Errorf("%w; no key was made, and the public half that is printed is that file's", err), c.printPublic(k, kept))
	}
	return fmt.Errorf("--key: %w", err)
}

// identityOf tells a key's file from its copies, by its inode.
func identityOf(keyFile string, sender item.Hash) string {
	var info syscall.Stat_t
	_ = syscall.Stat(keyFile, &info) // the key has just been read or written, and no file has the number 0
	return fmt.Sprint(sender, " ", info.Ino)
}

func (c *keygenCmd) printPublic(k *kong.Context, key genesis.Key) error {
	if c.Role == "sender" {
		_, err := fmt.Fprintln(k.Stdout, item.NewKey(key).Sender())
		return err
	}
	member := key.Relay(c.Address)
	if c.Role == "builder" {
		member = key.Builder(c.Address)
	}
	return json.NewEncoder(k.Stdout).Encode(member)
}
