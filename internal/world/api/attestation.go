package api

import (
	"context"
	"net/http"
	"strings"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// preferAttestation is the preference, as in RFC 7240, of a client that can read an attestation. Older verifiers can't.
const preferAttestation = "attestation"

// An Attester has a quorum's signed word on the batches that are witnessed.
type Attester interface {
	// Get returns an attestation that reaches a height. It may wait for a few seconds.
	Get(ctx context.Context, from fair.Source, height uint64) (chain.Attestation, error)
}

func (s *Server) getAttestation(w http.ResponseWriter, r *http.Request) error {
	height, err := s.heightOf(r)
	if err != nil {
		return err
	}
	if s.Attester == nil {
		return errNoChain
	}
	if _, err := s.Builder.FinalHead(height); err != nil {
		return noBatch(err, height)
	}
	a, err := s.Attester.Get(r.Context(), callerOf(r).address, height)
	a, reaches := a.DownTo(height)
	if err != nil || !reaches {
		return core.Refuse(core.CodeNotReady, "too few builders have attested batch %d to this node; try again, or try another", height)
	}
	s.download(w, r, "application/octet-stream", payload{data: a.Bytes()})
	return nil
}

// downloadCertified sends a file that has a batch's commit, with an attestation before it if the client prefers that.
// In a halt there may be none, and the file is still of use: a verifier then says what it lacks.
func (s *Server) downloadCertified(w http.ResponseWriter, r *http.Request, height uint64, p payload) {
	w.Header().Add("Vary", "Prefer")
	if _, prefers := preference(r, preferAttestation); prefers && s.Attester != nil {
		a, err := s.Attester.Get(r.Context(), callerOf(r).address, height)
		if a, reaches := a.DownTo(height); err == nil && reaches {
			w.Header().Set("Preference-Applied", preferAttestation)
			p.prefix = batch.Attest(a.Bytes())
		} else {
			s.Log.Debug("serving a file without an attestation", "err", err)
		}
	}
	s.download(w, r, "application/octet-stream", p)
}

// preference returns the value of one of a request's preferences.
func preference(r *http.Request, name string) (value string, stated bool) {
	for one := range strings.SplitSeq(strings.Join(r.Header.Values("Prefer"), ","), ",") {
		if named, value, _ := strings.Cut(one, "="); strings.EqualFold(strings.TrimSpace(named), name) {
			return strings.TrimSpace(value), true
		}
	}
	return "", false
}
