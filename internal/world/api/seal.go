package api

import (
	"crypto/subtle"
	"errors"
	"io"
	"net/http"
	"net/netip"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
)

// maxSealBytes lets a request choose 250,000 items, which is a full pool at rated load.
const maxSealBytes = 16 << 20

// owner wraps the handlers that only the node's owner may call.
func (s *Server) owner(h handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		switch {
		case s.Token == "" && s.exposed: // a tunnel or a port mapping may bring others in over loopback, and leave no header to say so
			return core.Reject(codeNotOwner, "this node's API is not on loopback, or is behind a proxy, so its owner needs a token: start it with one")
		case s.Token == "" && !isLocal(r):
			return core.Reject(codeNotOwner, "this is for the node's owner: ask over loopback, or start the node with a token")
		case s.Token != "" && subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+s.Token)) != 1:
			return core.Reject(codeNotOwner, "this is for the node's owner: send its token as Authorization: Bearer TOKEN")
		}
		return h(w, r)
	}
}

// isLocal reports whether a program on this machine made the request for itself.
// A browser or a proxy also connects over loopback, but on somebody else's behalf.
func isLocal(r *http.Request) bool {
	for _, header := range []string{"Origin", "Forwarded", "X-Forwarded-For", "X-Real-Ip"} {
		if r.Header.Get(header) != "" {
			return false
		}
	}
	return isLoopback(r.RemoteAddr) && edge.NamesNoSite(r.Host)
}

func isLoopback(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return err == nil && parsed.Addr().IsLoopback()
}

func (s *Server) postBatch(w http.ResponseWriter, r *http.Request) error {
	choice, err := readChoice(http.MaxBytesReader(w, r.Body, maxSealBytes))
	if err != nil {
		return err
	}
	sealed, err := s.Builder.Seal(r.Context(), choice)
	if err != nil {
		return err
	}
	file, err := sealed.MarshalBinary()
	if err != nil {
		return err
	}
	c := callerOf(r)
	c.send(w, r, c.slot, "application/octet-stream", payload{data: file}) // the owner takes no share of strangers' memory
	return nil
}

func readChoice(body io.Reader) (core.Choice, error) {
	var req client.SealRequest
	err := readJSON(body, &req)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		err = core.Reject(codeBadRequest, "the body is not a seal request: %.200v", err)
	case req.MaxItems < 0 || req.MaxBytes < 0:
		err = core.Reject(codeBadRequest, "max_items is %d and max_bytes is %d; want 0 for no limit, or more", req.MaxItems, req.MaxBytes)
	case req.Order != "" && req.Order != client.ByAge && req.Order != client.ByFee:
		err = core.Reject(codeBadRequest, "order is %.40q; want %q or %q", req.Order, client.ByAge, client.ByFee)
	case req.Items != nil && len(req.Items) == 0:
		err = core.Reject(codeBadRequest, "items is empty; list at least one, or leave it out to take any")
	default:
		err = nil
	}
	return core.Choice{MaxItems: req.MaxItems, MaxBytes: req.MaxBytes, ByFee: req.Order == client.ByFee, IDs: req.Items}, err
}
