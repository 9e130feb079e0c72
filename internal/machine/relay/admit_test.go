package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
)

// client sends relay 0 a few items in every tick.
type client struct {
	*testing.T
	s    *stage.Stage
	sent int
}

// send returns the answers of the last of so many ticks, by their codes.
func (c *client) send(ticks int) (codes map[core.Code]int) {
	for range ticks {
		codes = map[core.Code]int{}
		for range 4 {
			c.sent++
			codes[answerOrHeld(c.T)(c.s.Submit(0, c.s.Body(c.sent)))]++
		}
		c.s.Ticks(1)
	}
	return codes
}

// held stands for the code of an item that is waiting for room.
const held core.Code = "held"

func answerOrHeld(t *testing.T) func(core.Answer, bool) core.Code {
	return func(a core.Answer, answered bool) core.Code {
		if !answered {
			return held
		}
		return answer(t)(a, true)
	}
}

// answers counts what relay 0 has made of all submissions, by their codes.
func answers(s *stage.Stage) map[core.Code]int {
	codes := map[core.Code]int{}
	for _, a := range stage.Outcomes(s.Nodes[0]) {
		if a.Refusal == nil {
			codes[""]++
		} else {
			codes[a.Refusal.Code]++
		}
	}
	return codes
}

// clog holds up all that relay 0 sends but its beats, until the function that it returns is called.
func clog(s *stage.Stage) (unclog func()) {
	var stuck []core.Send
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && from == 0 && send.Message.Kind() != wire.KindBeat {
			stuck = append(stuck, send)
			return nil
		}
		return e
	}
	return func() {
		s.Intercept = nil
		for _, send := range stuck {
			s.Post(send.Peer, core.Received{Peer: 0, Message: send.Message})
		}
	}
}

func TestTheWindowShutsWhileSegmentsDoNotArriveAndOpensWhenTheyDo(t *testing.T) {
	c := &client{T: t, s: newStage(3)}
	c.send(4)
	unclog := clog(c.s)
	if codes := c.send(10); codes[core.CodeRelayBusy] != 4 {
		t.Fatalf("nothing has reached the builder for 10 ticks, and the answers are %v", codes)
	}
	unclog()
	if codes := c.send(7); codes[""] != 4 {
		t.Errorf("7 ticks after the line cleared, the answers are %v", codes)
	}
}

func TestOneLateReceiptRefusesNothing(t *testing.T) {
	c := &client{T: t, s: newStage(3)}
	c.send(4)
	unclog := clog(c.s)
	for tick := range 10 {
		if tick == 4 {
			unclog()
		}
		if codes := c.send(1); codes[""] != 4 {
			t.Fatalf("in tick %d the answers are %v", tick, codes)
		}
	}
}

func TestARelayWithNoBuilderInReachGoesOnAccepting(t *testing.T) {
	c := &client{T: t, s: newStage(3)}
	c.send(4)
	c.s.Kill(3)
	if codes := c.send(12); codes[""] != 4 {
		t.Fatalf("with the builder gone, the answers are %v", codes)
	}
	c.s.Start(3)
	for range 10 {
		if codes := c.send(1); codes[""] != 4 {
			t.Fatalf("with the builder back, the answers are %v", codes)
		}
	}
}

func TestABriefShortageCostsAWaitAndNoRefusal(t *testing.T) {
	c := &client{T: t, s: newStage(3)}
	c.send(4)
	unclog, waited := clog(c.s), 0
	for waited == 0 && c.sent < 100 {
		waited = c.send(1)[held]
	}
	unclog()
	c.send(6)
	c.s.Ticks(3)
	if codes := answers(c.s); codes[""] != c.sent {
		t.Errorf("of %d items, the answers are %v", c.sent, codes)
	}
}

func TestEveryItemIsAnsweredInTimeInALastingShortage(t *testing.T) {
	c := &client{T: t, s: newStage(3)}
	clog(c.s)
	for range 20 {
		before := c.sent
		c.send(1)
		if codes, due := answers(c.s), before-2*4; codes[""]+codes[core.CodeRelayBusy] < due {
			t.Fatalf("%d items were sent over three ticks ago, and the answers are %v", due, codes)
		}
	}
}

// pause stops relay 0 for some ticks. It hears nothing meanwhile, and its peers give it up.
func pause(s *stage.Stage, ticks int) {
	n := s.Nodes[0]
	machine := n.Machine
	n.Machine = nil
	s.Ticks(ticks)
	n.Machine = machine
}

func TestAResumedRelayTakesAnItemThatSaysThatItWasJustSent(t *testing.T) {
	s := newStage(3)
	pause(s, 5)
	for request, age := range []time.Duration{2 * time.Second, 0, time.Second} {
		body := s.Body(request)
		s.Post(0, core.Submitted{Request: uint64(1000 + request), Sent: s.Time().Add(-age), Bodies: []item.Body{body}, Proof: s.Part(body).Proof})
	}
	s.Ticks(1)
	if codes := answers(s); codes[""] != 1 || codes[core.CodeNotReady] != 2 {
		t.Errorf("two sat through the pause and one did not, and the answers are %v", codes)
	}
}

// A pause of five ticks costs no link, so nothing excuses a refusal after it.
func TestAResumedRelayTakesANewItemThatDoesNotSayWhenItWasSent(t *testing.T) {
	s := newStage(3)
	pause(s, 5)
	s.Post(0, core.Wake{})
	code := answer(t)(s.Submit(0, s.Body(0)))
	knownbug.Expect(t, 103, code == core.CodeNotReady, "an item that was sent once the relay ran again was answered with %q", code)
}

func TestAResumedRelayRefusesOnlyThoseWhoWaitedThroughThePause(t *testing.T) {
	s := newStage(3)
	pause(s, 5)
	if code := answer(t)(s.Submit(0, s.Body(0))); code != core.CodeNotReady {
		t.Errorf("a submission that is 2.5 s old was answered with %q", code)
	}
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Peer == 0 && send.Message.Kind() != wire.KindBeat {
			return nil // so it can't catch up
		}
		return e
	}
	accept(t, s, 1, s.Body(1))
	s.Ticks(2)
	accept(t, s, 0, s.Body(2))
}
