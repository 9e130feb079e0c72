package client

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
)

// RosterPage is some of the amendments to the roster, in order.
type RosterPage struct {
	Number     uint32   `json:"number"`     // how many the node knows in all
	Amendments [][]byte `json:"amendments"` // their certificates, which package verify checks
}

// Amendments fetches from any node the next few after so many. It returns none at the end.
func (n *Node) Amendments(ctx context.Context, after uint32) ([][]byte, error) {
	page, err := decode[RosterPage](n.get(ctx, fmt.Sprint("/v1/roster?after=", after)))
	return page.Amendments, err
}

// RequestChange gives a builder a signed request to change the roster, as `tidewater roster`
// writes them. Success means only that it is valid: send it again until an amendment has it.
func (n *Node) RequestChange(ctx context.Context, request []byte) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, n.base+"/v1/roster", bytes.NewReader(request))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	_, err = readAll(n.do(req))
	return err
}
