package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// ServeProofs proves items for wallets that sign for themselves, until ctx ends. It is no part of a node, and is
// meant for a wallet's own machine or operator: it bounds each request, but doesn't share itself among strangers.
func ServeProofs(ctx context.Context, listener net.Listener, prover proof.System, origins []string) error {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /prove", func(w http.ResponseWriter, r *http.Request) {
		submission, err := prove(prover, http.MaxBytesReader(w, r.Body, item.MaxSignedSize))
		if err != nil {
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = submission.WriteTo(w) // a failure means that the wallet has gone
	})
	server := &http.Server{Handler: crossOrigin(origins, mux), MaxHeaderBytes: maxHeaderBytes, ReadTimeout: readTimeout, WriteTimeout: writeTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func prove(prover proof.System, request io.Reader) (*net.Buffers, error) {
	encoded, err := io.ReadAll(request)
	if err != nil {
		return nil, err
	}
	signed, err := item.ParseSigned(encoded)
	if err != nil {
		return nil, err
	}
	p, err := prover.ProveItem(signed)
	return &net.Buffers{signed.Body, p}, err
}
