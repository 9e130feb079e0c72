package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// maxWitnessPart bounds a key, and a signature. The largest that is standard has 49,856 bytes.
const maxWitnessPart = 64 << 10

// A ProofService proves items for wallets that sign for themselves. It is no part of a node, and is
// meant for a wallet's own machine or operator: it bounds each request, but doesn't share itself among strangers.
type ProofService struct {
	Wallet *client.Wallet // with no key
	// Records is the folder of the orders that it pays. It is empty if the wallet has no relays, and the service then only proves.
	Records string
	Origins []string
}

// Serve answers until ctx ends.
func (s ProofService) Serve(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	mux.Handle("POST /prove", s.proving(1, s.answerWithBundle))
	mux.Handle("POST /bundle", s.proving(item.MaxBundle, s.answerWithBundle))
	if s.Records != "" {
		desk := &orderDesk{ctx: ctx, service: s, orders: map[item.Hash]*heldOrder{}}
		mux.Handle("POST /submit", s.proving(1, s.submit))
		mux.HandleFunc("POST /pay", desk.take)
		mux.HandleFunc("GET /orders/{id}", desk.tell)
	} else {
		unable := func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "this service only proves, since it was started with no --relay", http.StatusUnprocessableEntity)
		}
		mux.HandleFunc("POST /submit", unable)
		mux.HandleFunc("POST /pay", unable)
	}
	server := &http.Server{Handler: crossOrigin(s.Origins, mux), MaxHeaderBytes: maxHeaderBytes, ReadTimeout: readTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// queried reads a parameter that is a whole number.
func queried(r *http.Request, name string, otherwise, most int64) (int64, error) {
	if !r.URL.Query().Has(name) {
		return otherwise, nil
	}
	n, err := strconv.ParseInt(r.URL.Query().Get(name), 10, 64)
	if err != nil || n < 0 || n > most {
		return 0, fmt.Errorf("%s: want a whole number from 0 to %d", name, most)
	}
	return n, nil
}

// readSigned takes one or more items from a request, each with its key and its signature.
func readSigned(w http.ResponseWriter, r *http.Request, most int) (all []item.Signed, _ error) {
	keySize, badKey := queried(r, "key_bytes", item.PublicKeySize, maxWitnessPart)
	signatureSize, badSignature := queried(r, "signature_bytes", item.SignatureSize, maxWitnessPart)
	if err := cmp.Or(badKey, badSignature); err != nil {
		return nil, err
	}
	rest, err := io.ReadAll(http.MaxBytesReader(w, r.Body, int64(most)*(item.MaxSize+keySize+signatureSize)))
	if err != nil {
		return nil, err
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // which would end the request's context. If this fails, it ends early
	for len(all) == 0 || len(rest) > 0 {
		if len(all) == most {
			return nil, fmt.Errorf("%d bytes follow item %d, which is the last that this path takes", len(rest), most)
		}
		var signed item.Signed
		if signed, rest, err = item.CutSigned(rest, int(keySize), int(signatureSize)); err != nil {
			return nil, fmt.Errorf("item %d: %w", len(all)+1, err)
		}
		all = append(all, signed)
	}
	return all, nil
}

// proving proves a request's items, of which it may have so many, and hands them on.
func (s ProofService) proving(most int, then func(http.ResponseWriter, *http.Request, []client.Submission)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		signed, err := readSigned(w, r, most)
		if err != nil {
			turnDown(w, http.StatusUnprocessableEntity, err)
			return
		}
		proven := make([]client.Submission, len(signed))
		proving, ctx := errgroup.WithContext(r.Context())
		for i := range signed {
			proving.Go(func() (err error) {
				if proven[i], err = s.Wallet.ProveSigned(ctx, signed[i]); err != nil {
					return fmt.Errorf("item %d: %w", i+1, err)
				}
				return nil
			})
		}
		if err := proving.Wait(); err != nil {
			turnDown(w, statusOfProver(err), err)
			return
		}
		then(w, r, proven)
	}
}

func statusOfProver(err error) int {
	if proof.Failed(err) {
		return http.StatusServiceUnavailable
	}
	return http.StatusUnprocessableEntity
}

func (s ProofService) answerWithBundle(w http.ResponseWriter, _ *http.Request, proven []client.Submission) {
	bundle, err := s.Wallet.Fold(proven...)
	if err != nil {
		turnDown(w, http.StatusUnprocessableEntity, err)
		return
	}
	beginAnswer(w, "application/octet-stream", http.StatusOK)
	_, _ = bundle.WriteTo(w) // a failure means that the wallet has gone
}

// submit answers as a relay would. It passes a relay's problem on only if no relay can have the item from this request.
func (s ProofService) submit(w http.ResponseWriter, r *http.Request, proven []client.Submission) {
	receipt, err := s.Wallet.SubmitTogether(r.Context(), proven[0])
	switch problem := client.AsProblem(err); {
	case err == nil:
		answerWithJSON(w, "application/json", http.StatusOK, receipt.Story)
	case errors.Is(err, client.ErrUndecided):
		turnDown(w, http.StatusGatewayTimeout, errors.New("no relay has confirmed the item, and it may be included: send the same bytes again, or ask for its fate"))
	case problem != nil && problem.Conclusive() && problem.Status >= 400 && problem.Status < 600:
		answerWithJSON(w, "application/problem+json", problem.Status, problem)
	default:
		turnDown(w, http.StatusServiceUnavailable, errors.New("no relay took the item: send the same bytes again"))
	}
}

// beginAnswer starts the time for writing, since a fold or a wait may have been long.
func beginAnswer(w http.ResponseWriter, contentType string, status int) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout)) // if this fails, so does the write
	w.Header().Set("Content-Type", contentType)
	w.WriteHeader(status)
}

func turnDown(w http.ResponseWriter, status int, reason error) {
	beginAnswer(w, "text/plain; charset=utf-8", status)
	fmt.Fprintln(w, reason)
}

func answerWithJSON(w http.ResponseWriter, contentType string, status int, answer any) {
	beginAnswer(w, contentType, status)
	_ = json.NewEncoder(w).Encode(answer) // a failure means that the wallet has gone
}
