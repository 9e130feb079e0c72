package comet

import (
	"bytes"
	"encoding/json"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/cometbft/cometbft/light"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet/comettest"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// Going forwards, a head is believed exactly when CometBFT's own light client would believe a header with its height, time and signers.
func TestTrustAgreesWithCometBFTsLightClient(t *testing.T) {
	const period, trusted = time.Hour, 6
	g, founder, successor := fixture.NewChain(1, 1, time.Second).Genesis, fixture.Key(1), fixture.Key(100)
	g.TimeMs, g.TrustingPeriodMs = int64(fixture.Now), period.Milliseconds()
	verifier, h := fixture.Must(NewVerifier(g)), chaintest.NewHistory(g, fixture.Now, comettest.Signer(founder, successor))
	for h.Add(roster.Change{Node: 1, Member: successor.Builder("new:1")}); h.Height < trusted+2; {
		h.Add()
	}
	trust, believed := h.At(trusted), 0
	header, validators := comettest.Voting(h.Roster, trusted, successor).Header(h.Notices[trusted].Head)
	header.NextValidatorsHash = validators.Hash()
	for _, key := range []genesis.Key{founder, successor} {
		signers := comettest.Builders{Network: g.Network(), Keys: []genesis.Key{key}}
		for height := uint64(1); height <= h.Height; height++ {
			for _, sealed := range []time.Duration{0, time.Millisecond, chain.MaxDrift, period} {
				head := h.Notices[height].Head
				head.Time = trust.Time.Add(sealed)
				if head == h.Notices[trusted].Head {
					continue // which is believed already
				}
				theirs, theirValidators := signers.Header(head)
				for _, elapsed := range []time.Duration{0, time.Millisecond, period - time.Millisecond, period} {
					now := trust.Time.Add(elapsed)
					want := light.Verify(header, validators, theirs, theirValidators, period, time.UnixMilli(int64(now)), chain.MaxDrift, light.DefaultTrustLevel)
					_, got := chain.OpenCertificate(signers.Certify(head), trust.Verifier(verifier, now))
					if (got == nil) != (want == nil) {
						t.Errorf("height %d, sealed at %v and seen at %v: we say %v, and it says %v", height, sealed, elapsed, got, want)
					} else if got == nil {
						believed++
					}
				}
			}
		}
	}
	if believed == 0 || trustLevel != light.DefaultTrustLevel {
		t.Errorf("%d heads were believed, and the trust level is %v", believed, trustLevel)
	}
}

// The founder was a quorum by itself. It keeps its seat among five, and tells the last to start of another past.
func TestANewBuilderTakesNoFalsePastFromAFormerQuorum(t *testing.T) {
	c := newChangingCouncil(t, 5, 1, 2, 3, 4)
	founder, others, late := c.seats[0], c.seats[1:4], c.seats[4]
	founder.start()
	c.advance(6, founder)
	for _, s := range c.seats[1:] {
		founder.change(s.index, s.key.Builder("joiner:1"), c.seats[:s.index]...)
		if s != late {
			s.startAfter(founder.roster.Current())
			c.await("a new builder's vote", func() bool { return c.signedAbove(s.index, 0) })
		}
	}
	c.advance(2, c.seats[:4]...)
	trust := founder.roster.Trust()
	founder.stop()

	signers := comettest.Builders{Network: c.ID, Keys: []genesis.Key{founder.key}}
	forge := func(height uint64) *chain.Notice {
		d := fixture.Must(new(chain.Ledger).Draft(c.ID, chain.LimitsOf(c.Genesis), 0, proof.Aggregate{Cutoff: fixture.Now + item.Time(2+height)}))
		d.Head.Height = height
		return signers.Sign(&d.Block)
	}
	founder.impersonate(map[string]func([]byte) []byte{
		"chain-notice": func(request []byte) []byte { return forge(new(codec.NewReader(request)).Uint()).Bytes() },
		witnessService: func([]byte) []byte { return fixture.Must(json.Marshal(testimony{Tip: forge(1).Bytes()})) },
	})
	c.partition(func(a, b int) bool { return a == late.index && b != founder.index })
	late.startAfter(trust.Roster)
	late.roster.Believe(trust)
	if _, err := late.engine.ask(t.Context(), founder.index); err == nil {
		t.Error("it took a false tip")
	}
	c.await("a session", func() bool { return late.engine.latest.Load() != nil })
	if late.engine.latest.Load().admit(founder.index, &cmtcons.Vote{Vote: &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 1}}) {
		t.Error("it let in a vote that could finalize a false first block")
	}
	if _, err := late.validator.Certificate(t.Context(), 2); !errors.Is(err, chain.ErrFormerBuilders) {
		t.Errorf("of a false notice that nothing leads to: %v", err)
	}

	// With the true notice above, it refuses the false one, and then has the whole true chain from the others.
	notices := late.validator.Notices
	if err := notices.Put(3, fixture.Must(others[0].validator.Notices.Get(3))); err != nil {
		t.Fatal(err)
	}
	if _, err := late.validator.Certificate(t.Context(), 2); err == nil {
		t.Error("it took a false notice")
	}
	c.isolate()
	founder.start()
	c.advance(2, c.seats...) // the council fails the test on a second batch at any height
	if !notices.Has(1) {
		t.Errorf("it has notices %v", notices.Heights())
	}
}

// A builder went down with a notice that nobody else kept, and is back when the chain is too far on to contradict it.
// leaveWithReplaced stops the last builder with a notice that the chain has replaced, and runs the chain far beyond that.
func (c *council) leaveWithReplaced(away *seat) chain.Head {
	others := c.seats[:3]
	c.start()
	c.advance(2, c.seats...)
	away.stop()
	height := away.validator.Tip().Height()
	replaced := fixture.Must(new(chain.Ledger).Draft(c.ID, chain.LimitsOf(c.Genesis), 0, proof.Aggregate{Cutoff: c.now()}))
	replaced.Head.Height = height
	signers := comettest.Voting(away.roster.Current(), height, others[0].key, others[1].key, others[2].key, away.key)
	notices := fixture.Must(store.OpenBatches(away.disk, "/notices"))
	if err := errors.Join(notices.Put(height, signers.Sign(&replaced.Block).Bytes()), notices.Close()); err != nil {
		c.t.Fatal(err)
	}
	c.advance(3, others...)
	c.outliveHorizon(others...)
	away.dir = c.t.TempDir()
	return replaced.Head
}

func (s *seat) holds(head chain.Head) bool {
	file, err := s.validator.Notices.Get(head.Height)
	return err == nil && bytes.HasPrefix(file, head.Append(nil))
}

func TestABuilderThatWasLongAwayDropsABatchThatWasReplaced(t *testing.T) {
	c := newCouncil(t, 4)
	away := c.seats[3]
	replaced := c.leaveWithReplaced(away)
	away.start()
	c.advance(1, c.seats...)
	if away.holds(replaced) {
		t.Errorf("it has caught up, and still takes the replaced batch %d for final", replaced.Height)
	}
}

// impersonate answers for a seat that is down.
func (s *seat) impersonate(answers map[string]func(request []byte) []byte) {
	s.mu.Lock()
	s.services = map[string]func(genesis.Node, net.Conn){}
	s.mu.Unlock()
	builders := backbone.New(s.Genesis, relays+s.index, s)
	for service, answer := range answers {
		builders.Handle(service, func(_ int, request []byte) ([]byte, error) { return answer(request), nil })
	}
}

// The edge of the fault model: alone with the founder, a new node is sent just what it would be had the founder stayed.
func TestAFormerQuorumMisleadsOnlyANodeThatHasNothingButGenesis(t *testing.T) {
	g, founder, successor := fixture.NewChain(1, 1, time.Second).Genesis, fixture.Key(1), fixture.Key(100)
	g.TimeMs, g.TrustingPeriodMs = int64(fixture.Now), time.Hour.Milliseconds()
	truth := chaintest.NewHistory(g, fixture.Now, comettest.Signer(founder, successor))
	truth.Add(roster.Change{Node: 1, Member: successor.Builder("new:1")})
	forgery := chaintest.NewHistory(g, fixture.Now+1, comettest.Signer(founder))
	for range 3 {
		truth.Add()
		forgery.Add()
	}
	verifier, now := fixture.Must(NewVerifier(g)), truth.At(truth.Height).Time
	open := func(by chain.Trust) error {
		_, err := chain.OpenNotice(forgery.Notices[forgery.Height].Bytes(), by.Verifier(verifier, now))
		return err
	}
	if open(truth.At(truth.Height)) == nil {
		t.Error("a node that is up to date believes the founder")
	}
	if err := open(chain.TrustIn(roster.New(g))); err != nil {
		t.Errorf("a new node can't join a network whose founder has stayed: %v", err)
	}
}
