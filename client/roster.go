package client

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
)

// RosterPage is some of the amendments to the roster, in order.
type RosterPage struct {
	Number     uint32   `json:"number"`     // how many the node knows in all
	Amendments [][]byte `json:"amendments"` // their certificates, which package verify checks
	// Tip is, on the last page, the certificate of the node's newest witnessed batch. It shows that no later amendment came before that.
	// Without it, the last amendments may yet be replaced, or the node may be behind.
	Tip []byte `json:"tip,omitempty"`
}

// After lists the page's certificates but for the first so many amendments', with the tip's last.
func (p RosterPage) After(amendments uint32) [][]byte {
	rest := slices.Clip(p.Amendments[min(int(amendments), len(p.Amendments)):])
	if p.Tip != nil {
		rest = append(rest, p.Tip)
	}
	return rest
}

// History fetches from any node the certificates of the next few amendments after so many, and at the end that of its newest batch.
func (n *Node) History(ctx context.Context, after uint32) ([][]byte, error) {
	return n.history(ctx, fmt.Sprint("after=", after))
}

// DecidedHistory is History for a member that joins. A follower then adds the amendments that may yet be replaced, as members always do.
func (n *Node) DecidedHistory(ctx context.Context, after uint32) ([][]byte, error) {
	history, err := n.history(ctx, fmt.Sprint("decided=true&after=", after))
	if p := AsProblem(err); p != nil && p.Status == http.StatusBadRequest { // a node of an earlier release knows no such parameter
		return n.History(ctx, after)
	}
	return history, err
}

func (n *Node) history(ctx context.Context, query string) ([][]byte, error) {
	page, err := decode[RosterPage](rosterEntries)(n.get(ctx, "/v1/roster?"+query))
	return page.After(0), err
}

// RequestChange gives a builder a signed request to change the roster, as `tidewater roster`
// writes them. Success means only that it is valid: send it again until an amendment has it.
func (n *Node) RequestChange(ctx context.Context, request []byte) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, n.base+"/v1/roster", bytes.NewReader(request))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	_, err = read(smallBytes)(n.do(req))
	return err
}
