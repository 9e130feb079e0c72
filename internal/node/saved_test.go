package node

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// unpack returns a folder with one of the networks in testdata.
func unpack(t *testing.T, name string) string {
	dir := t.TempDir()
	packed := fixture.Must(zstd.NewReader(nil))
	defer packed.Close()
	archive := tar.NewReader(bytes.NewReader(fixture.Must(packed.DecodeAll(fixture.Must(os.ReadFile(filepath.Join("testdata", name+".tar.zst"))), nil))))
	for {
		entry, err := archive.Next()
		switch {
		case errors.Is(err, io.EOF):
			return dir
		case err == nil && entry.FileInfo().IsDir():
			err = os.MkdirAll(filepath.Join(dir, entry.Name), 0o700)
		case err == nil:
			err = os.WriteFile(filepath.Join(dir, entry.Name), fixture.Must(io.ReadAll(archive)), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestAFolderFromBeforeFormatOneIsRefusedUntouched(t *testing.T) {
	for what, c := range map[string]struct{ node, without string }{
		"a builder":                 {node: "builder0"},
		"a builder with no mark":    {"builder0", "FORMAT"},
		"a relay":                   {node: "relay0"},
		"a relay with no chain":     {"relay0", "tip"},
		"a relay with only its tip": {"relay1", "checkpoint"},
	} {
		saved := unpack(t, "before-format-1")
		dir := filepath.Join(saved, c.node)
		if c.without != "" {
			if err := os.RemoveAll(filepath.Join(dir, c.without)); err != nil {
				t.Fatal(err)
			}
		}
		before := written(dir)
		ended, end := context.WithCancel(t.Context())
		end()
		err := Run(ended, Options{
			Genesis: fixture.Must(genesis.Load(filepath.Join(saved, "genesis.json"))), Key: fixture.Must(genesis.LoadKey(dir + ".key")),
			Dir: dir, API: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler),
		})
		if !errors.Is(err, ErrWrongFolder) || !strings.Contains(err.Error(), "2efa78f") {
			t.Errorf("%s: %v", what, err)
		}
		if !maps.Equal(before, written(dir)) {
			t.Errorf("the folder of %s was changed", what)
		}
	}
}
