package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// jury is a network of seven builders, of which three must vouch. Two may be hostile, and relay 0 feeds two.
type jury struct {
	*stage.Stage
	own, others []genesis.Node // builders
	peers       []genesis.Node // relay 0's
}

func newJury() *jury { return juryOf(fixture.NewChain(14, 7, 0)) }

func juryOf(n *fixture.Network) *jury {
	j := &jury{Stage: stage.New(n)}
	linked := overlay.Peers(j.Genesis, 0)
	for n := 1; n < j.Genesis.Nodes(); n++ {
		switch relay := j.Genesis.IsRelay(n); {
		case relay:
			if j.Nodes[n].DiskError = errFull; slices.Contains(linked, n) { // only builders' disks may count
				j.peers = append(j.peers, n)
			}
		case slices.Contains(linked, n):
			j.own = append(j.own, n)
		default:
			j.others = append(j.others, n)
		}
	}
	return j
}

// onlySync fails every builder's disk but some.
func (j *jury) onlySync(builders ...genesis.Node) {
	for _, n := range slices.Concat(j.own, j.others) {
		if j.Nodes[n].DiskError = errFull; slices.Contains(builders, n) {
			j.Nodes[n].DiskError = nil
		}
	}
}

// rewrite has every message of one type pass through a function, which returns nil to drop it.
func rewrite[M wire.Message](s *stage.Stage, f func(from, to genesis.Node, m M) wire.Message) {
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok {
			if m, ok := send.Message.(M); ok {
				if send.Message = f(from, send.Peer, m); send.Message == nil {
					return nil
				}
				return send
			}
		}
		return e
	}
}

// sentBy returns the messages of one type that a node has sent.
func sentBy[M wire.Message](n *stage.Node) (messages []M) {
	for _, send := range stage.Effects[core.Send](n) {
		if m, ok := send.Message.(M); ok {
			messages = append(messages, m)
		}
	}
	return messages
}

// vouchersSent returns one of each voucher that any builder has sent.
func (j *jury) vouchersSent() (list []wire.Voucher) {
	for _, n := range j.Nodes[len(j.Genesis.Relays):] {
		for _, m := range sentBy[*wire.Vouchers](n) {
			for _, v := range m.List {
				if !slices.Contains(list, v) {
					list = append(list, v)
				}
			}
		}
	}
	return list
}

// show hands relay 0 some vouchers, from its builders and from a peer.
func (j *jury) show(list []wire.Voucher) {
	for _, from := range append(j.peers[:1:1], j.own...) {
		j.Post(0, core.Received{Peer: from, Message: &wire.Vouchers{List: list}})
	}
	j.Ticks(1)
}

func (j *jury) rowOf(body item.Body) set.Tick {
	story, _ := j.Relay(0).Story(body.ID())
	return story.Segment.Tick
}

func TestReplicatedTakesOverAThirdOfTheBuildersDisks(t *testing.T) {
	j := newJury()
	j.onlySync(j.own...)
	if code := told(t, j.Stage, 0, j.Body(1)); code != core.CodeUnconfirmed {
		t.Fatalf("on the word of two builders in seven, the answer is %q", code)
	}
	if j.Ticks(8); replicated(j.Stage, j.Body(1)) { // by now each has vouched many times, by many routes
		t.Fatal("a builder has counted twice")
	}
	j.onlySync(j.own[0], j.own[1], j.others[0])
	confirm(t, j.Stage, 0, j.Body(2))
}

func TestForgedVouchersCountForNothing(t *testing.T) {
	j := newJury()
	j.onlySync(j.own...)
	told(t, j.Stage, 0, j.Body(1))
	var forged []wire.Voucher
	for _, genuine := range j.vouchersSent() {
		for _, maker := range slices.Concat(j.others, j.peers) {
			forged = append(forged, wire.Voucher{Builder: maker, Row: genuine.Row, Tag: genuine.Tag}, wire.Voucher{Builder: maker, Row: genuine.Row})
		}
	}
	if j.show(forged); forged == nil || replicated(j.Stage, j.Body(1)) {
		t.Errorf("%d forged vouchers, and the item is told as replicated", len(forged))
	}
}

func TestVouchersForAnotherSegmentCountForNothing(t *testing.T) {
	j := newJury()
	j.Nodes[1].DiskError = nil
	confirm(t, j.Stage, 0, j.Body(1))
	confirm(t, j.Stage, 1, j.Body(2))
	replayed := j.vouchersSent()
	j.onlySync()
	told(t, j.Stage, 0, j.Body(3))
	for i := range replayed {
		replayed[i].Relay, replayed[i].Row = 0, j.rowOf(j.Body(3))
	}
	if j.show(replayed); replicated(j.Stage, j.Body(3)) {
		t.Error("an item that no builder has synced is told as replicated")
	}
}

// Both runs are the same up to the item, so the two segments have one name, and their relays have the same secrets.
func TestVouchersForATwinsSegmentCountForNothing(t *testing.T) {
	play := func(nonce int) (*jury, []wire.Voucher) {
		j := newJury()
		rewrite(j.Stage, func(_, to genesis.Node, m *wire.Vouchers) wire.Message {
			if to == 0 {
				return nil
			}
			return m
		})
		told(t, j.Stage, 0, j.Body(nonce))
		return j, j.vouchersSent()
	}
	twin, twins := play(1)
	j, own := play(2)
	if twin.rowOf(twin.Body(1)) != j.rowOf(j.Body(2)) || len(twins) != 7 {
		t.Fatalf("the segments have different names, or the twin has %d vouchers", len(twins))
	}
	if j.show(twins); replicated(j.Stage, j.Body(2)) {
		t.Fatal("the twin's vouchers were taken")
	}
	if j.show(own); !replicated(j.Stage, j.Body(2)) {
		t.Error("its own vouchers were not taken")
	}
}

func TestABuilderThatHasLostItsSeatNoLongerCounts(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		j := juryOf(fixture.NewChain(14, 7, time.Second).With(fixture.Dated))
		former := j.others[0]
		j.onlySync(j.own[0], former)
		told(t, j.Stage, 0, j.Body(1))
		if replaced {
			j.Relay(0).Follower().Adopt(chain.TrustIn(throughTheQueue(j.Stage, former, genesis.Member{})[1]))
		}
		j.onlySync(j.own[0], j.own[1], former)
		if j.Ticks(8); replicated(j.Stage, j.Body(1)) == replaced { // of six builders, as of seven, it takes three
			t.Errorf("one of its three builders has left: %v; and the item is told as replicated: %v", replaced, replaced)
		}
	}
}

func TestARelayFarFromEveryBuilderGetsItsSecretsAndItsVouchers(t *testing.T) {
	j := newJury()
	far := append(j.peers, 0)
	var opened set.Bitmap
	j.Intercept = func(from int, e core.Effect) core.Effect {
		switch e := e.(type) {
		case core.Dial:
			if slices.Contains(far, min(from, e.Peer)) && !j.Genesis.IsRelay(max(from, e.Peer)) {
				j.Post(from, core.DialFailed{Peer: e.Peer})
				return nil
			}
		case core.Send:
			if m, ok := e.Message.(*wire.Secret); ok && e.Peer == 0 && m.Relay == 0 {
				opened.Add(m.Builder)
			}
		}
		return e
	}
	for _, n := range far {
		j.wipe(n)
	}
	if j.Ticks(20); opened.Len() != 7 {
		t.Fatalf("it was sent %d secrets of 7", opened.Len())
	}
	code := told(t, j.Stage, 0, j.Body(1))
	if j.Ticks(6); !j.Covered(j.Body(1)) {
		t.Fatal("its item did not reach the builders")
	}
	for nonce := 2; code == "" && nonce < 6; nonce++ { // by then it uses one route
		code = told(t, j.Stage, 0, j.Body(nonce))
	}
	if code != "" {
		t.Errorf("the answer is %q", code)
	}
}

func TestARelaysOwnBuildersCannotStopOrSlowItsAnswers(t *testing.T) {
	for name, lie := range map[string]func(*wire.Vouchers) wire.Message{
		"withholding": func(*wire.Vouchers) wire.Message { return nil },
		"forging": func(m *wire.Vouchers) wire.Message {
			forged := slices.Clone(m.List)
			for i := range forged {
				forged[i].Tag[15]++
			}
			return &wire.Vouchers{List: forged}
		},
	} {
		j := newJury()
		rewrite(j.Stage, func(from, _ genesis.Node, m *wire.Vouchers) wire.Message {
			if slices.Contains(j.own, from) {
				return lie(m)
			}
			return m
		})
		dials := len(stage.Effects[core.Dial](j.Nodes[0]))
		for nonce := range 12 {
			if a, took := send(t, j.Stage, core.Submitted{Bodies: []item.Body{j.Body(nonce)}}); a.Refusal != nil || took > 1250*time.Millisecond {
				t.Fatalf("%s: after %v the answer is %v", name, took, a.Refusal)
			}
		}
		if more := len(stage.Effects[core.Dial](j.Nodes[0])) - dials; more > 0 {
			t.Errorf("%s: the relay made %d dials", name, more)
		}
	}
}

func TestARelayThatItsBuildersServeIsSentNoVouchersByItsPeers(t *testing.T) {
	j := newJury()
	for nonce := range 3 {
		confirm(t, j.Stage, 0, j.Body(nonce))
	}
	j.Ticks(3)
	rewrite(j.Stage, func(from, to genesis.Node, m *wire.Vouchers) wire.Message {
		if j.Genesis.IsRelay(from) {
			t.Errorf("relay %d sends relay %d %d vouchers", from, to, len(m.List))
		}
		return m
	})
	for nonce := 3; nonce < 12; nonce++ {
		confirm(t, j.Stage, 0, j.Body(nonce))
	}
}

func TestBuildersThatWithholdNowAndThenStopNoAnswer(t *testing.T) {
	j, withholding := newJury(), false
	rewrite(j.Stage, func(from, _ genesis.Node, m *wire.Vouchers) wire.Message {
		if withholding && slices.Contains(j.own, from) {
			return nil
		}
		return m
	})
	for nonce := range 16 {
		withholding = nonce%4 == 3
		confirm(t, j.Stage, 0, j.Body(nonce))
		j.Ticks(nonce % 3)
	}
}

func TestARelayThatMissedItsVouchersGetsThemAgainByEitherRoute(t *testing.T) {
	for _, byPeers := range []bool{false, true} {
		j, open := newJury(), false
		rewrite(j.Stage, func(from, to genesis.Node, m *wire.Vouchers) wire.Message {
			if to == 0 && (!open || j.Genesis.IsRelay(from) != byPeers) {
				return nil
			}
			return m
		})
		told(t, j.Stage, 0, j.Body(1))
		if j.Ticks(12); replicated(j.Stage, j.Body(1)) {
			t.Fatal("it is told as replicated with no voucher")
		}
		open = true
		if j.Ticks(2); !replicated(j.Stage, j.Body(1)) {
			t.Errorf("by its peers: %v; it is not told as replicated", byPeers)
		}
	}
}

func TestARestartedRelayGetsALongColumnVouchedForAtOnce(t *testing.T) {
	const segments = 60
	j := newJury()
	for nonce := range segments {
		accept(t, j.Stage, 0, j.Body(nonce))
		j.Ticks(1)
	}
	j.Kill(0)
	j.Start(0)
	j.Ticks(7)
	for nonce := range segments {
		if !replicated(j.Stage, j.Body(nonce)) {
			t.Fatalf("item %d is not told as replicated", nonce)
		}
	}
}

func TestAFloodOfVouchersGoesNoFurtherThanAnHonestShare(t *testing.T) {
	j := newJury()
	hostile, now := j.others[0], j.Genesis.Tick().At(j.Time())
	var flood []wire.Voucher
	for row := now - 100; row < now+100; row++ {
		for _, maker := range j.others {
			flood = append(flood, wire.Voucher{Builder: maker, Relay: 0, Row: row}, wire.Voucher{Builder: maker, Relay: j.peers[0], Row: row})
		}
	}
	passed := map[[2]genesis.Node]int{}
	rewrite(j.Stage, func(from, to genesis.Node, m *wire.Vouchers) wire.Message {
		passed[[2]genesis.Node{from, to}] += len(m.List)
		return nil
	})
	for range 100 {
		j.Post(j.own[0], core.Received{Peer: hostile, Message: &wire.Vouchers{List: flood}})
		j.Post(0, core.Received{Peer: j.own[1], Message: &wire.Vouchers{List: flood}})
		j.Post(0, core.Received{Peer: j.peers[1], Message: &wire.Vouchers{List: flood}})
	}
	j.Ticks(2)
	const freshRows, builders = 11, 7
	if n := passed[[2]genesis.Node{j.own[0], 0}]; n == 0 || n > 2*freshRows {
		t.Errorf("a builder passed on %d of one maker's, for a feed and its peer", n)
	}
	if n := passed[[2]genesis.Node{0, j.peers[0]}]; n == 0 || n > 8*builders {
		t.Errorf("a relay passed on %d to one peer", n)
	}
}

func (j *jury) wipe(n genesis.Node) {
	j.Kill(n)
	j.Nodes[n].Disk, j.Nodes[n].Replicas = core.Recovered{}, nil
	j.Start(n)
}

func TestAWipedRelayGetsItsSecretsThoughItsBuildersWithholdOrSpoilThem(t *testing.T) {
	for name, lie := range map[string]func(wire.Secret) wire.Message{
		"withheld": func(wire.Secret) wire.Message { return nil },
		"spoilt":   func(m wire.Secret) wire.Message { m.Masked[0]++; return &m },
	} {
		j := newJury()
		rewrite(j.Stage, func(from, _ genesis.Node, m *wire.Secret) wire.Message {
			if slices.Contains(j.own, from) {
				return lie(*m)
			}
			return m
		})
		j.wipe(0)
		j.Ticks(10)
		if code := told(t, j.Stage, 0, j.Body(1)); code != "" {
			t.Errorf("%s: the answer is %q", name, code)
		}
	}
}

func TestARelayWhosePullIsQueuedDoesNotAskItsOtherBuilderAtOnce(t *testing.T) {
	j, pulls := newJury(), 0
	rewrite(j.Stage, func(from, _ genesis.Node, _ *wire.SecretPull) wire.Message {
		if from == 0 {
			pulls++
		}
		return nil
	})
	j.wipe(0)
	for i := 0; pulls == 0 && i < 10; i++ {
		j.Ticks(1)
	}
	if pulls != 1 || len(j.own) < 2 {
		t.Errorf("it has %d builders, and sent %d pulls in one tick", len(j.own), pulls)
	}
}

func TestWipedBuildersNeedNoExchange(t *testing.T) {
	j := newJury()
	rewrite(j.Stage, func(from, _ genesis.Node, _ *wire.SecretPull) wire.Message {
		t.Errorf("node %d asks for secrets", from)
		return nil
	})
	for _, n := range slices.Concat(j.own, j.others) {
		j.wipe(n)
	}
	j.Ticks(12)
	confirm(t, j.Stage, 0, j.Body(1))
}

func TestABuilderThatStartsLateIsAskedForItsSecretAtOnce(t *testing.T) {
	j := newJury()
	late := j.others[0]
	j.Kill(late)
	j.wipe(0)
	j.Ticks(60)
	rewrite(j.Stage, func(from, _ genesis.Node, m *wire.SecretPull) wire.Message {
		if from == 0 { // by now it seldom asks
			return nil
		}
		return m
	})
	j.onlySync(j.own[0], j.own[1], late)
	j.Start(late)
	j.Ticks(12)
	confirm(t, j.Stage, 0, j.Body(1))
}

func TestABuilderAnswersAPullThatCameBeforeItHadDerivedItsKeys(t *testing.T) {
	j := newJury()
	late := j.others[0]
	j.Kill(late)
	j.wipe(0)
	j.Ticks(60)
	var derive *core.Task
	j.Intercept = func(n int, e core.Effect) core.Effect {
		switch e := e.(type) {
		case core.Send:
			if n == 0 && e.Message.Kind() == wire.KindSecretPull { // so only the pull that stands can bring the secret
				return nil
			}
		case core.Task:
			if n == late && e.Lane == core.LaneSpare && derive == nil {
				derive = &e
				return nil
			}
		}
		return e
	}
	j.onlySync(j.own[0], j.own[1], late)
	j.Start(late)
	j.Ticks(6)
	j.Post(late, derive.Run(nil).(vouch.Derived))
	j.Ticks(6)
	confirm(t, j.Stage, 0, j.Body(1))
}

func TestAFloodOfPullsOrOfSecretsCostsNoMoreThanAFew(t *testing.T) {
	j := newJury()
	pull, secret := sentBy[*wire.SecretPull](j.Nodes[0])[0], sentBy[*wire.Secret](j.Nodes[j.others[0]])[0]
	messages, tasks := 0, 0
	j.Intercept = func(_ int, e core.Effect) core.Effect {
		switch e := e.(type) {
		case core.Send:
			if kind := e.Message.Kind(); kind == wire.KindSecret || kind == wire.KindSecretPull {
				messages++
			}
		case core.Task:
			return core.Task{Lane: e.Lane, Run: func(system proof.System) core.Event {
				result := e.Run(system)
				switch result.(type) {
				case vouch.Sealed, vouch.Opened:
					tasks++
				}
				return result
			}}
		}
		return e
	}
	for range 1000 {
		j.Post(j.own[0], core.Received{Peer: 0, Message: pull})
		j.Post(j.peers[0], core.Received{Peer: 0, Message: pull})
		j.Post(j.own[1], core.Received{Peer: j.others[0], Message: secret})
	}
	j.Ticks(2)
	const pulls, messagesEach = 2 * 3, 4 * 7
	if messages == 0 || messages > pulls*messagesEach || tasks > 0 {
		t.Errorf("it cost %d messages, and %d secrets were sealed or opened again", messages, tasks)
	}
}
