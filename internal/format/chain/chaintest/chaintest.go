// Package chaintest stands in for an engine's signatures, in tests and in the simulator.
package chaintest

import (
	"bytes"
	"crypto/sha256"
	"errors"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
)

// signatureBytes is one ML-DSA-65 precommit in a real commit.
const signatureBytes = 3350

// Commits is a chain.Verifier. Its commit is a hash under a secret that no node
// has, padded to the size of a real one.
type Commits struct {
	Secret   [32]byte
	Builders int
}

// Sign returns a block's notice.
func (c Commits) Sign(b *chain.Block) *chain.Notice {
	return chain.NewNotice(b, append(c.tag(b.Head), make([]byte, chain.Quorum(c.Builders)*signatureBytes)...))
}

// Verify implements chain.Verifier.
func (c Commits) Verify(head chain.Head, commit []byte) error {
	if !bytes.HasPrefix(commit, c.tag(head)) {
		return errors.New("the builders did not sign this head")
	}
	return nil
}

// Under implements chain.Verifier. The secret stands for whoever the builders are.
func (c Commits) Under(*roster.Roster) chain.Verifier { return c }

func (c Commits) tag(head chain.Head) []byte {
	tag := sha256.Sum256(head.Append(c.Secret[:]))
	return tag[:]
}
