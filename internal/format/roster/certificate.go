package roster

import "sync/atomic"

// A Certificate is the head and the commit of an amendment's block, which is 90 KB with 40 builders.
// Unless a prover may ask for it, it is in memory only until a disk has it. It is safe for concurrent use.
type Certificate struct {
	size  int
	place atomic.Pointer[place]
}

// A place has one of its fields.
type place struct {
	held []byte
	read func() ([]byte, error)
}

// Hold returns a certificate that is in memory.
func Hold(encoded []byte) *Certificate {
	c := &Certificate{size: len(encoded)}
	c.place.Store(&place{held: encoded})
	return c
}

// Release frees its memory. From now on it is read by the function.
func (c *Certificate) Release(read func() ([]byte, error)) { c.place.Store(&place{read: read}) }

// Recall undoes Release.
func (c *Certificate) Recall() error {
	encoded, err := c.Read()
	if err == nil {
		c.place.Store(&place{held: encoded})
	}
	return err
}

// Size is that of its encoding.
func (c *Certificate) Size() int { return c.size }

// Held returns its encoding, or nil if that has left memory.
func (c *Certificate) Held() []byte { return c.place.Load().held }

// Read returns its encoding, and may wait for a disk.
func (c *Certificate) Read() ([]byte, error) {
	p := c.place.Load()
	if p.read != nil {
		return p.read()
	}
	return p.held, nil
}

// Certificates reads those of some amendments. It returns as far as it came, even with an error.
func Certificates(amendments []*Amendment) ([][]byte, error) {
	certificates := make([][]byte, 0, len(amendments))
	for _, a := range amendments {
		encoded, err := a.Certificate.Read()
		if err != nil {
			return certificates, err
		}
		certificates = append(certificates, encoded)
	}
	return certificates, nil
}
