package api

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log/slog"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
)

// issue writes a certificate with a serial number, and its key.
func issue(t *testing.T, dir string, serial int64) (chain, key string) {
	public, secret, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial)}
	chain, key = filepath.Join(dir, "chain.pem"), filepath.Join(dir, "key.pem")
	for path, block := range map[string]*pem.Block{
		chain: {Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, template, public, secret))(t)},
		key:   {Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(secret))(t)},
	} {
		must(0, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))(t)
	}
	return chain, key
}

func newSecureRig(t *testing.T, adjust ...func(*Server)) *rig {
	chain, key := issue(t, t.TempDir(), 1)
	r := newRig(t, append(adjust, func(s *Server) { s.Certificate = must(CertificateFiles(chain, key, s.Log))(t) })...)
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
	t.Cleanup(transport.CloseIdleConnections)
	r.client = client.NewNode("https://"+r.addr, &http.Client{Transport: transport})
	return r
}

func (r *rig) dialTLS(protocols ...string) *tls.Conn {
	conn := must(tls.Dial("tcp", r.addr, &tls.Config{InsecureSkipVerify: true, NextProtos: protocols}))(r.t)
	r.t.Cleanup(func() { conn.Close() })
	return conn
}

func TestARenewedCertificateIsServedAndHalfOfOneIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		chain, key := issue(t, dir, 1)
		served := must(CertificateFiles(chain, key, slog.New(slog.DiscardHandler)))(t)
		expect := func(want int64) {
			t.Helper()
			if time.Sleep(rereadEvery); served().Leaf.SerialNumber.Int64() != want {
				t.Errorf("it serves certificate %v, want %d", served().Leaf.SerialNumber, want)
			}
		}
		issue(t, dir, 2)
		expect(2)
		otherChain, _ := issue(t, t.TempDir(), 3)
		must(0, os.Rename(otherChain, chain))(t)
		expect(2)
		issue(t, dir, 4)
		expect(4)
	})
}

func TestRequestsShareAConnectionAndAreCutOffOneByOne(t *testing.T) {
	r := newSecureRig(t, func(s *Server) { s.streams = edge.NewPool(10) })
	var streams []*client.Stream
	for range 11 {
		streams = append(streams, must(r.client.Stream(t.Context(), client.FromNow))(t))
		defer streams[len(streams)-1].Close()
	}
	if _, err := streams[0].Next(); err == nil {
		t.Error("the stalest stream goes on")
	}
	var sending sync.WaitGroup
	for range 20 {
		sending.Go(func() {
			if err := r.submitGood(); err != nil {
				t.Error(err)
			}
		})
	}
	sending.Wait()
	awaitTaken(t, r.server.connections, 1+10)
}

func TestAHostGetsHTTP2ForAFewConnectionsAndCannotHelpItselfToMore(t *testing.T) {
	r := newSecureRig(t)
	agreed := func(conn *tls.Conn) string { return conn.ConnectionState().NegotiatedProtocol }
	var conn *tls.Conn
	for range multiplexedPerHost {
		if conn = r.dialTLS("h2", "http/1.1"); agreed(conn) != "h2" {
			t.Fatalf("got %q", agreed(conn))
		}
	}
	extra := r.dialTLS("h2", "http/1.1")
	for _, b := range []byte(preface) {
		must(extra.Write([]byte{b}))(t)
	}
	if answer, _ := io.ReadAll(extra); agreed(extra) != "http/1.1" || len(answer) > 0 {
		t.Errorf("one more got %q, and its preface the answer %q", agreed(extra), answer)
	}
	conn.Close()
	for deadline := time.Now().Add(time.Minute); agreed(r.dialTLS("h2", "http/1.1")) != "h2"; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a closed connection keeps its place")
		}
	}
}

func TestPingsTakeTurnsAsRequestsDo(t *testing.T) {
	conn := newSecureRig(t, func(s *Server) { s.requests = edge.NewTurns(1, maxConnections) }).dialTLS("h2")
	must(io.WriteString(conn, preface))(t)
	frames, began := http2.NewFramer(conn, conn), time.Now()
	must(0, frames.WriteSettings())(t)
	for range 6 * framesPerTurn {
		must(0, frames.WritePing(false, [8]byte{}))(t)
		for must(frames.ReadFrame())(t).Header().Type != http2.FramePing {
		}
	}
	if took := time.Since(began); took < 5*requestTime {
		t.Errorf("six turns' pings were answered in %v, with one turn", took)
	}
}
