package chain

import (
	"math/bits"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/parallel"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/zeebo/blake3"
)

const hashBytes = len(item.Hash{})

// A tree is a complete Merkle tree, in which node i has the children 2i and 2i+1.
// A verifier knows its depth, or that no leaf is 64 bytes, so a leaf needs no tag to tell it from an inner node.
type tree []item.Hash

// depthFor returns the depth of the least tree with room for so many leaves.
func depthFor(leaves int) int { return bits.Len(uint(max(leaves, 1) - 1)) }

// newTree hashes the leaves. The places after them are zeros, which open to nothing.
func newTree(depth int, leaves [][]byte) tree {
	t, bytes := make(tree, 2<<depth), 0
	for _, leaf := range leaves {
		bytes += len(leaf)
	}
	parallel.Each(len(leaves), bytes/hashBytes, func(i int) { t.setLeaf(i, leaves[i]) })
	return t.join()
}

// newTreeOf asks for each leaf in turn, and keeps none.
func newTreeOf(depth, leaves int, leaf func(int) []byte) tree {
	t := make(tree, 2<<depth)
	for i := range leaves {
		t.setLeaf(i, leaf(i))
	}
	return t.join()
}

func (t tree) setLeaf(index int, leaf []byte) { t[len(t)/2+index] = blake3.Sum256(leaf) }

// join fills in all that is above the leaves.
func (t tree) join() tree {
	for i := len(t)/2 - 1; i > 0; i-- {
		t[i] = parent(t[2*i], t[2*i+1])
	}
	return t
}

func parent(left, right item.Hash) item.Hash { return blake3.Sum256(append(left[:], right[:]...)) }

func (t tree) root() item.Hash { return t[1] }

// path returns a leaf's siblings, from the bottom up.
func (t tree) path(index int) (path []byte) {
	for node := len(t)/2 + index; node > 1; node /= 2 {
		path = append(path, t[node^1][:]...)
	}
	return path
}

// Climb returns the root that a leaf and its path lead to.
func Climb(index int, leaf, path []byte) item.Hash {
	hash := item.Hash(blake3.Sum256(leaf))
	for sibling := range slices.Chunk(path, hashBytes) {
		if index%2 == 0 {
			hash = parent(hash, item.Hash(sibling))
		} else {
			hash = parent(item.Hash(sibling), hash)
		}
		index /= 2
	}
	return hash
}

// Paths returns the root of the least tree over some leaves, and each one's path.
func Paths(leaves int, leaf func(int) []byte) (root item.Hash, paths [][]byte) {
	t := newTreeOf(depthFor(leaves), leaves, leaf)
	for i := range leaves {
		paths = append(paths, t.path(i))
	}
	return t.root(), paths
}

// PathBytes is the size of each of those.
func PathBytes(leaves int) int { return depthFor(leaves) * hashBytes }
