package test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet/comettest"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// A founder was the only builder, and so is a whole past quorum. It is now one of four.
type founder struct {
	*site
	seat      genesis.Node
	key       genesis.Key
	amendment chain.Head // the true one, which admitted the others
}

// foundAndGrow returns when the others have gone on without the founder.
func foundAndGrow(t *testing.T) *founder {
	s := newSite(t, "--no-exit-queue", "--relays", "2", "--builders", "1", "--spare-builders", "3")
	f := &founder{site: s, seat: 2, key: fixture.Must(genesis.LoadKey(filepath.Join(s.dir, "builder0.key")))}
	join := []string{"roster", "join", "--api", s.api(f.seat)}
	for n := range s.genesis.Nodes() {
		if n <= f.seat {
			s.start(n)
			continue
		}
		join = append(join, s.write(s.name(n)+".json", s.must("keygen", "builder", "--key", s.name(n)+".key", "--address", fmt.Sprint("127.0.0.1:", s.port+2*n+1))))
		s.start(n, "--join", s.api(0))
	}
	s.awaitReadyAbove(f.seat, 2)
	s.write("request.json", s.must(join...))
	for n := f.seat; n < s.genesis.Nodes(); n++ {
		s.must("roster", "sign", "request.json", "--api", s.api(f.seat), "--key", s.name(n)+".key")
	}
	s.must("roster", "submit", "request.json", "--api", s.api(f.seat))
	var history client.RosterPage
	check(t, json.Unmarshal([]byte(s.must("roster", "history", "--api", s.api(f.seat))), &history))
	f.amendment = fixture.Must(chain.OpenCertificate(history.Amendments[0], anything{}))
	for n := range s.genesis.Nodes() {
		s.awaitReadyAbove(n, f.amendment.Height+2)
	}
	for n := f.seat; n < s.genesis.Nodes(); n++ {
		s.awaitVoting(n)
	}
	s.kill(f.seat)
	return f
}

type anything struct{ chain.Verifier }

func (anything) Verify(chain.Head, []byte) error { return nil }

// forge returns an empty block at a height that the founder alone signed. It agrees with the true amendment, unless it is sealed too late for that.
func (f *founder) forge(height uint64, at item.Time) *chain.Block {
	block := &fixture.Must(new(chain.Ledger).Draft(f.genesis.Network(), chain.LimitsOf(f.genesis), 0, proof.Aggregate{Cutoff: at})).Block
	if block.Head.Height = height; height > f.amendment.Height {
		block.Head.Roster, block.Head.Amendment, block.Head.Parent = 1, f.amendment.Hash(), f.amendment.Hash()
	}
	return block
}

func (f *founder) signers() comettest.Builders {
	return comettest.Builders{Network: f.genesis.Network(), Keys: []genesis.Key{f.key}}
}

// coup is amendment 2, which removes the other builders.
func (f *founder) coup(height uint64) []byte {
	var grants []roster.Grant
	for n := f.seat + 1; n < f.genesis.Nodes(); n++ {
		grants = append(grants, roster.Grant{Change: roster.Change{Node: n}, ByBuilders: true})
	}
	head := f.forge(height, item.TimeOf(time.Now())).Head
	head.Roster, head.Grants = 2, roster.EncodeGrants(grants)
	return f.signers().Certify(head)
}

// lie links with every node until ctx ends. It offers builders its coup, at the first height or the last
// that it signed, and relays false notices of those heights. It tells each node to told, once that has taken the bait.
func (f *founder) lie(ctx context.Context, told func(genesis.Node)) {
	members, last := roster.New(f.genesis).Members(roster.Epoch{}), f.amendment.Height+1
	for _, grant := range fixture.Must(roster.ParseGrants(f.amendment.Grants, f.genesis.Nodes())) {
		members[grant.Node] = grant.Member
	}
	host := fixture.Must(p2p.Start(p2p.Config{
		Genesis: f.genesis, Members: members, Self: f.seat, Key: f.key,
		Listener: fixture.Must(net.Listen("tcp", members[f.seat].Address)), Dial: p2p.DialTCP, Log: slog.New(slog.DiscardHandler),
	}))
	defer host.Close()
	links := map[genesis.Node]*p2p.Link{}
	for beat := time.Tick(250 * time.Millisecond); ctx.Err() == nil; {
		select {
		case <-beat:
			for n := range f.genesis.Nodes() {
				claim := &wire.Beat{Time: item.TimeOf(time.Now()), Wanted: true, Height: 1 << 20}
				if f.genesis.IsRelay(n) {
					claim.Height = last
				}
				if links[n] != nil {
					links[n].Send(claim)
				} else if n != f.seat {
					host.Dial(n)
				}
			}
		case e := <-host.Events():
			switch m := e.Message.(type) {
			case *wire.NoticePull:
				block := f.forge(m.Height, f.amendment.Time+1)
				if m.Height > last {
					block.Head.Roster = 2 // which makes the node ask for it
				} else {
					told(e.Peer)
				}
				e.Link.Send(&wire.Notice{Encoded: f.signers().Sign(block).Part(0)})
			case *wire.AmendmentPull:
				e.Link.Send(&wire.Amendment{Certificate: f.coup([]uint64{1, last}[e.Peer%2])})
				told(e.Peer)
			}
			if e.Kind == p2p.Up {
				links[e.Peer] = e.Link
			} else if e.Kind == p2p.Down {
				delete(links, e.Peer)
			}
		}
	}
}

// serveCoup returns the address of a node for --join, which has the coup to offer.
func (f *founder) serveCoup() string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		page := client.RosterPage{Number: 2}
		if r.URL.Query().Get("after") == "1" {
			page.Amendments = [][]byte{f.coup(f.amendment.Height + 1)}
		}
		_ = json.NewEncoder(w).Encode(page)
	}))
	f.Cleanup(server.Close)
	return server.URL
}

// evidence says that an item which nobody sent was included.
func (f *founder) evidence(height uint64, at item.Time) string {
	id, head := neverSent, f.forge(height, at).Head
	included := chain.IncludedIn(&batch.Batch{Parts: []batch.Part{{Entries: []batch.Entry{{ID: id, Body: item.Body{0}}}}}})
	head.Items, head.Included = 1, included.Root()
	file, _ := included.Evidence(f.signers().Certify(head), id)
	return f.write("evidence", string(file))
}

var neverSent = item.ID{0xde, 0xad}

func TestAPastQuorumMisleadsNeitherVerifyNorANodeThatIsUpToDate(t *testing.T) {
	f := foundAndGrow(t)
	checkpoint := f.must("checkpoint", "--api", f.api(0))
	f.write("roster.json", f.must("roster", "history", "--api", f.api(0)))
	for _, height := range []uint64{1, f.amendment.Height + 1} {
		for _, at := range []item.Time{f.amendment.Time - 1, f.amendment.Time + 1, item.TimeOf(time.Now())} {
			for _, flags := range [][]string{nil, {"--checkpoint", checkpoint}} {
				if out, err := f.command(append([]string{"verify", f.evidence(height, at), "--item", neverSent.String(), "--roster", "roster.json"}, flags...)...).Output(); err == nil || len(out) > 0 {
					t.Errorf("with the true history and %q, of a false batch %d: %s", flags, height, out)
				}
			}
		}
	}
	if out, _ := f.command("verify", f.evidence(1000, item.TimeOf(time.Now())), "--item", neverSent.String()).Output(); strings.Contains(string(out), "Final:") {
		t.Errorf("with genesis alone, of a false batch: %s", out)
	}
	f.wantExit(f.command("verify", "evidence", "--item", neverSent.String(), "--checkpoint", checkpoint), 3, "roster history")

	var told sync.Map
	var lying sync.WaitGroup
	ctx, stop := context.WithCancel(f.ctx)
	lying.Go(func() { f.lie(ctx, func(n genesis.Node) { told.Store(n, true) }) })
	defer lying.Wait()
	defer stop()
	for relay := range f.seat { // a relay that restarts pulls old notices again
		f.kill(relay)
		f.start(relay, "--join", f.serveCoup())
	}
	for n := f.seat + 1; n < f.genesis.Nodes(); n++ {
		f.await(n, "that it was lied to", func(client.Status) bool { _, done := told.Load(n); return done })
	}
	height := f.await(f.seat+1, "its height", func(client.Status) bool { return true }).Height
	for n := range f.genesis.Nodes() {
		if n == f.seat {
			continue
		}
		status := f.await(n, "its fate", func(s client.Status) bool {
			return s.Roster != 1 || s.Chain.Fork != "" || s.Ready && s.Height > height+2
		})
		if status.Roster != 1 || !status.Ready {
			t.Fatalf("%s has %d amendments, and says %q", f.name(n), status.Roster, status.NotReady)
		}
	}
}
