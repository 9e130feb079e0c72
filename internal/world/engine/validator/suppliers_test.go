package validator

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// others are builders 1 to 3 of four, each of which has, lacks, lies about or hangs over whatever it is asked.
// Some have it, but are busy for a while, or send it slowly.
type others struct {
	first genesis.Node
	ways  [3]string
	began time.Time
}

func (others) Handle(string, func(genesis.Node, net.Conn)) {}

func (o others) Open(_ context.Context, peer genesis.Node, _ string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		_, _ = far.Read(make([]byte, 5))
		switch way := o.ways[peer-o.first-1]; {
		case way == "busy" && time.Since(o.began) < 2*answerTime:
			_ = far.Close()
		case way == "busy":
			_, _ = far.Write([]byte{0, 0, 0, 0, 1, 'y'})
		case way == "thin":
			trickle(far, 20, usefulBytes)
		case way == "long":
			trickle(far, 60, usefulBytes)
		case way == "endless":
			trickle(far, 200, usefulBytes)
		case way == "drips":
			trickle(far, 200, 1)
		}
		_, _ = far.Write(map[string][]byte{"has": {0, 0, 0, 0, 1, 'y'}, "lies": {0, 0, 0, 0, 1, 'n'}, "lacks": {0, 0, 0, 0, 0}}[o.ways[peer-o.first-1]])
	}()
	return near, nil
}

// trickle sends so many pieces, one a second.
func trickle(c net.Conn, pieces, bytes int) {
	_, err := c.Write(binary.BigEndian.AppendUint32([]byte{0}, uint32(pieces*bytes)))
	for ; err == nil && pieces > 0; pieces-- {
		time.Sleep(time.Second)
		_, err = c.Write([]byte(strings.Repeat("y", bytes)))
	}
}

// asker returns builder 0's way to fetch something.
func asker(t *testing.T, ways [3]string) func(turn uint64) error {
	g := fixture.NewChain(2, 4, time.Second).Genesis
	v := &Validator{Config: Config{
		Backbone: backbone.New(g, 2, others{2, ways, time.Now()}),
		Roster:   fixture.Must(store.OpenRoster(vfs.NewMem(), "/", roster.New(g), chaintest.Commits{Builders: 4}, nil)),
	}}
	return func(turn uint64) error {
		return v.askAround(t.Context(), v.suppliers.order(v.Backbone.Others(), turn), query{"", func() []byte { return nil }, 0, 1 << 30, func(reply []byte) error {
			if reply[0] != 'y' {
				return errors.New("wrong")
			}
			return nil
		}, true, nil})
	}
}

func TestOnlyWhatAQuorumLackAndNobodySuppliesIsLost(t *testing.T) {
	for ways, lost := range map[[3]string]bool{
		{"lacks", "lacks", "lacks"}: true, {"lacks", "hangs", "lacks"}: true, {"lies", "lacks", "lacks"}: true,
		{"lacks", "lacks", "has"}: false, {"lacks", "hangs", "hangs"}: false, {"lacks", "lies", "lies"}: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			for ask, try := asker(t, ways), 0; try < 10; try++ { // and a builder that hangs gains nothing by doing it again
				began := time.Now()
				if err := ask(0); errors.Is(err, ErrLost) != lost || lost && time.Since(began) > 5*answerTime {
					t.Errorf("%v: after %v, %v", ways, time.Since(began), err)
				}
			}
		})
	}
}

func TestNothingIsLostWhileItArrivesAtAUsefulRateWithinABound(t *testing.T) {
	for way, want := range map[string]struct {
		err    error
		within time.Duration
	}{"busy": {nil, 4 * answerTime}, "thin": {nil, 21 * time.Second}, "drips": {ErrLost, 5 * answerTime}, "endless": {ErrLost, holdOut + answerTime}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			if err := asker(t, [3]string{"lacks", way, "lacks"})(0); !errors.Is(err, want.err) || time.Since(began) > want.within {
				t.Errorf("%s: after %v, %v; want %+v", way, time.Since(began), err, want)
			}
			time.Sleep(2 * time.Second) // for the sender to notice
		})
	}
}

func TestNothingIsGivenUpThatAnHonestBuilderTakesAMinuteToSend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := asker(t, [3]string{"lacks", "long", "lacks"})(0)
		knownbug.Expect(t, 17, errors.Is(err, ErrLost), "three quarters of it had come")
		time.Sleep(2 * time.Second) // for the sender to notice
	})
}

func TestABuilderThatWithholdsIsWaitedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ask, began := asker(t, [3]string{"hangs", "lies", "has"}), time.Now()
		for turn := range uint64(100) {
			if err := ask(turn); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took > answerTime {
			t.Errorf("a hundred batches took %v", took)
		}
	})
}
