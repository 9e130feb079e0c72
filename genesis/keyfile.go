package genesis

import (
	"bytes"
	"fmt"
	"os"

	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/item"
)

// Save writes the key, in hexadecimal, to a new file that only its owner can read.
// It returns once that would survive a power cut, since the public half is handed out next.
func (k Key) Save(path string) error { return k.save(path, (*os.File).Sync) }

func (k Key) save(path string, sync func(*os.File) error) error {
	disk := text.OnDisk()
	disk.Sync = sync
	return disk.Create(path, fmt.Appendln(nil, item.Hash(k)), 0o600)
}

// LoadKey reads a key file. It refuses one that other users have access to.
func LoadKey(path string) (Key, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Key{}, err
	}
	if mode := info.Mode().Perm(); !private(mode, lentByRoot(info)) {
		return Key{}, fmt.Errorf("key file %s is open to other users (mode %04o): run chmod 600 on it", path, mode)
	}
	data, err := text.ReadFile(path)
	if err != nil {
		return Key{}, err
	}
	var secret item.Hash
	if err := secret.UnmarshalText(bytes.TrimSpace(data)); err != nil {
		return Key{}, fmt.Errorf("key file %s: %w", path, err)
	}
	return Key(secret), nil
}

// private lets a group read only a file that root lends: that is how Kubernetes and systemd give a secret to a service.
func private(mode os.FileMode, lent bool) bool {
	return mode&0o077 == 0 || lent && mode&0o077 == 0o040
}
