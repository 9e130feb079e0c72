package api

import (
	"net/http"

	"github.com/tidewater-chain/tidewater/client"
)

func (s *Server) getFees(w http.ResponseWriter, r *http.Request) error {
	status, err := s.status(r.Context())
	if s.Passer != nil {
		status.Fees, err = s.Passer.Fees(r.Context(), callerOf(r).address)
	}
	if err != nil {
		return err
	}
	return writeJSON(w, client.Fees{Market: s.Genesis.FeeMarket, Min: status.Fees.Min, Suggested: status.Fees.Suggested})
}
