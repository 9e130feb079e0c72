package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
)

func TestALocalNetworkIsWrittenWholeOrNotAtAll(t *testing.T) {
	c := &genesisCmd{Dir: t.TempDir(), Relays: 2}
	taken := filepath.Join(c.Dir, "builder0.key")
	if err := (genesis.Key{9}).Save(taken); err != nil {
		t.Fatal(err)
	}
	_, err := c.write(new(genesis.Genesis), filepath.Join(c.Dir, "genesis.json"), make([]genesis.Key, 3))
	left, _ := os.ReadDir(c.Dir)
	if kept, _ := genesis.LoadKey(taken); !errors.Is(err, fs.ErrExist) || len(left) != 1 || kept != (genesis.Key{9}) {
		t.Errorf("its last key could not be written, and it left %v: %v", left, err)
	}
}
