package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

type rosterReviewCmd struct {
	Request string `arg:"" type:"existingfile" help:"The request's file."`
	rosterSource
}

func (c *rosterReviewCmd) Run(ctx context.Context, k *kong.Context) error {
	r, q, err := c.review(ctx, k.Stdout)
	if err == nil {
		_, err = fmt.Fprintln(k.Stdout, readiness(r, q))
	}
	return err
}

// review prints all that a signature of the request would be of.
func (c *rosterReviewCmd) review(ctx context.Context, out io.Writer) (*roster.Roster, *roster.Request, error) {
	q, _, err := readRequest(c.Request)
	if err != nil {
		return nil, nil, err
	}
	r, err := c.fetch(ctx)
	if err == nil {
		err = r.CheckChanges(r.Genesis().Network(), q)
	}
	if err == nil {
		describeRequest(out, r, q)
	}
	return r, q, err
}

func describeRequest(out io.Writer, r *roster.Roster, q *roster.Request) {
	g, after := r.Genesis(), &roster.Amendment{Number: r.Number() + 1}
	fmt.Fprintf(out, "In network %v, as it was after %d amendments:\n", q.Network, q.Since)
	if q.Raises() {
		describeRaise(out, r, q.Raise)
	}
	for _, c := range q.Changes {
		fmt.Fprintln(out, seatName(g, c.Node))
		was := fieldsOf(r.Latest(c.Node).Member)
		for i, is := range fieldsOf(r.EntryAfter(c)) {
			if is != was[i] {
				fmt.Fprintf(out, "  %-13s  was  %s\n  %13s  now  %s\n", fieldNames[i], was[i], "", is)
			}
		}
		if fate := oldKeysFate(r, c); fate != "" {
			fmt.Fprintln(out, " ", fate)
		}
		after.Grants = append(after.Grants, roster.Grant{Change: c})
	}
	if was, is := r.Builders(), r.With(after).Builders(); is != was {
		fmt.Fprintf(out, "The builders go from %d to %d, and their quorum from %d to %d.\n", was, is, roster.Quorum(was), roster.Quorum(is))
	}
}

// oldKeysFate says what a change leaves a relay's old key, or returns "".
func oldKeysFate(r *roster.Roster, c roster.Change) string {
	switch was := r.Latest(c.Node); {
	case c.OldKey == roster.Retired:
		return "The old key is retired, and can still get items included. Don't sign if it may be stolen."
	case c.OldKey == roster.Revoked:
		return "Every old key of this seat is shut out."
	case r.Genesis().IsRelay(c.Node) && !was.Vacant() && was.MemberKey != c.Member.MemberKey:
		return "The old key is shut out. If it is not stolen, and its relay may still be accepting items, use `roster retire`."
	}
	return ""
}

var fieldNames = [...]string{"address", "member key", "dial key", "validator key"}

// fieldsOf is a whole entry, for people. A validator key is 1,952 bytes, so its SHA-256 stands for it.
func fieldsOf(m genesis.Member) [len(fieldNames)]string {
	fields := [...]string{"none", "none", "none", "none"}
	if !m.Vacant() {
		fields[0], fields[1], fields[2] = m.Address, m.MemberKey.String(), m.DialKey.String()
	}
	if len(m.ValidatorKey) > 0 {
		fields[3] = fmt.Sprintf("%x", sha256.Sum256(m.ValidatorKey))
	}
	return fields
}

func readiness(r *roster.Roster, q *roster.Request) string {
	if _, err := r.Check(q.Network, q); err != nil {
		return fmt.Sprintf("Not ready to submit: %v.", err)
	}
	return "It can be submitted."
}

type rosterSignCmd struct {
	rosterReviewCmd
	Key string `env:"TIDEWATER_KEY" default:"node.key" placeholder:"FILE" help:"The secret key of the seat's holder, of its next holder, or of a builder (${default})."`

	Dir string `env:"TIDEWATER_DIR" default:"data" placeholder:"DIR" help:"The folder of a relay that signs its own leave or new key (${default}). It must have handed on its items and stopped in the last 10 minutes, and won't start with this key again."`
	// FolderLost frees a seat whose disk is gone; there is no gain to measure. It is off since only the folder shows that no item
	// is left behind. Give it only if the relay has stopped and its folder is lost. See journal/bugs/bug-35-leaving-with-items.md.
	FolderLost bool `help:"Sign that without the folder. If the relay is running, what it accepts may never be included."`
}

func (c *rosterSignCmd) Run(ctx context.Context, k *kong.Context) error {
	key, err := genesis.LoadKey(c.Key)
	if err != nil {
		return exitError{fmt.Errorf("--key: %w", err), usageStatus}
	}
	r, q, err := c.review(ctx, k.Stdout)
	if err != nil {
		return err
	}
	as, err := c.sign(r, q, key)
	if err != nil {
		return err
	}
	file, _ := json.Marshal(q) // it was read as JSON
	if err := rewrite(c.Request, append(file, '\n')); err != nil {
		return err
	}
	_, err = fmt.Fprintf(k.Stdout, "Signed as %s. %s\n", as, readiness(r, q))
	return err
}

// sign says as whom the key has signed.
func (c *rosterSignCmd) sign(r *roster.Roster, q *roster.Request, key genesis.Key) (string, error) {
	g, signer := r.Genesis(), key.Signer()
	hash := signer.Public().Hash()
	if slices.ContainsFunc(r.Newcomers(q), func(c roster.Change) bool { return c.Member.MemberKey == hash }) {
		if n, accepted := q.Accept(key); accepted {
			return "the next " + seatName(g, n), nil
		}
		return "", fmt.Errorf("the request gives the member key in %s somebody else's validator key or dial key; ask for one with the entry that keygen printed", c.Key)
	}
	n, term, found := r.Find(hash)
	own := slices.IndexFunc(q.Changes, func(c roster.Change) bool { return c.Node == n })
	if !found || !r.Latest(n).Holds(term) || g.IsRelay(n) && own < 0 {
		return "", fmt.Errorf("--key: %s is not a builder's, nor the old or new key of a seat that the request changes", c.Key)
	}
	if g.IsRelay(n) && r.EntryAfter(q.Changes[own]).MemberKey != hash && !c.FolderLost {
		defer syscall.Umask(syscall.Umask(0o022)) // root may sign, and the relay's own user must read the mark
		if err := (store.Owner{Network: q.Network, Seat: g.Describe(n)}).Retire(vfs.Default, c.Dir, hash, item.TimeOf(time.Now())); err != nil {
			return "", fmt.Errorf("not signed, since this ends the relay's key, and --dir must show that it has handed on its items: %w", err)
		}
	}
	q.Sign(signer)
	return seatName(g, n), nil
}

// rewrite replaces a request whole, since its file may be the only copy of the others' signatures. Under sudo the file keeps its owner.
func rewrite(path string, request []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	var was syscall.Stat_t
	if err := syscall.Stat(path, &was); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	_ = file.Chown(-1, int(was.Gid)) // any member of the group may
	_ = file.Chown(int(was.Uid), -1) // only root may give a file away
	if _, err := file.Write(request); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}
