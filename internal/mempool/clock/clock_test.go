package clock

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

const epoch item.Time = 1_800_000_000_000

func TestReview(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		startSkew, laterSkew time.Duration   // of our wall clock
		peerSkews            []time.Duration // of the peers' times
		delay                time.Duration   // each way
		want                 string
		wantError            time.Duration
	}{
		"alone":                    {want: "unconfirmed"},
		"agreed":                   {peerSkews: []time.Duration{0, 0}, want: "ok"},
		"far peers":                {peerSkews: []time.Duration{0, 0}, delay: s / 4, want: "ok"},
		"slow peers":               {peerSkews: []time.Duration{0, 0}, delay: 4 * s, want: "unconfirmed"},
		"wrong, with slow peers":   {startSkew: 2 * s, laterSkew: 2 * s, peerSkews: []time.Duration{0, 0}, delay: 2 * s, want: "unconfirmed", wantError: 2 * s},
		"a minority is wrong":      {peerSkews: []time.Duration{0, 0, 20 * s}, want: "ok"},
		"the wall clock jumps":     {laterSkew: 20 * s, peerSkews: []time.Duration{0}, want: "jumped"},
		"started wrong":            {startSkew: -s, laterSkew: -s, peerSkews: []time.Duration{0}, want: "disputed", wantError: -s},
		"started wrong, corrected": {startSkew: 20 * s, peerSkews: []time.Duration{0}, want: "ok"},
		"peers cannot move it":     {peerSkews: []time.Duration{20 * s, 20 * s}, want: "disputed"},
	} {
		t.Run(name, func(t *testing.T) {
			clock := New(core.Now{Wall: epoch.Add(c.startSkew)})
			const held = 300 * time.Millisecond
			now := 2*c.delay + held
			var opinions []Opinion
			for _, skew := range c.peerSkews {
				opinion, _ := clock.Hear(&wire.Beat{Time: epoch.Add(c.delay + held + skew), Echo: clock.At(0), Held: held}, now)
				opinions = append(opinions, opinion)
			}
			clock.Review(core.Now{Steady: now, Wall: epoch.Add(now + c.laterSkew)}, opinions)
			if off := clock.At(now).Sub(epoch.Add(now)); clock.String() != c.want || off != c.wantError {
				t.Errorf("the clock is %v and off by %v; want %s and %v", &clock, off, c.want, c.wantError)
			}
		})
	}
}

// heard is the opinion of a peer whose clock is off by skew, over a path with these delays out and back.
func heard(c *Clock, now, skew, out, back time.Duration) Opinion {
	opinion, _ := c.Hear(&wire.Beat{Time: epoch.Add(now - back + skew), Echo: c.At(now - back - out)}, now)
	return opinion
}

func TestAnEchoFromBeforeTheClockWasLearntDeniesNothing(t *testing.T) {
	const way = 50 * time.Millisecond
	for _, wrongBy := range []time.Duration{-2 * time.Second, 2 * time.Second} {
		clock, now := New(core.Now{Wall: epoch.Add(wrongBy)}), time.Second
		old := &wire.Beat{Time: epoch.Add(now + way), Echo: clock.At(now - way), Held: way}
		clock.Learn(now, []Opinion{heard(&clock, now, 0, way, way)})
		if o, ok := clock.Hear(old, now+2*way); ok {
			t.Errorf("a clock that was wrong by %v heeds an old echo, which denies it: %v", wrongBy, clock.DeniedBy(o))
		}
		if o, ok := clock.Hear(&wire.Beat{Time: epoch.Add(now + way), Echo: clock.At(now)}, now+2*way); !ok || !clock.ConfirmedBy(o) {
			t.Errorf("a clock that was wrong by %v is not confirmed by a new echo", wrongBy)
		}
	}
}

func TestDelayUnconfirmsNothing(t *testing.T) {
	clock := New(core.Now{Wall: epoch})
	for i, delay := range []time.Duration{0, time.Second, 30 * time.Second} {
		now := time.Duration(i+1) * time.Minute
		clock.Review(core.Now{Steady: now, Wall: epoch.Add(now)}, []Opinion{heard(&clock, now, 0, delay, 0), heard(&clock, now, 0, 0, delay)})
		if !clock.Trusted() {
			t.Errorf("with a delay of %v, the clock is %v", delay, &clock)
		}
	}
}

// The wall clock starts anywhere and jumps about, honest peers are behind any
// delay, and fewer others say whatever suits them.
func TestAMinorityNeitherConfirmsAWrongClockNorDisputesARightOne(t *testing.T) {
	trusted := 0
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		some := func() time.Duration { // of a few milliseconds to a few seconds
			return time.Duration(random.IntN(10<<random.IntN(10))) * time.Millisecond
		}
		eitherWay := func() time.Duration { ahead := some(); return ahead - some() }
		honest, skew, right := 1+random.IntN(6), eitherWay(), seed%2 == 0
		if right {
			skew = 0
		}
		clock := New(core.Now{Wall: epoch.Add(skew)})
		for now := time.Minute; now < 3*time.Minute; now += time.Second {
			if !right && random.IntN(20) == 0 {
				skew += eitherWay()
			}
			var opinions []Opinion
			for range honest {
				opinions = append(opinions, heard(&clock, now, 0, some(), some()))
			}
			lies := []time.Duration{skew, clock.At(now).Sub(epoch.Add(now)), time.Hour}
			opinions = append(opinions, slices.Repeat([]Opinion{heard(&clock, now, lies[random.IntN(3)], 0, 0)}, random.IntN(honest))...)
			was := clock.Trusted()
			clock.Review(core.Now{Steady: now, Wall: epoch.Add(now + skew)}, opinions)
			if off := clock.At(now).Sub(epoch.Add(now)); clock.Confirmed() && off.Abs() > 500*time.Millisecond {
				t.Fatalf("seed %d: a clock that is off by %v is confirmed", seed, off)
			}
			if right && (was && !clock.Trusted() || clock.String() == "disputed") {
				t.Fatalf("seed %d: a right clock is %v", seed, &clock)
			}
		}
		if clock.Trusted() {
			trusted++
		}
	}
	if trusted < 2500 {
		t.Errorf("only %d clocks ended up trusted, though 2,500 were right", trusted)
	}
}

func TestPeersThatAreSlowOneWayTeachNoTime(t *testing.T) {
	clock, now := New(core.Now{Wall: epoch}), time.Second
	slow := heard(&clock, now, 0, 700*time.Millisecond, 0)
	if clock.Learn(now, []Opinion{slow, slow}); clock.At(now) != epoch.Add(now) {
		t.Errorf("a right clock was set off by %v", clock.At(now).Sub(epoch.Add(now)))
	}
}

func TestOnlyATimeThatTheWallClockHasLeftIsUnlearnt(t *testing.T) {
	for wall, want := range map[time.Duration]time.Duration{time.Hour: 0, time.Minute: time.Minute} {
		clock := New(core.Now{Wall: epoch.Add(wall)})
		for i, told := range []time.Duration{time.Minute, time.Minute, 0, 0} {
			now := time.Duration(i+1) * time.Second
			opinions := []Opinion{heard(&clock, now, told, 0, 0)}
			clock.Learn(now, opinions)
			clock.Review(core.Now{Steady: now, Wall: epoch.Add(now + wall)}, opinions)
		}
		if off := clock.At(0).Sub(epoch); off != want || clock.Trusted() != (want == 0) {
			t.Errorf("with its wall clock off by %v, the clock is %v and off by %v; want %v", wall, &clock, off, want)
		}
	}
}
