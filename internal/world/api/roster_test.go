package api

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
)

type founders struct{}

func (founders) Trust() chain.Trust                             { return chain.TrustIn(roster.New(testGenesis())) }
func (founders) Witnessed() *chain.Notice                       { return nil }
func (founders) Request(context.Context, *roster.Request) error { return nil }

func TestARequestToChangeTheRosterDecodesToLittle(t *testing.T) {
	r := newRig(t, func(s *Server) { s.Roster = founders{} })
	size := 3*roster.MaxRequestBytes(testGenesis()) - 100
	for _, list := range []string{"changes", "signatures", "acceptances"} {
		// The most that may be sent, and the most that gets as far as being decoded.
		for _, elements := range []int{size / 2, roster.MaxGrantBytes} {
			body := `{"` + list + `":[` + strings.Repeat("0,", elements) + `0]}`
			took := fixture.Allocated(func() {
				resp, answer := r.send("POST", "/v1/roster", strings.NewReader(body), "Content-Type", "application/json")
				wantAnswer(t, resp, answer, 400, codeBadRequest)
			})
			if took > 2*maxDownloadBytes {
				t.Errorf("%d bytes of %s took %d MB", len(body), list, took>>20)
			}
		}
	}
}

func TestTheLargestRequestIsStillDecoded(t *testing.T) {
	q := roster.Request{Changes: make([]roster.Change, roster.MaxGrantBytes/32), Acceptances: make([]roster.Acceptance, roster.MaxNewcomers)}
	for i := range roster.MaxGrantBytes / 512 {
		q.Changes[i].Member.Address = string(bytes.Repeat([]byte{','}, 250))
	}
	must(roster.ParseJSON(testGenesis(), must(json.Marshal(q))(t)))(t)
}

func TestARequestThatLosesItsShareOfMemoryStopsWaiting(t *testing.T) {
	limit := 3 * roster.MaxRequestBytes(testGenesis())
	r := newRig(t, func(s *Server) {
		s.Roster, s.downloads, s.lookups = founders{}, edge.NewPool(limit), edge.NewTurns(0, maxWaitingLookups)
	})
	// It sends ahead, so net/http never sees its connection close.
	began := time.Now()
	must(fmt.Fprintf(r.dial(), "POST /v1/roster HTTP/1.1\r\nHost: builder\r\nContent-Length: 2\r\n\r\n{}%*s", 8<<10, ""))(t)
	awaitTaken(t, r.server.downloads, limit)
	time.Sleep(100 * time.Millisecond) // for it to read its body; the test passes if it has not
	r.server.downloads.Enter(edge.SourceOf(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}), limit, func() {}).Leave()

	r.server.open.Range(func(conn, _ any) bool {
		for _, open := r.server.open.Load(conn); open; _, open = r.server.open.Load(conn) {
			time.Sleep(time.Millisecond)
		}
		return true
	})
	if took := time.Since(began); took >= readTimeout {
		t.Errorf("it kept its body for %v, which no pool counted", took)
	}
}
