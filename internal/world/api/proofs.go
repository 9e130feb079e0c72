package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// ServeProofs proves items for wallets that sign for themselves, until ctx ends. It is no part of a node, and is
// meant for a wallet's own machine or operator: it bounds each request, but doesn't share itself among strangers.
func ServeProofs(ctx context.Context, listener net.Listener, prover proof.System, origins []string) error {
	mux := http.NewServeMux()
	mux.Handle("POST /prove", proving(1, func(signed []byte) (client.Bundle, error) { return prove(prover, signed) }))
	mux.Handle("POST /bundle", proving(item.MaxBundle, func(signed []byte) (client.Bundle, error) { return proveBundle(prover, signed) }))
	server := &http.Server{Handler: crossOrigin(origins, mux), MaxHeaderBytes: maxHeaderBytes, ReadTimeout: readTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// proving answers a request of at most so many signed items with the body of their submission.
func proving(items int64, prove func(signed []byte) (client.Bundle, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var submission client.Bundle
		signed, err := io.ReadAll(http.MaxBytesReader(w, r.Body, items*item.MaxSignedSize))
		if err == nil {
			submission, err = prove(signed)
		}
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout)) // a fold may be long. If this fails, so does the write
		if err != nil {
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = submission.WriteTo(w) // a failure means that the wallet has gone
	}
}

func prove(prover proof.System, encoded []byte) (client.Bundle, error) {
	signed, err := item.ParseSigned(encoded)
	if err != nil {
		return client.Bundle{}, err
	}
	p, err := prover.ProveItem(signed)
	return client.Bundle{Bodies: []item.Body{signed.Body}, Proof: p}, err
}

func proveBundle(prover proof.System, encoded []byte) (bundle client.Bundle, _ error) {
	var parts []proof.Part
	for len(encoded) > 0 {
		if len(parts) == item.MaxBundle {
			return bundle, fmt.Errorf("a bundle has at most %d items", item.MaxBundle)
		}
		size, _ := item.Size(encoded) // prove says what is wrong
		size = min(size+item.MaxSignedSize-item.MaxSize, len(encoded))
		one, err := prove(prover, encoded[:size])
		if err != nil {
			return bundle, fmt.Errorf("item %d: %w", len(parts)+1, err)
		}
		parts, encoded = append(parts, proof.Part{IDs: item.IDs(one.Bodies), Proof: one.Proof}), encoded[size:]
		bundle.Bodies = append(bundle.Bodies, one.Bodies...)
	}
	whole, err := proof.BundleAll(prover, parts)
	bundle.Proof = whole.Proof
	return bundle, err
}
