package api

import (
	"net/http"

	"github.com/tidewater-chain/tidewater/client"
)

func (s *Server) getFees(w http.ResponseWriter, r *http.Request) error {
	status, err := s.status(r)
	if err != nil {
		return err
	}
	return writeJSON(w, client.Fees{Market: s.Genesis.FeeMarket, Min: status.Fees.Min, Suggested: status.Fees.Suggested})
}
