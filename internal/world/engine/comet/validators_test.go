package comet

import (
	"maps"
	"net"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	sm "github.com/cometbft/cometbft/state"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// change has a seat's builder ask for a change to another's, and waits until it is in force.
func (s *seat) change(builder int, m genesis.Member, signers ...*seat) {
	s.t.Helper()
	q := s.Request(s.roster.Current(), relays+builder, m)
	for _, signer := range signers {
		q.Sign(signer.key.Signer())
	}
	if err := s.validator.Request(s.t.Context(), q); err != nil {
		s.t.Fatal(err)
	}
	s.await("a change to the builders", func() bool { return s.roster.Current().InForce(q, s.now(), s.height()) })
}

// startAfter stands in for the mesh, which brings a builder the amendments that it lacks.
func (s *seat) startAfter(r *roster.Roster) {
	s.start()
	s.roster.Raise(r)
}

// requireSameProposers compares what CometBFT has come to, block by block, with what a builder that starts would work out.
func (s *seat) requireSameProposers() {
	s.t.Helper()
	state := s.engine.latest.Load().consensus.GetState()
	derived := s.verifier.validatorsAt(s.roster.Current(), uint64(state.LastBlockHeight)+1)
	dealer{verifier: s.engine.Verifier}.deal(sm.State{LastBlockHeight: state.LastBlockHeight, Validators: derived})
	if !reflect.DeepEqual(derived.Validators, state.Validators.Validators) || !reflect.DeepEqual(derived.GetProposer(), state.Validators.GetProposer()) {
		s.t.Errorf("after height %d, CometBFT has %v, and the roster gives %v", state.LastBlockHeight, state.Validators, derived)
	}
}

// Three of four builders go back to disks from before the fourth was replaced. By those disks they are a quorum.
func TestOldDisksDoNotBringBackAnOldSetOfBuilders(t *testing.T) {
	c := newChangingCouncil(t, 4)
	c.witnessed.Store(true)
	c.start()
	var backups []*vfs.MemFS
	for _, s := range c.seats[:3] {
		backups = append(backups, s.disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	replaced := c.seats[3]
	c.seats[0].change(3, fixture.Key(100).Builder("new:1"), c.seats[:3]...)
	r := c.seats[0].roster.Current()
	replaced.stop()
	replaced.wipe()
	replaced.key = fixture.Key(100)
	replaced.startAfter(r)
	c.advance(3, c.seats...)

	for _, s := range c.seats[:3] {
		s.stop()
	}
	c.outwait()
	c.forgetSignaturesUnknownTo(replaced)
	replaced.stop()
	signatures := len(c.signed)
	for i, s := range c.seats[:3] {
		s.wipe()
		s.disk = backups[i]
		s.start()
	}
	c.outwait()
	c.mu.Lock()
	if len(c.signed) > signatures {
		t.Error("a builder signed by a roster that its relays' notice shows to be old")
	}
	c.mu.Unlock()
	replaced.start()
	for _, s := range c.seats[:3] {
		s.roster.Raise(r)
	}
	c.advance(3, c.seats...) // the council fails the test on any second signature or batch
}

// forgetSignaturesUnknownTo is for when all disks but one are about to be lost. A signature
// that was on its way then exists nowhere, and is as good as never made.
func (c *council) forgetSignaturesUnknownTo(survivor *seat) {
	held := map[signature]bool{}
	for _, s := range c.seats {
		f := s.engine.own(survivor.engine.latest.Load().signedBy(s.engine.self))
		for _, vote := range f.votes {
			held[signature{s.index, stepOf(vote)}] = true
		}
		if p := f.proposal; p != nil {
			held[signature{s.index, step{p.Height, p.Round, p.Type}}] = true
		}
	}
	final := max(c.hearsay().Tip.Height(), survivor.validator.Tip().Height())
	c.mu.Lock()
	defer c.mu.Unlock()
	before := len(c.signed)
	maps.DeleteFunc(c.signed, func(at signature, _ bool) bool {
		return at.builder != survivor.index && uint64(at.Height) > final && !held[at]
	})
	c.t.Logf("above height %d, %d signatures are held and %d are not", final, len(held), before-len(c.signed))
}

func TestRepeatedRequestsSpendLittleOfABuildersHandshakes(t *testing.T) {
	c := newCouncil(t, 4)
	s, h := c.seats[0], c.seats[3]
	s.start() // alone, so that the requests stay valid
	var told atomic.Int32
	h.mu.Lock()
	h.services = map[string]func(genesis.Node, net.Conn){"roster-request": func(_ genesis.Node, conn net.Conn) {
		told.Add(1)
		conn.Close()
	}}
	h.mu.Unlock()
	post := func(signers ...*seat) {
		q := s.Request(s.roster.Current(), relays+h.index, h.key.Builder("moved:1"))
		for _, signer := range signers {
			q.Sign(signer.key.Signer())
		}
		for range 100 {
			if err := s.validator.Request(t.Context(), q); err != nil {
				t.Fatal(err)
			}
		}
	}
	began := time.Now()
	post(h)
	byHolder := told.Load()
	if most := 17 + int32(time.Since(began)/time.Second); byHolder > most {
		t.Errorf("it dialled %d times, where %d would do", byHolder, most)
	}
	if post(c.seats[:3]...); told.Load() < byHolder+16 {
		t.Error("a holder's requests kept a quorum's from the other builders")
	}
}
